package prune

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

var seeds = flag.Int("seeds", 4, "how many random histories to try")

// badMirror offers the first verdict as the latest, and changes a byte in every other answer.
func (w *world) badMirror() string {
	first, honest := w.Published.Latest().Encode(), w.Handler()
	return w.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		body := first
		if r.URL.Path != "/"+layout.Latest {
			answer := httptest.NewRecorder()
			honest.ServeHTTP(answer, r)
			if body = answer.Body.Bytes(); len(body) > 0 {
				body[len(body)-1]++
			}
		}
		_, _ = out.Write(body)
	}))
}

// truth is what the test knows of one item.
type truth struct {
	stored, placed, listed, wasListed, elsewhere bool
	// unneeded counts the verdicts in a row that are not thin and do not place it on provider 0, since its upload.
	unneeded int
}

func (it truth) spare() bool {
	return !it.placed && (it.listed && it.elsewhere || !it.listed && it.wasListed)
}

func TestTheDaemonDeletesAllAndOnlyWhatWasUnneededForTheKeepTime(t *testing.T) {
	if testing.Short() {
		*seeds = 1
	}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); runHistory(t, seed) })
	}
}

func runHistory(t *testing.T, seed uint64) {
	const items, linked = 16, 17
	w, random, truths := newWorld(t), rand.New(rand.NewPCG(seed, 0)), map[int]*truth{}
	for n := 1; n <= items; n++ {
		if truths[n] = (&truth{elsewhere: n > 2}); n > 2 { // provider 1 has lost the first two, and no verdict knows
			w.upload(n, 1)
		}
	}
	own := filepath.Join(t.TempDir(), "own")
	must(0, errors.Join(os.WriteFile(own, data(linked), 0o600), os.MkdirAll(filepath.Dir(w.path(linked)), 0o700), symlink.Make(own, w.path(linked))))
	w.upload(linked, 1)
	w.place(linked, 1)
	w.Close(publishtest.Epoch{})
	w.mirrors = []string{w.badMirror()}
	w.restart()

	deleted := 0
	epoch := func(e publishtest.Epoch, on bool) {
		thin := w.Close(e).Thin()
		if on {
			_ = w.look() // it fails on a wrong clock or a thin verdict
		}
		for n, it := range truths {
			if it.placed {
				it.unneeded = 0
			} else if !thin {
				it.unneeded++
			}
			if it.stored && !w.holds(n) {
				if it.stored, deleted = false, deleted+1; !it.spare() || it.unneeded <= keepEpochs {
					t.Fatalf("item %d was deleted in epoch %d: %+v", n, w.Last.Epoch, it)
				}
			}
		}
	}
	off := 0
	for range 60 {
		for range random.IntN(5) {
			n := 1 + random.IntN(items)
			switch it, draw := truths[n], random.IntN(10); {
			case draw < 2 || !it.stored:
				w.upload(n, 0)
				must(0, os.Chtimes(w.path(n), time.Time{}, time.Unix(1e9+random.Int64N(1e9), 0))) // by a clock that is years off
				it.stored, it.unneeded = true, 0
			case draw < 4 && it.listed:
				w.Change(t, catalog.Draft{Drop: []mesh.ItemID{id(n)}})
				it.placed, it.listed = false, false
			case it.placed:
				w.place(n, 1)
				it.placed = false
			default:
				w.place(n, 0, 1)
				it.placed, it.listed, it.wasListed = true, true, true
			}
		}
		var e publishtest.Epoch
		switch w.skew.Store(0); random.IntN(16) {
		case 0, 1:
			off = 2 + random.IntN(2*keepEpochs)
			w.restart()
		case 2, 3:
			e.Silent = []mesh.AuditorID{1, 2, 3}
		case 4, 5:
			w.skew.Store(int64(random.IntN(2000)-1000) * int64(time.Hour))
		case 6:
			must(0, os.WriteFile(filepath.Join(w.state, ledgerFile), []byte("{"), 0o600))
			w.restart()
		}
		off--
		epoch(e, off <= 0)
	}
	w.skew.Store(0)
	for range 2*keepEpochs + 3 {
		epoch(publishtest.Epoch{}, true)
	}
	for n, it := range truths {
		if it.stored && it.spare() {
			t.Errorf("item %d was never deleted: %+v", n, it)
		}
	}
	if !w.holds(linked) || !w.holds(0) || deleted == 0 {
		t.Errorf("after %d deletions the link is there: %v, and the placed copy: %v", deleted, w.holds(linked), w.holds(0))
	}
}

// released returns a world in which provider 0 has just been released from item 1.
func released(t testing.TB, others ...catalog.Item) *world {
	w := newWorld(t, others...)
	w.upload(1, 0, 1)
	w.place(1, 0, 1)
	w.epochs(3)
	w.place(1, 1)
	return w
}

func TestACopyGoesInTheFirstVerdictAfterTheKeepTime(t *testing.T) {
	w := released(t)
	w.epochs(keepEpochs)
	if p := w.keeper.Progress(); !w.holds(1) || p.Waiting != 1 || p.WaitingBytes != item(1).Size {
		t.Fatalf("before the time: %+v", p)
	}
	w.epochs(1)
	if p := w.keeper.Progress(); w.holds(1) || p.Waiting != 0 || p.FreedBytes != item(1).Size {
		t.Errorf("after it: %+v", p)
	}
}

func TestAWithdrawnCopyDoesNotWaitForANewListing(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		w := released(t)
		w.keeper.Withdrawn = func(mesh.ItemID) bool { return withdrawn }
		old := &Listing{Epoch: w.Last.Epoch, Placements: []catalog.Placement{{Item: id(1)}}}
		for epoch := 1; epoch <= keepEpochs+1; epoch++ {
			w.Close(publishtest.Epoch{})
			must(0, w.keeper.Look(t.Context(), must(w.keeper.Client.Latest(t.Context())), old))
			if stays := !withdrawn || epoch <= keepEpochs; w.holds(1) != stays {
				t.Fatalf("after %d epochs, withdrawn is %v, and held is %v", epoch, withdrawn, !stays)
			}
		}
	}
}

func TestAPlacementWhileTheDaemonWasOffStartsTheKeepTimeAgain(t *testing.T) {
	for _, gone := range []bool{false, true} {
		w := released(t)
		w.epochs(keepEpochs)
		w.keeper = nil
		w.place(1, 0, 1)
		if w.epochs(1); gone {
			w.gone.Store(uint64(w.Last.Epoch))
		}
		w.place(1, 1)
		w.restart()
		w.epochs(keepEpochs)
		early := !w.holds(1)
		if w.epochs(1); early || w.holds(1) {
			t.Errorf("that verdict is gone: %v; the copy was deleted early: %v, or is still there", gone, early)
		}
	}
}

func TestAProviderThatLeftGetsAllItsSpaceBack(t *testing.T) {
	w := released(t)
	w.listed[0].Retired = true
	w.Change(t, catalog.Draft{Providers: w.listed[:1], Items: catalog.Sorted(item(0, 1, 2))})
	w.restart()
	if w.epochs(keepEpochs + 1); w.holds(0) || w.holds(1) {
		t.Errorf("copies are left: %+v", w.keeper.Progress())
	}
}

func TestNothingIsDeletedFromAFolderThatAnotherMayNeed(t *testing.T) {
	second := func(w *world, p catalog.Provider) {
		p.ID, p.Name, p.URL = 3, "second", w.daemonFor(w.stores[0])
		w.Change(t, catalog.Draft{Providers: []catalog.Provider{p}, Items: catalog.Sorted(item(1, 1, 3))})
	}
	for name, trouble := range map[string]func(*world){
		"another mesh":               func(w *world) { must(0, w.stores[0].Note(folderstore.MeshUser("other"))) },
		"another disk":               func(w *world) { w.keeper.Identify = func(context.Context) error { return errors.New("wrong") } },
		"a server with no key":       func(w *world) { second(w, catalog.Provider{}) },
		"a daemon run without a key": func(w *world) { second(w, catalog.Provider{Key: keys.Generate().Public().Sign}) },
		"the name has another key now": func(w *world) {
			changed := w.listed[0]
			changed.Key = keys.Generate().Public().Sign
			w.Change(t, catalog.Draft{Providers: []catalog.Provider{changed}})
		},
	} {
		w := released(t)
		trouble(w)
		if w.epochs(2 * keepEpochs); !w.holds(1) || w.keeper.Progress().Obstacle == "" {
			t.Errorf("%s: the copy is there: %v, with %+v", name, w.holds(1), w.keeper.Progress())
		}
	}
}

func TestPruningFetchesAndKeepsOnlyTheProvidersPartOfTheCatalog(t *testing.T) {
	others := catalogtest.Items(60_000, 1, 1)
	for i := range others {
		others[i].Holders = []catalog.Holder{{Provider: 2, Due: 24}}
	}
	w := released(t, others[:30_000]...)
	w.Change(t, catalog.Draft{Drop: []mesh.ItemID{id(0)}, Items: slices.Values(others[30_000:])})
	w.epochs(keepEpochs + 1)
	kept := must(filepath.Glob(filepath.Join(w.state, "catalog*")))
	t.Logf("received %d bytes", w.received.Load())
	if w.holds(0) || w.holds(1) || len(kept) > 0 || w.received.Load() > 200_000 { // each large change has over a megabyte
		t.Errorf("after receiving %d bytes and keeping %v: %+v", w.received.Load(), kept, w.keeper.Progress())
	}
}
