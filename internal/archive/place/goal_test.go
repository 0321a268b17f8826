package place

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// beside returns a way of copying during whose first upload another command runs.
func beside(f *archivetest.Fixture, command func(other *archive.Archive)) transfer.Copying {
	how := f.How
	once := sync.OnceFunc(func() {
		other := must(archive.Open(f.Dir, ""))
		command(other)
		check(f.T, other.Close())
	})
	how.Parallel, how.Made = 1, func(transfer.Copy) { once() }
	return how
}

func by(f *archivetest.Fixture, h *health.Health) transfer.Copying {
	how := f.How
	how.Verdict = func() *health.Health { return h }
	return how
}

func retire(t *testing.T, name string) func(*archive.Archive) {
	return func(a *archive.Archive) {
		check(t, a.EditProvider(name, func(p *catalog.Provider) { p.Retired = true }))
	}
}

func TestCopiesSentToAProviderThatIsRetiredMeanwhileAreMadeAgain(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(f *archivetest.Fixture, how transfer.Copying) (*Copied, error){
		"place": func(f *archivetest.Fixture, how transfer.Copying) (*Copied, error) {
			return Place(t.Context(), f.Archive, 2, how)
		},
		"move": func(f *archivetest.Fixture, how transfer.Copying) (*Copied, error) {
			return Move(t.Context(), f.Archive, "p0", nil, 0, how)
		},
		"repair": func(f *archivetest.Fixture, how transfer.Copying) (*Copied, error) {
			return Repair(t.Context(), f.Archive, archivetest.NewHealth(9, 0, 0), health.Policy{}, how)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFixture(t, 3)
			ids, first := f.ImportFiles(6), f.How
			first.Targets = func(p mesh.ProviderID) bool { return p == 0 }
			must(Place(t.Context(), f.Archive, 1, first))
			got := must(run(f, beside(f, retire(t, "p1"))))
			if got.Failed.Count != 0 || got.Copies.Count != 6 || held(f, 2) != 6 || held(f, 0)+got.Released != 6 {
				t.Errorf("p0 holds %d and p2 %d after %+v", held(f, 0), held(f, 2), got)
			}
			f.WantCopies(int(f.Version.Totals().Placements)/6, ids...)
		})
	}
}

func TestPlaceFailsIfItsOnlyProviderIsRetiredMeanwhile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.ImportFiles(3)
	if got := must(Place(t.Context(), f.Archive, 1, beside(f, retire(t, "p0")))); got.Failed.Count != 3 || got.Copies.Count != 0 {
		t.Errorf("%+v", got)
	}
}

func TestPlaceBesideAMoveToTheSameProviderStillAddsACopy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 1, f.How))
	moved := 0
	got := must(Place(t.Context(), f.Archive, 2, beside(f, func(other *archive.Archive) {
		moved = must(Move(t.Context(), other, "p0", nil, 0, f.How)).Copies.Count
	})))
	if f.WantCopies(2, ids...); moved+got.Copies.Count != 2 || got.Failed.Count != 0 || held(f, 0) != 0 {
		t.Errorf("the provider that was emptied holds %d after %+v", held(f, 0), got)
	}
}

func TestPlaceCoversFilesAndNamesThatAreImportedMeanwhile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(1)
	late := f.Write("late", []byte("late"))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	how := beside(f, func(other *archive.Archive) { must(files.ImportFolder(t.Context(), other, f.Data)) })
	must(PlaceWithNames(t.Context(), f.Archive, 2, how))
	f.WantCopies(2, late)
	check(t, fetchNames(f))
	must(names.Resolve(f.Archive, f.DataPath("late")))
}

func TestPlaceCountsNoCopyThatIsKnownToBeGone(t *testing.T) {
	t.Parallel()
	for _, providers := range []int{2, 3} { // with two, the lost copy can only be overwritten
		f := archivetest.NewFixture(t, providers)
		id := f.ImportFiles(1)[0]
		must(Place(t.Context(), f.Archive, 2, f.How))
		check(t, os.Remove(f.CopyPath(0, id)))
		h := archivetest.NewHealth(0, 0, 0)
		h.Lost[health.Placed{Item: id, Provider: 0}] = true
		if got := must(Place(t.Context(), f.Archive, 1, by(f, h))); got.Copies.Count != 0 {
			t.Errorf("with the one good copy that was asked for: %+v", got)
		}
		if got := must(Place(t.Context(), f.Archive, 2, by(f, h))); got.Copies.Count != 1 || got.Failed.Count != 0 {
			t.Errorf("%+v", got)
		}
		f.WantCopies(2, id)
		if got := must(Place(t.Context(), f.Archive, 2, by(f, archivetest.NewHealth(9, 9, 9)))); got.Failed.Count != 1 {
			t.Errorf("with every provider gone: %+v", got)
		}
	}
}

func TestPlaceIsAsPatientAsTheLastRepair(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 3, f.How))
	for patience, away := range map[uint32]uint32{24: 4, 1: 1} {
		must(Repair(t.Context(), f.Archive, archivetest.NewHealth(0, 0, 0), health.Policy{Patience: patience}, f.How))
		if got := must(Place(t.Context(), f.Archive, 3, by(f, archivetest.NewHealth(away, 0, 0)))); got.Copies.Count != 0 || held(f, 0) != 1 {
			t.Errorf("after a patience of %d: %+v", patience, got)
		}
	}
}

func TestReleaseKeepsAGoodCopyUnlessForced(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	lost := func(providers ...mesh.ProviderID) *health.Health {
		h := archivetest.NewHealth(0, 0)
		for _, p := range providers {
			h.Lost[health.Placed{Item: id, Provider: p}] = true
		}
		return h
	}
	for _, c := range []struct {
		what    string
		h       *health.Health
		allowed bool
	}{
		{"the other is lost", lost(1), false},
		{"both are", lost(0, 1), false},
		{"the other is gone", archivetest.NewHealth(0, 3), false},
		{"the other fails just now", archivetest.NewHealth(0, 1), false},
		{"both are good", lost(), true},
		{"its own is lost", lost(0), true},
		{"its own is gone, and the other reboots", archivetest.NewHealth(3, 1), false},
		{"its own is gone", archivetest.NewHealth(3, 0), true},
	} {
		if err := tryRelease(f, "p0", nil, c.h); (err == nil) != c.allowed {
			t.Errorf("%s: %v", c.what, err)
		}
		must(Place(t.Context(), f.Archive, 2, f.How))
	}
	check(t, ForceRelease(f.Archive, "p0", nil))
}

func TestReleaseKeepsAnOnlyCopyBeforeANewMeshStarts(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	ids := f.ImportFiles(1)
	g := must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	due := must(f.Assign("p0", ids))
	f.Now = func() time.Time { return g.Schedule.Start(due) }
	must(founding.Found(f.Archive, founding.Founding{Name: "m", Anew: true, Start: f.Now().Add(time.Minute)}))
	wantError(t, tryRelease(f, "p0", ids, nil), "only finished copy")
}

func TestNoCopyIsGivenUpForOneAtAFailingProvider(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	wantAfter(f, move(f, "p0", only(by(f, archivetest.NewHealth(0, 0, 2)), 2)), 1, 0, 1, id, 0, 1, 2)
	wantAfter(f, move(f, "p0", only(by(f, archivetest.NewHealth(0, 0, 0)), 2)), 0, 1, 0, id, 1, 2)
}

func TestIdleProvidersThatAreSilentAreGivenUpOnTogether(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 9)
	ids := f.ImportFiles(1)
	uploads := silence(f, "p0", "p1", "p2", "p3", "p4", "p5", "p6", "p7")
	got := must(Place(t.Context(), f.Archive, 1, by(f, archivetest.NewHealth(make([]uint32, 9)...))))
	if f.WantCopies(1, ids...); got.StruckOut.Count != 8 || uploads.Load() != 0 {
		t.Errorf("%d uploads were tried on them: %+v", uploads.Load(), got)
	}
}

// silence moves providers to a server that never answers, and counts the uploads that it gets.
func silence(f *archivetest.Fixture, names ...string) *atomic.Int64 {
	uploads := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			uploads.Add(1)
			panic(http.ErrAbortHandler)
		}
		<-f.T.Context().Done()
	}))
	f.T.Cleanup(server.Close)
	for _, name := range names {
		check(f.T, f.EditProvider(name, func(p *catalog.Provider) { p.URL = server.URL + "/" + name }))
	}
	return uploads
}
