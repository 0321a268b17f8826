// Package packertest has what the tests of writing and repacking stripes share.
package packertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Capacity is that of the tests' stripes.
const Capacity = 256 << 10

// Code is that of the tests' stripes.
var Code = stripe.Code{K: 2, N: 4}

// A World is an archive with real daemons, and the bytes of its files.
type World struct {
	*archivetest.Fixture
	// Bytes has the items that must be kept, and Paths their files.
	Bytes map[mesh.ItemID][]byte
	Paths map[mesh.ItemID]string
}

// New returns a world with no files.
func New(t *testing.T, providers int) *World {
	return &World{archivetest.NewFixture(t, providers), map[mesh.ItemID][]byte{}, map[mesh.ItemID]string{}}
}

// Check ends the test at an error.
func (w *World) Check(err error) {
	w.T.Helper()
	if err != nil {
		w.T.Fatal(err)
	}
}

// Add imports files of some sizes into a folder, and returns their items.
func (w *World) Add(folder string, sizes ...int) (ids []mesh.ItemID) {
	for _, size := range sizes {
		number := len(w.Paths)
		name, data := filepath.Join(folder, string([]byte{'a' + byte(number/26), 'a' + byte(number%26)})), stripetest.Bytes(uint64(number), size)
		id := w.Write(name, data)
		w.Bytes[id], w.Paths[id], ids = data, w.DataPath(name), append(ids, id)
	}
	w.Reimport()
	return ids
}

// Sizes returns those of a few stripes' files: tiny ones, larger ones, and one that needs several stripes.
func Sizes(random *rand.Rand) []int {
	sizes := []int{Capacity + random.IntN(Capacity/2)}
	for range 4 {
		sizes = append(sizes, 8+random.IntN(20_000), 30_000+random.IntN(90_000))
	}
	random.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	return sizes
}

// Coded is the request for stripes of Code.
func Coded() packer.Request {
	return packer.Request{Coding: &settings.Coding{Stated: true, Code: Code}}
}

// Packer returns one for a new command.
func (w *World) Packer() *packer.Packer {
	w.Check(w.Reload())
	p, err := packer.New(w.Archive, w.How)
	w.Check(err)
	p.Capacity = Capacity
	return p
}

// TryPlace runs the command place, with two copies of whatever stays whole.
func (w *World) TryPlace(ctx context.Context, r packer.Request) (*place.Copied, error) {
	got, err := w.Packer().Place(ctx, 2, r)
	return got, errors.Join(err, w.Close())
}

// Place is TryPlace for a run that must succeed.
func (w *World) Place(r packer.Request) *place.Copied {
	w.T.Helper()
	got, err := w.TryPlace(w.T.Context(), r)
	if w.Check(err); got.Failed.Count > 0 {
		w.T.Fatalf("place fell short: %v", got.Failed)
	}
	return got
}

// RemoveFiles deletes the imported files.
func (w *World) RemoveFiles() {
	for _, path := range w.Paths {
		w.Check(archive.IgnoreAbsent(os.Remove(path)))
	}
}

// Stripes returns those that are listed.
func (w *World) Stripes() map[stripe.ID]stripe.Stripe {
	all := map[stripe.ID]stripe.Stripe{}
	w.Check(w.Reload())
	w.Check(stripe.Each(w.Version, func(id stripe.ID, s stripe.Stripe) error { all[id] = s; return nil }))
	return all
}

// Layouts returns an item's.
func (w *World) Layouts(id mesh.ItemID) []stripe.Layout {
	layouts, err := stripe.Layouts(w.Version, id, w.Item(id).Size)
	w.Check(err)
	return layouts
}

// WantSound checks that each listed shard is on the disk of a holder of its own, and that the parity shards alone give each listed layout's item.
func (w *World) WantSound() {
	w.T.Helper()
	for _, s := range w.Stripes() {
		w.WantCopies(1, s.Shards...)
		var holders []mesh.ProviderID
		for _, shard := range s.Shards {
			holders = append(holders, archive.HolderIDs(w.Item(shard))...)
		}
		if len(slices.Compact(slices.Sorted(slices.Values(holders)))) != s.Code.N {
			w.T.Errorf("a stripe of %s has the holders %v", s.Code, holders)
		}
	}
	reader := shards.NewReader(w.How.Fetcher)
	for id, want := range w.Bytes {
		for _, layout := range w.Layouts(id) {
			it := shards.Item{ID: id, Size: uint64(len(want)), Layouts: []stripe.Layout{layout}, Stripe: w.parityOf}
			var got bytes.Buffer
			if _, err := reader.Item(w.T.Context(), it, 0, it.Size, &got); err != nil || !bytes.Equal(got.Bytes(), want) {
				w.T.Errorf("%s does not come back from its stripe: %v", w.Paths[id], err)
			}
		}
	}
}

func (w *World) parityOf(_ context.Context, id stripe.ID) (shards.Stripe, error) {
	record, listed, err := stripe.Get(w.Version, id)
	if !listed {
		return shards.Stripe{}, errors.Join(download.ErrNoHolder, err)
	}
	s, err := shards.StripeIn(w.Version, record, nil)
	s.Holders = slices.DeleteFunc(s.Holders, func(h shards.Holder) bool { return h.Shard < record.Code.N-record.Code.K })
	return s, err
}

// WantCoded is WantSound, for a world whose items each have one layout and so many whole copies.
func (w *World) WantCoded(copies int) {
	w.T.Helper()
	w.WantSound()
	for id := range w.Bytes {
		if w.WantCopies(copies, id); len(w.Layouts(id)) != 1 {
			w.T.Errorf("%s has the layouts %v, want one", w.Paths[id], w.Layouts(id))
		}
	}
}

// Strays returns the files on providers' disks that no daemon would ever prune: the catalog neither lists their items nor has dropped them.
func (w *World) Strays() (strays []mesh.ItemID) {
	w.Check(w.Reload())
	for p := range w.Hosts {
		w.Check(filepath.WalkDir(w.StoreDir(mesh.ProviderID(p)), func(path string, _ fs.DirEntry, err error) error {
			if id, notID := mesh.ParseItemID(filepath.Base(path)); notID == nil && path == w.CopyPath(mesh.ProviderID(p), id) {
				if _, listed, _ := w.Version.Item(id); !listed {
					strays = append(strays, id)
				}
			}
			return archive.IgnoreAbsent(err)
		}))
	}
	dropped, err := w.Store.Dropped(w.Version.Ref().Seq, strays)
	w.Check(err)
	return slices.DeleteFunc(strays, func(id mesh.ItemID) bool { return dropped[id] > 0 })
}

// WantNoStrays checks that there are none, and that every listed item is a file, a shard or has a holder.
func (w *World) WantNoStrays() {
	w.T.Helper()
	if strays := w.Strays(); len(strays) > 0 {
		w.T.Errorf("providers would keep %d unlisted shards for good", len(strays))
	}
	w.Check(w.Version.Items(func(it catalog.Item) error {
		if w.Paths[it.ID] == "" && len(it.Holders) == 0 {
			w.T.Errorf("item %s is listed with no holder", it.ID)
		}
		return nil
	}))
}

// Intercept has a function see each request to a provider first. It reports whether it has answered that.
func (w *World) Intercept(before func(p mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool) {
	for p, host := range w.Hosts {
		own := func(answer http.ResponseWriter, r *http.Request) bool {
			return before != nil && before(mesh.ProviderID(p), answer, r)
		}
		host.Before.Store(&own)
	}
}

// IsRead reports whether a request reads an item.
func IsRead(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, content.SlicePrefix) }

// CrashAt runs a command, and has it crash at one of its steps. A step is a request to a provider, the taking of the
// archive's folder for a change, or a look at the clock, which precedes each note and each change.
//
// The world goes on with a copy of the folder from that moment, and providers hear no more from the command.
// It reports false if the command ended in fewer steps.
func (w *World) CrashAt(step int, command func(context.Context)) (crashed bool) {
	ctx, cancel := context.WithCancel(w.T.Context())
	defer cancel()
	var mu sync.Mutex
	dir, image := w.Dir, ""
	reached := func() (dead bool) {
		mu.Lock()
		defer mu.Unlock()
		if step--; step == 0 {
			for tries := 0; image == ""; tries++ { // a temporary file may go meanwhile
				to := w.T.TempDir()
				if err := os.CopyFS(to, os.DirFS(dir)); err == nil {
					image = to
				} else if tries == 20 {
					panic(err)
				}
			}
			cancel()
		}
		return step <= 0
	}
	guard, now := w.Guard, w.Now
	w.Guard = func(r mesh.Roster) error { reached(); return guard(r) }
	w.Now = func() time.Time { reached(); return now() }
	w.Intercept(func(_ mesh.ProviderID, answer http.ResponseWriter, _ *http.Request) bool {
		dead := reached()
		if dead {
			http.Error(answer, "the sender has crashed", http.StatusInternalServerError)
		}
		return dead
	})
	command(ctx)
	w.Intercept(nil)
	w.Guard, w.Now = guard, now
	w.Check(w.Close())
	mu.Lock()
	defer mu.Unlock()
	if step = -1; image == "" {
		return false
	}
	var err error
	w.Archive, err = archive.Open(image, "")
	w.Check(err)
	w.Check(errors.Join(w.Exclude(), w.Resume(), w.Close()))
	return true
}

// WantInNoShard checks that no listed shard has any part of some random bytes.
func (w *World) WantInNoShard(secrets ...[]byte) {
	w.T.Helper()
	for id, s := range w.Stripes() {
		for _, shard := range s.Shards {
			for _, p := range archive.HolderIDs(w.Item(shard)) {
				data, err := os.ReadFile(w.CopyPath(p, shard))
				w.Check(err)
				if slices.ContainsFunc(secrets, func(secret []byte) bool { return HasPartOf(data, secret) }) {
					w.T.Errorf("stripe %s has bytes that were taken down", id)
					return
				}
			}
		}
	}
}

// HasPartOf reports whether data has any of a few samples of secret.
func HasPartOf(data, secret []byte) bool {
	const sample = 8
	for at := 0; at+sample <= len(secret); at += max(len(secret)/8, sample) {
		if bytes.Contains(data, secret[at:at+sample]) {
			return true
		}
	}
	return false
}

// SignEdits signs a change of some settings.
func (w *World) SignEdits(edits settings.Edits) {
	var d catalog.Draft
	w.Check(errors.Join(w.Begin(), edits.AddTo(&d, w.Version), w.Commit(d), w.Close()))
}

// EachStep runs a test for each step of a command, until one reports that the command had fewer. A short run takes every fifth.
func EachStep(t *testing.T, test func(t *testing.T, step int) (crashed bool)) {
	const lanes = 8
	gap := 1
	if testing.Short() {
		gap = 5
	}
	t.Run("steps", func(t *testing.T) {
		for lane := range lanes {
			t.Run(fmt.Sprint(lane), func(t *testing.T) {
				t.Parallel()
				for step, more := 1+lane*gap, true; more; step += lanes * gap {
					more = false
					t.Run(fmt.Sprint(step), func(t *testing.T) { more = test(t, step) })
				}
			})
		}
	})
}

// Later moves the archive's clock past the time for which an unfinished stripe waits.
func (w *World) Later() {
	w.Now = func() time.Time { return time.Now().Add(packer.ResumeWithin + time.Hour) }
}
