package client_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/provider"
)

// jobWorld is a codedWorld whose daemons fetch inputs. The text is in a stripe, and has no whole copy.
type jobWorld struct {
	*codedWorld
	text       []byte
	notes      string
	shardReads atomic.Int32
}

func newJobWorld(t *testing.T) *jobWorld {
	w := &jobWorld{codedWorld: newCodedWorld(t), text: bytes.Repeat([]byte("one two\n"), 100_000), notes: t.TempDir()}
	w.start(func(config *provider.Config) {
		config.Notes, config.Fetch, config.ReceiveRate = must(os.MkdirTemp(w.notes, "")), &fetch.Config{Allow: fetch.Loopback}, 1<<30
		config.Locate = func(ctx context.Context, id client.ItemID) (*client.Item, error) { return w.latest().Item(ctx, id) }
	})
	for i, daemon := range w.daemons {
		w.providers[i].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, content.SlicePrefix) {
				w.shardReads.Add(1)
			}
			daemon.ServeHTTP(out, r)
		}))
	}
	w.pack(w.text)
	return w
}

func (w *jobWorld) count(c *client.Client, avoid ...client.ProviderID) (*client.JobRun, error) {
	run, err := c.Run(w.t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.text), Avoid: avoid})
	if err == nil && !slices.Equal(strings.Fields(string(run.Result.Output)), []string{"100000", "200000", "800000"}) {
		w.t.Errorf("the output is %q", run.Result.Output)
	}
	return run, err
}

func TestJobsOnACodedItemMeetOneRunnerThatFetchesItOnce(t *testing.T) {
	w := newJobWorld(t)
	w.pass(1)
	w.taking()
	c := w.open(client.Options{})
	first := must(w.count(c)).Record.Provider
	reads := w.shardReads.Load()
	for range 3 {
		if p := must(w.count(w.open(client.Options{}))).Record.Provider; p != first || w.shardReads.Load() != reads || reads == 0 {
			t.Fatalf("provider %d ran it after %d, and the %d reads became %d", p, first, reads, w.shardReads.Load())
		}
	}
	w.providers[first].stop()
	var group errgroup.Group
	for range 3 {
		group.Go(func() error { _, err := w.count(c); return err })
	}
	if err := group.Wait(); err != nil {
		t.Errorf("with the first runner down: %v", err)
	}
}

func TestARunnerSignsNoResultFromADamagedCache(t *testing.T) {
	w := newJobWorld(t)
	w.pass(1)
	w.taking()
	c := w.open(client.Options{})
	first := must(w.count(c)).Record.Provider
	cached := must(filepath.Glob(filepath.Join(w.notes, "*", "fetched-inputs", content.ID(w.text).String())))
	file := must(os.OpenFile(cached[0], os.O_WRONLY, 0))
	must(file.WriteAt([]byte("x x x x"), 500_000))
	must(0, file.Close())
	others := slices.DeleteFunc([]client.ProviderID{0, 1, 2, 3}, func(p client.ProviderID) bool { return p == first })
	if run := must(w.count(c, others...)); len(run.Attempts) != 2 {
		t.Errorf("it took %+v", run.Attempts)
	}
}

func TestAJobOnAStripeWithTooFewShardsSaysSo(t *testing.T) {
	w := newJobWorld(t)
	w.pass(1)
	w.taking()
	for _, p := range w.providers[1:] {
		p.stop()
	}
	if _, err := w.count(w.open(client.Options{}), 1, 2, 3); err == nil || !strings.Contains(err.Error(), "too few shards") {
		t.Error(err)
	}
}

func TestAProviderWithNoShardRunsAJobIfTheHoldersTakeNone(t *testing.T) {
	w := newJobWorld(t)
	var d catalog.Draft
	for _, p := range w.Version.Providers()[:3] {
		p.RunsJobs = false
		d.Providers = append(d.Providers, p)
	}
	var moved []catalog.Item
	must(0, w.Version.HeldBy(3, func(p catalog.Placement) error {
		if p.Size > 100 {
			moved = append(moved, catalog.Item{ID: p.Item, Size: p.Size})
		}
		return nil
	}))
	d.Items = catalog.Sorted(moved...)
	w.Change(t, d)
	w.pass(1)
	w.taking()
	if run := must(w.count(w.open(client.Options{}))); run.Record.Provider != 3 {
		t.Errorf("provider %d ran it", run.Record.Provider)
	}
}
