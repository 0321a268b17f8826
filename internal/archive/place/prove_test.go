package place

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/storeid"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// front puts a proxy before a provider. answer sees each request first, and reports whether it has answered.
func front(f *archivetest.Fixture, name string, answer func(http.ResponseWriter, *http.Request) bool) {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(must(f.Provider(name)).URL)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !answer(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	f.T.Cleanup(server.Close)
	check(f.T, f.EditProvider(name, func(p *catalog.Provider) { p.URL = server.URL }))
}

func countReads(f *archivetest.Fixture, name string) *atomic.Int64 {
	reads := new(atomic.Int64)
	front(f, name, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Path != storeid.Path {
			reads.Add(1)
		}
		return false
	})
	return reads
}

// established is a verdict by which four providers have passed for long, and have been audited for every listed copy.
func established(f *archivetest.Fixture) *health.Health {
	h := audited(f)
	h.PassedEpochs = []uint64{999, 999, 999, 999}
	return h
}

func listAt(f *archivetest.Fixture, name string, id mesh.ItemID) {
	must(f.ImportInventory(f.T.Context(), strings.NewReader(fmt.Sprintf("%s,40000,%s\n", id, name)), archive.Inventory{}))
}

func TestNoCopyIsGivenUpForOneThatOnlyAnInventoryLists(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	before := established(f)
	listAt(f, "p1", id)
	for _, h := range []*health.Health{nil, calm(), before} {
		wantError(t, tryRelease(f, "p0", nil, h), `the copy at "p1" cannot be read whole`)
	}
	wantAfter(f, move(f, "p0", by(f, before)), 1, 1, 0, id, 1, 2)
}

// audited is a verdict by which every listed copy has just passed enough audits.
func audited(f *archivetest.Fixture) *health.Health {
	h := calm()
	h.PassedEpochs = []uint64{12, 12, 12, 12}
	h.Audits = health.Audits{{Change: f.Store.Head().Seq, Passed: make([]uint64, 4), Needed: 12}}
	return h
}

func TestALostCopyAtAStockServerIsClearedOnlyByAWholeRead(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		f, id := withOneCopy(t)
		makeStock(f, 0)
		h, before := calm(), f.Store.Head().Seq
		h.Lost[health.Placed{Item: id, Provider: 0}] = true
		if damaged {
			data := must(os.ReadFile(f.CopyPath(0, id)))
			data[20_000] ^= 1
			check(t, errors.Join(os.Remove(f.CopyPath(0, id)), os.WriteFile(f.CopyPath(0, id), data, 0o644)))
			wantAfter(f, repair(f, h), 1, 1, 0, id, 1)
			continue
		}
		got := repair(f, h)
		if wantAfter(f, got, 0, 0, 0, id, 0); got.Restored != 1 || !f.Version.ReleasedSince(0, before) {
			t.Errorf("no release has cleared the loss: %+v", got)
		}
	}
}

// A daemon without its key withdraws no loss, and one of an earlier release withdraws only some.
func TestALostCopyThatADaemonDoesNotWithdrawIsClearedByAWholeRead(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		f := archivetest.NewFixture(t, 2)
		id := f.ImportFiles(1)[0]
		must(Place(t.Context(), f.Archive, 2, f.How))
		h, before := archivetest.NewHealth(0, 0), f.Store.Head().Seq
		h.Lost[health.Placed{Item: id, Provider: 0}] = true
		if damaged {
			data := must(os.ReadFile(f.CopyPath(0, id)))
			data[20_000] ^= 1
			check(t, errors.Join(os.Remove(f.CopyPath(0, id)), os.WriteFile(f.CopyPath(0, id), data, 0o644)))
			if got := repair(f, h); got.Restored != 0 || got.Copies.Count != 1 || f.Store.Head().Seq != before {
				t.Errorf("the damaged copy is not just overwritten: %+v", got)
			}
		}
		got := repair(f, h)
		if wantAfter(f, got, 0, 0, 0, id, 0, 1); got.Restored != 1 || !f.Version.ReleasedSince(0, before) {
			t.Errorf("no release has cleared the loss: %+v", got)
		}
	}
}

func TestACopyThatIsReleasedToClearItsLossIsListedAgainAfterACrash(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	check(t, f.Begin())
	unblock := f.Obstruct(f.Store.Head().Seq + 2)
	if err := f.ClearLosses([]archive.Restored{{Item: id, Holders: []mesh.ProviderID{0}}}); err == nil || len(f.Item(id).Holders) > 0 {
		t.Fatalf("the second change was not stopped: %v", err)
	}
	unblock()
	check(t, f.FinishNoted())
	f.WantCopies(1, id)
}

func TestADisputedProviderIsUnreachableOnlyIfTheArchiveCannotReadItEither(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	f.SetDown(true, 1)
	h := archivetest.NewHealth(1, 1, 0, 0)
	h.Providers[0].Disputed, h.Providers[1].Disputed = true, true
	h.Unreachable = must(Unreachable(t.Context(), f.Archive, f.How.Fetcher, []mesh.ProviderID{0, 1, 2}, h))
	if len(h.Unreachable) != 1 || !h.Unreachable[1] {
		t.Fatalf("unreachable: %v", h.Unreachable)
	}
	wantAfter(f, repair(f, h), 1, 0, 0, id, 0, 1, 2)
}

func TestAfterStartingAgainNoCopyIsGivenUpForOneThatWasOnlyAssigned(t *testing.T) {
	t.Parallel()
	old, id := withOneCopy(t)
	must(founding.Found(old.Archive, founding.Founding{Name: "m"}))
	must(old.Assign("p1", []mesh.ItemID{id}))
	var out strings.Builder
	check(t, old.ExportInventory(&out, false))
	rows := strings.ReplaceAll(out.String(), ",true", "") // as earlier releases export an assigned copy
	again := archivetest.NewFixture(t, 0)
	for _, p := range old.Version.Providers() {
		check(t, again.Add(archive.Record{Role: archive.RoleProvider, Name: p.Name, URL: p.URL, Keys: meshtest.Key(p.Name).Public()}))
	}
	must(again.ImportInventory(t.Context(), strings.NewReader(rows), archive.Inventory{}))
	wantError(t, tryRelease(again, "p0", nil, nil), `the copy at "p1" cannot be read whole`)
	check(t, tryRelease(again, "p1", nil, nil))
}

func TestACopyIsLongAuditedWhateverBecameOfItsItemsOtherCopies(t *testing.T) {
	t.Parallel()
	f, random := archivetest.NewFixture(t, 4), rand.New(rand.NewPCG(1, 0))
	item, listedIn := catalog.Item{ID: mesh.ItemID{9}, Size: 5}, map[mesh.ProviderID]uint64{}
	first := f.Store.Head().Seq
	for range 20 {
		if p := mesh.ProviderID(random.IntN(4)); listedIn[p] == 0 {
			listedIn[p] = f.Store.Head().Seq + 1
		} else {
			delete(listedIn, p)
		}
		item.Holders = nil
		for _, p := range slices.Sorted(maps.Keys(listedIn)) {
			item.Holders = append(item.Holders, catalog.Holder{Provider: p})
		}
		check(t, f.Begin())
		check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(item)}))
		for since := first; since <= f.Store.Head().Seq; since++ {
			c := newCopier(f.Archive, f.How)
			h := audited(f)
			h.Audits[0].Change = since
			c.health.Store(h)
			check(t, c.findAudited([]task{{item: item, copies: []plan.Copy{{Leaving: true}}}}))
			want := slices.DeleteFunc(archive.HolderIDs(item), func(p mesh.ProviderID) bool { return listedIn[p] > since })
			if got := c.audited[item.ID]; !slices.Equal(got, want) {
				t.Fatalf("of %v, those listed since change %d are %v, want %v", listedIn, since, got, want)
			}
		}
	}
}

func TestALostCopyDoesNotMakeADisputedProviderUnreachable(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	ids := health.Distinct(f.ImportFiles(2))
	must(Place(t.Context(), f.Archive, 1, f.How))
	check(t, os.Remove(f.CopyPath(0, ids[0])))
	h := archivetest.NewHealth(1)
	h.Lost[health.Placed{Item: ids[0]}] = true
	for h.Epoch = range 8 {
		if len(must(Unreachable(t.Context(), f.Archive, f.How.Fetcher, []mesh.ProviderID{0}, h))) > 0 {
			t.Errorf("in epoch %d its sound copy would be replaced too", h.Epoch)
		}
	}
}
