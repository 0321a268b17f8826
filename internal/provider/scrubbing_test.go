package provider

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/scrub"
)

// onePass is a scrub.Store that ends the scrub when a second pass begins.
type onePass struct {
	scrub.Store
	begun bool
	end   context.CancelFunc
}

func (p *onePass) List(ctx context.Context, first byte) ([]mesh.ItemID, error) {
	if first == 0 && p.begun {
		p.end()
		return nil, ctx.Err()
	}
	p.begun = true
	return p.Store.List(ctx, first)
}

// scrubOnce makes one pass with no waits for the schedule, and returns the progress at its end.
func (d *daemon) scrubOnce() scrub.Progress {
	ctx, end := context.WithCancel(d.t.Context())
	defer end()
	store := &onePass{Store: scrubbedStore{d.Server, d.metrics.sent}, end: end}
	s := scrub.New(scrub.Config{Store: store, Every: time.Millisecond, Save: func(*scrub.State) {}, Log: d.config.Log}, scrub.State{})
	s.Run(ctx)
	return s.Progress()
}

func TestAScrubStatesRottenCopiesAndNoOthers(t *testing.T) {
	o := startOwning(t)
	large := o.add(randomBytes(9, proofBytes+100_000))
	o.placed, o.Duty.Catalog, o.Duty.Copies = append(o.placed, catalog.Placement{Item: large.ID, Size: large.Size}), 12, 5
	o.add(nil)
	if got := o.scrubOnce(); got.Damaged+got.Unread > 0 {
		t.Errorf("with nothing wrong: %+v", got)
	}

	o.overwrite(content.ItemPath(large.ID), int64(large.Size)-6)
	o.overwrite(content.ItemPath(o.id(0)), 20_000)
	o.overwrite(content.TreePath(o.id(1)), 60)
	o.expectStated("before the scrub")
	if got := o.scrubOnce(); got.Damaged != 2 {
		t.Errorf("%+v", got)
	}
	o.expectStated("after it", large.ID, o.id(0))

	o.rebuilds.running.Wait()
	_, want := content.TreeOf(o.data[1])
	if got, _ := os.ReadFile(o.inStore(content.TreePath(o.id(1)))); !slices.Equal(got, want) {
		t.Error("the damaged tree file was not built again")
	}
}

func TestAScrubCallsNothingDamagedOnADiskThatIsAway(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 3000)
	dir := filepath.Dir(d.hashBeside(data))
	check(t, os.Rename(dir, dir+".away"))
	if got := d.scrubOnce(); got.Damaged != 0 {
		t.Errorf("%+v", got)
	}
}

func TestABucketCanBeScrubbed(t *testing.T) {
	data := randomBytes(1, 100_000)
	s3, d := startBucket(t, data)
	if got := d.scrubOnce(); got.Damaged+got.Unread > 0 {
		t.Errorf("with nothing wrong: %+v", got)
	}
	copied, err := d.config.Store.Describe(t.Context(), content.ID(data))
	check(t, err)
	s3.set(copied.Name, slices.Concat(data[:70_000], make([]byte, 30_000)))
	if got := d.scrubOnce(); got.Damaged != 1 || d.lost(data) != "lost" {
		t.Errorf("%+v", got)
	}
}
