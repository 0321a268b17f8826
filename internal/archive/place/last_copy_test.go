package place

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// rot damages one byte in the middle of a copy, where samples seldom meet it.
func rot(f *archivetest.Fixture, p mesh.ProviderID, id mesh.ItemID) {
	data := must(os.ReadFile(f.CopyPath(p, id)))
	data[20_000] = ^data[0]
	putCopy(f, p, id, data)
}

func putCopy(f *archivetest.Fixture, p mesh.ProviderID, id mesh.ItemID, data []byte) {
	path := f.CopyPath(p, id)
	check(f.T, errors.Join(os.Remove(path), os.WriteFile(path, data, 0o644)))
}

// wholeAt returns the listed holders of an item whose disks have its bytes.
func wholeAt(f *archivetest.Fixture, id mesh.ItemID) []mesh.ProviderID {
	return slices.DeleteFunc(archive.HolderIDs(f.Item(id)), func(p mesh.ProviderID) bool {
		data, err := os.ReadFile(f.CopyPath(p, id))
		return err != nil || content.ID(data) != id
	})
}

// makeStock has a plain web server serve a daemon's store in its place.
func makeStock(f *archivetest.Fixture, p mesh.ProviderID) {
	must(must(folderstore.Open(f.StoreDir(p))).ExposeUploads(f.T.Context()))
	server := httptest.NewServer(http.FileServer(http.Dir(f.StoreDir(p))))
	f.T.Cleanup(server.Close)
	check(f.T, f.EditProvider(fmt.Sprint("p", p), func(p *catalog.Provider) { p.Kind, p.URL = catalog.Stock, server.URL }))
}

// withSpareCopy has an item at p0, p1 and p2, of which two copies are wanted. The archive has no allowance for reading.
func withSpareCopy(t *testing.T, fetching *fetch.Config) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFetching(t, 3, fetching)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 3, f.How))
	check(t, errors.Join(SetCopies(f.Archive, 2), os.RemoveAll(f.Data)))
	f.How.MayRead = func(uint64) bool { return false }
	return f, id
}

func TestSamplesAndAgeSpareNoCopyItsReading(t *testing.T) {
	t.Parallel()
	for _, passed := range []uint64{0, 12, 999} {
		f, id := withOneCopy(t) // its daemons take no orders, so they cannot verify a copy
		must(Place(t.Context(), f.Archive, 2, f.How))
		kept, fresh := countReads(f, "p1"), countReads(f, "p2")
		h := established(f)
		h.PassedEpochs = slices.Repeat([]uint64{passed}, 4)
		if wantAfter(f, move(f, "p0", by(f, h)), 1, 1, 0, id, 1, 2); kept.Load() == 0 || fresh.Load() == 0 {
			t.Errorf("after %d epochs the copy that was kept got %d reads, and the new one %d", passed, kept.Load(), fresh.Load())
		}
	}
}

func TestNoReleaseLeavesOnlyRottenCopiesHoweverLongTheyWereAudited(t *testing.T) {
	t.Parallel()
	for _, others := range [][]mesh.ProviderID{{1}, {1, 2}} {
		f, id := withSpareCopy(t, nil)
		if len(others) == 1 {
			check(t, ForceRelease(f.Archive, "p2", nil))
		}
		for _, p := range others {
			rot(f, p, id)
		}
		wantError(t, tryRelease(f, "p0", nil, established(f)), "cannot be read whole")
	}
}

func TestALeaverWithTheOnlyWholeCopyIsNotLetGo(t *testing.T) {
	t.Parallel()
	f, id := withSpareCopy(t, nil)
	rot(f, 1, id)
	rot(f, 2, id)
	makeStock(f, 1)
	makeStock(f, 2)
	check(t, MoveLater(f.Archive, "p0", nil))
	if repair(f, established(f)); !slices.Equal(wholeAt(f, id), []mesh.ProviderID{0}) {
		t.Errorf("the item is whole at %v of %v", wholeAt(f, id), f.Item(id).Holders)
	}
}

func TestDaemonsVerifyAndMendTheCopiesThatStayAtNoCostToTheArchivesLine(t *testing.T) {
	t.Parallel()
	for _, rotten := range [][]mesh.ProviderID{nil, {2}, {1, 2}} {
		f, id := withSpareCopy(t, &fetch.Config{Allow: fetch.Loopback})
		first, second := countReads(f, "p1"), countReads(f, "p2")
		for _, p := range rotten {
			rot(f, p, id)
		}
		check(t, MoveLater(f.Archive, "p0", nil))
		wantAfter(f, repair(f, audited(f)), 0, 1, 0, id, 1, 2)
		if f.WantCopies(2, id); rotten == nil && first.Load()+second.Load() > 0 {
			t.Error("sound copies were read over the network")
		}
	}
}

func TestAMoveThatMayReadNothingWaitsForAuditsOfTheNewCopyUnlessThatIsTheOnlyOne(t *testing.T) {
	t.Parallel()
	for _, wanted := range []int{1, 2} {
		f, id := fetchingWithOneCopy(t)
		must(Place(t.Context(), f.Archive, wanted, f.How))
		reads := countReads(f, fmt.Sprint("p", wanted))
		check(t, MoveLater(f.Archive, "p0", nil))
		f.How.MayRead = func(uint64) bool { return false }
		if wanted == 1 {
			wantAfter(f, repair(f, established(f)), 1, 1, 0, id, 1)
		} else {
			wantAfter(f, repair(f, established(f)), 1, 0, 0, id, 0, 1, 2)
			wantAfter(f, repair(f, established(f)), 0, 1, 0, id, 1, 2)
		}
		if (reads.Load() > 0) != (wanted == 1) {
			t.Errorf("the new one of %d copies got %d reads", wanted, reads.Load())
		}
	}
}

// sayDone makes a provider answer every order as done. It calls meanwhile first.
func sayDone(f *archivetest.Fixture, name string, meanwhile func()) {
	front(f, name, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost {
			meanwhile()
			w.Header().Set("Auditmesh-Assignments", "1")
			_, _ = w.Write([]byte(`{"state":"done","verifies_in_place":true}`))
		}
		return r.Method == http.MethodPost
	})
}

func TestADaemonsWordDoesNotCoverACopyThatHasBecomeTheOnlyOneBySigning(t *testing.T) {
	t.Parallel()
	f, id := withSpareCopy(t, nil)
	rot(f, 1, id)
	sayDone(f, "p1", func() {})
	sayDone(f, "p2", sync.OnceFunc(func() {
		other := must(archive.Open(f.Dir, ""))
		check(t, errors.Join(ForceRelease(other, "p2", nil), other.Close()))
	}))
	wantError(t, tryRelease(f, "p0", nil, audited(f)), `the copy at "p1" cannot be read whole`)
}

func TestACopyThatWasReadWrongCoversNoLaterReleaseUntilItIsReadWhole(t *testing.T) {
	t.Parallel()
	f, id := withSpareCopy(t, &fetch.Config{Allow: fetch.Loopback})
	sound := must(os.ReadFile(f.CopyPath(2, id)))
	rot(f, 2, id)
	makeStock(f, 2)
	reading := by(f, calm())
	reading.MayRead = nil
	wantAfter(f, move(f, "p0", reading), 0, 0, 1, id, 0, 1, 2)

	f.Archive = must(archive.Open(f.Dir, ""))
	wantAfter(f, repair(f, audited(f)), 0, 0, 0, id, 0, 1, 2)
	putCopy(f, 2, id, sound)
	wantAfter(f, repair(f, audited(f)), 0, 1, 0, id, 1, 2)
}

func TestTakingBackAnAssignmentIsARelease(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	must(f.Assign("p1", []mesh.ItemID{id}))
	passing, failed := calm(), archivetest.NewHealth(1, 0, 0, 0)
	passing.Epoch, failed.Epoch = 1, 1
	wantError(t, tryRelease(f, "p1", nil, failed), "must keep")
	check(t, tryRelease(f, "p1", nil, passing))
}

// takeAddress lists a provider at the address of p0, as the service does for one that joins there with a new key.
func takeAddress(f *archivetest.Fixture, p mesh.ProviderID) {
	taker := f.Version.Providers()[p]
	taker.URL = strings.Replace(f.Version.Providers()[0].URL, "127.0.0.1:", "127.0.0.1:0", 1)
	check(f.T, errors.Join(f.Begin(), f.Commit(catalog.Draft{Providers: []catalog.Provider{taker}}), f.Close()))
}

func TestTwoHoldersAtOneAddressAreOneCopy(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	takeAddress(f, 1)
	listAt(f, "p1", id)
	for _, name := range []string{"p0", "p1"} {
		wantError(t, tryRelease(f, name, nil, calm()), "must keep")
	}
	wantAfter(f, must(Place(t.Context(), f.Archive, 2, by(f, calm()))), 1, 0, 0, id, 0, 1, 2)
}

func TestOneServerThatIsListedByNameAndByIPAddressIsOneCopy(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	byName := strings.Replace(f.Version.Providers()[0].URL, "127.0.0.1", "localhost", 1)
	check(t, f.EditProvider("p1", func(p *catalog.Provider) { p.URL = byName }))
	f.How.Lookup = func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	listAt(f, "p1", id)
	for _, name := range []string{"p1", "p0"} {
		wantError(t, tryRelease(f, name, nil, calm()), "must keep")
	}
	f.How.Lookup = func(context.Context, string) ([]netip.Addr, error) { return nil, os.ErrDeadlineExceeded }
	wantAfter(f, must(Place(t.Context(), f.Archive, 2, by(f, calm()))), 1, 0, 0, id, 0, 1, 2)
}

func TestALeaverStaysUntilTheCopiesOfItsEarlierNameHaveMoved(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	takeAddress(f, 1)
	putRecords(f, func(e settings.Edits) { e.PutMember(1, settings.Member{Leaving: true}) })
	retired := func() []string { return must(must(enroll.OpenRegister(f.Archive)).RetireLeavers()) }
	if names := retired(); len(names) > 0 {
		t.Errorf("%v is retired while its store has the only copy", names)
	}
	if wantAfter(f, repair(f, calm()), 1, 1, 0, id, 2); len(retired()) != 1 {
		t.Error("the leaver is kept waiting")
	}
}

func TestACacheInFrontOfARottenCopyDoesNotProveIt(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Place(t.Context(), f.Archive, 2, f.How))
	cache := httputil.NewSingleHostReverseProxy(must(url.Parse(f.Version.Providers()[0].URL))) // it has the sound bytes
	front(f, "p1", func(w http.ResponseWriter, r *http.Request) bool {
		cached := r.Header.Get("Cache-Control") == ""
		if cached {
			cache.ServeHTTP(w, r)
		}
		return cached
	})
	rot(f, 1, id)
	wantError(t, tryRelease(f, "p0", nil, calm()), "cannot be read whole")
}
