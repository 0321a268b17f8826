package place

import (
	"context"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/storeid"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// removeStoreID makes a store like one that the first two releases filled.
func removeStoreID(f *archivetest.Fixture, p mesh.ProviderID) {
	v1 := filepath.Join(f.StoreDir(p), "v1")
	for _, dir := range []string{"items", "trees"} {
		check(f.T, os.Remove(filepath.Join(v1, dir, storage.IdentityFile)))
	}
}

// listSecondWay lists p0's server as p1 too, at another address. answer is as for front.
func listSecondWay(f *archivetest.Fixture, answer func(http.ResponseWriter, *http.Request) bool) {
	first := f.Version.Providers()[0]
	front(f, "p0", passOn)
	check(f.T, f.EditProvider("p1", func(p *catalog.Provider) { p.Kind, p.URL = first.Kind, first.URL }))
	front(f, "p1", answer)
}

func passOn(http.ResponseWriter, *http.Request) bool { return false }

// wantOneCopy checks that p0 and p1 do not cover each other, and that a second copy goes elsewhere.
func wantOneCopy(f *archivetest.Fixture, id mesh.ItemID) {
	f.T.Helper()
	for _, name := range []string{"p1", "p0"} {
		wantError(f.T, tryRelease(f, name, nil, calm()), "has the same address or store ID")
	}
	wantAfter(f, must(Place(f.T.Context(), f.Archive, 2, by(f, calm()))), 1, 0, 0, id, 0, 1, 2)
}

func TestOneStoreAtTwoAddressesIsOneCopy(t *testing.T) {
	t.Parallel()
	for name, listAgain := range map[string]func(*archivetest.Fixture){
		"a daemon": func(f *archivetest.Fixture) { listSecondWay(f, passOn) },
		"a web server": func(f *archivetest.Fixture) {
			makeStock(f, 0)
			listSecondWay(f, passOn)
		},
		"a daemon and a web server": func(f *archivetest.Fixture) {
			listSecondWay(f, passOn)
			makeStock(f, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, id := withOneCopy(t)
			listAgain(f)
			listAt(f, "p1", id)
			wantOneCopy(f, id)
		})
	}
}

func TestAStoreThatStopsGivingItsIDStillCountsOnce(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusNotFound, http.StatusServiceUnavailable, http.StatusOK} {
		f, id := withOneCopy(t)
		var hidden atomic.Bool
		listSecondWay(f, func(w http.ResponseWriter, r *http.Request) bool {
			hides := hidden.Load() && r.URL.Path == storeid.Path
			if hides {
				http.Error(w, "<html>", status)
			}
			return hides
		})
		listAt(f, "p1", id)
		wantError(t, tryRelease(f, "p0", nil, calm()), "has the same address or store ID")
		hidden.Store(true)
		wantOneCopy(f, id)
	}
}

func TestACopiedStoreCountsOnceItHasAnIDOfItsOwn(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	var own atomic.Bool
	listSecondWay(f, func(w http.ResponseWriter, r *http.Request) bool {
		answers := own.Load() && r.URL.Path == storeid.Path
		if answers {
			_, _ = w.Write(storage.IdentityWithID("another").Encode())
		}
		return answers
	})
	listAt(f, "p1", id)
	wantError(t, tryRelease(f, "p0", nil, calm()), "has the same address or store ID")
	own.Store(true)
	check(t, tryRelease(f, "p0", nil, calm()))
}

func TestAStoreIsAskedForItsIDOnceADay(t *testing.T) {
	t.Parallel()
	f, _ := withOneCopy(t)
	var asked atomic.Int64
	front(f, "p0", func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == storeid.Path {
			asked.Add(1)
		}
		return false
	})
	start := time.Now()
	for hours, want := range []int64{1, 1, 1, 2, 2} {
		f.Now = func() time.Time { return start.Add(time.Duration(hours) * 10 * time.Hour) }
		must(Place(t.Context(), f.Archive, 1, f.How))
		if asked.Load() != want {
			t.Errorf("after %d hours the store was asked %d times, not %d", 10*hours, asked.Load(), want)
		}
	}
}

// withNoStoreID has an item in one stock store that has no ID. It is listed as p0 and p1.
// hosts has the host name under which a provider is listed. Each leads to that store.
func withNoStoreID(t *testing.T, hosts map[string]string) (*archivetest.Fixture, mesh.ItemID) {
	f, id := withOneCopy(t)
	removeStoreID(f, 0)
	makeStock(f, 0)
	address := f.Version.Providers()[0].URL
	for name, host := range hosts {
		check(t, f.EditProvider(name, func(p *catalog.Provider) {
			p.Kind, p.URL = catalog.Stock, strings.Replace(address, "127.0.0.1", host, 1)
		}))
	}
	f.How.Lookup = func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	listAt(f, "p1", id)
	return f, id
}

func TestAStoreWithNoIDThatIsListedByNameAndByIPAddressIsOneCopy(t *testing.T) {
	t.Parallel()
	wantOneCopy(withNoStoreID(t, map[string]string{"p1": "localhost"}))
}

// See journal/decisions/store-ids.md.
//
// Known issue (harm): A store that gives no ID counts as two copies if it is listed under two host names.
// That is a stock store from the first two releases, one whose server hides `v1/items/identity`, or a daemon of an earlier release.
// To avoid it: Run `provider hash` on such a stock store again, and upgrade daemons. Until then, list each store once.
func TestKnownBugAStoreWithNoIDUnderTwoHostNamesCountsAsTwoCopies(t *testing.T) {
	t.Parallel()
	f, _ := withNoStoreID(t, map[string]string{"p0": "p0.invalid", "p1": "p1.invalid"})
	got := must(Place(t.Context(), f.Archive, 2, by(f, calm())))
	knownbug.Expect(t, got.Copies.Count == 0 && got.Failed.Count == 0, "asked for two copies of what has one, place makes %d and fails %d", got.Copies.Count, got.Failed.Count)
}
