package archive

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// beside returns a way of copying during whose first upload another command runs.
func (f *fixture) beside(command func(other *Archive)) Copying {
	how := f.how
	once := sync.OnceFunc(func() {
		other := must(Open(f.dir, ""))
		command(other)
		check(f.t, other.Close())
	})
	how.Parallel, how.Made = 1, func(Copy) { once() }
	return how
}

func (f *fixture) by(h *Health) Copying {
	how := f.how
	how.Verdict = func() *Health { return h }
	return how
}

func retire(t *testing.T, name string) func(*Archive) {
	return func(a *Archive) { check(t, a.EditProvider(name, func(p *catalog.Provider) { p.Retired = true })) }
}

func TestCopiesSentToAProviderThatIsRetiredMeanwhileAreMadeAgain(t *testing.T) {
	for name, run := range map[string]func(f *fixture, how Copying) (*Copied, error){
		"place": func(f *fixture, how Copying) (*Copied, error) { return f.Place(t.Context(), 2, how) },
		"move":  func(f *fixture, how Copying) (*Copied, error) { return f.Move(t.Context(), "p0", nil, how) },
		"repair": func(f *fixture, how Copying) (*Copied, error) {
			return f.Repair(t.Context(), health(9, 0, 0), Policy{}, how)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			ids, first := f.importFiles(6), f.how
			first.Targets = func(p mesh.ProviderID) bool { return p == 0 }
			must(f.Place(t.Context(), 1, first))
			got := must(run(f, f.beside(retire(t, "p1"))))
			if got.Failed.Count != 0 || got.Copies.Count != 6 || f.held(2) != 6 || f.held(0)+got.Released != 6 {
				t.Errorf("p0 holds %d and p2 %d after %+v", f.held(0), f.held(2), got)
			}
			f.wantCopies(int(f.Version.Totals().Placements)/6, ids...)
		})
	}
}

func TestPlaceFailsIfItsOnlyProviderIsRetiredMeanwhile(t *testing.T) {
	f := newFixture(t, 1)
	f.importFiles(3)
	if got := must(f.Place(t.Context(), 1, f.beside(retire(t, "p0")))); got.Failed.Count != 3 || got.Copies.Count != 0 {
		t.Errorf("%+v", got)
	}
}

func TestPlaceBesideAMoveToTheSameProviderStillAddsACopy(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(1)
	must(f.Place(t.Context(), 1, f.how))
	got := must(f.Place(t.Context(), 2, f.beside(func(other *Archive) { must(other.Move(t.Context(), "p0", nil, f.how)) })))
	if f.wantCopies(2, ids...); got.Copies.Count != 1 || got.Failed.Count != 0 || f.held(0) != 0 {
		t.Errorf("the provider that was emptied holds %d after %+v", f.held(0), got)
	}
}

func TestPlaceCoversFilesAndNamesThatAreImportedMeanwhile(t *testing.T) {
	f := newFixture(t, 2)
	f.importFiles(1)
	late := f.write("late", []byte("late"))
	must(f.StoreNames(t.Context(), 2, f.how))
	how := f.beside(func(other *Archive) { must(other.ImportFolder(t.Context(), f.data)) })
	must(f.PlaceWithNames(t.Context(), 2, how))
	f.wantCopies(2, late)
	check(t, f.fetchNames())
	must(f.Resolve(f.path("late")))
}

func TestPlaceCountsNoCopyThatIsKnownToBeGone(t *testing.T) {
	for _, providers := range []int{2, 3} { // with two, the lost copy can only be overwritten
		f := newFixture(t, providers)
		id := f.importFiles(1)[0]
		must(f.Place(t.Context(), 2, f.how))
		check(t, os.Remove(f.copyPath(0, id)))
		h := health(0, 0, 0)
		h.Lost[Placed{id, 0}] = true
		if got := must(f.Place(t.Context(), 1, f.by(h))); got.Copies.Count != 0 {
			t.Errorf("with the one good copy that was asked for: %+v", got)
		}
		if got := must(f.Place(t.Context(), 2, f.by(h))); got.Copies.Count != 1 || got.Failed.Count != 0 {
			t.Errorf("%+v", got)
		}
		f.wantCopies(2, id)
		if got := must(f.Place(t.Context(), 2, f.by(health(9, 9, 9)))); got.Failed.Count != 1 {
			t.Errorf("with every provider gone: %+v", got)
		}
	}
}

func TestPlaceIsAsPatientAsTheLastRepair(t *testing.T) {
	f := newFixture(t, 3)
	f.importFiles(1)
	must(f.Place(t.Context(), 2, f.how))
	for patience, away := range map[uint32]uint32{24: 4, 1: 1} {
		must(f.Repair(t.Context(), health(0, 0, 0), Policy{Patience: patience}, f.how))
		if got := must(f.Place(t.Context(), 2, f.by(health(away, 0, 0)))); got.Copies.Count != 0 || f.held(0) != 1 {
			t.Errorf("after a patience of %d: %+v", patience, got)
		}
	}
}

func TestReleaseKeepsAGoodCopyUnlessForced(t *testing.T) {
	f := newFixture(t, 2)
	id := f.importFiles(1)[0]
	must(f.Place(t.Context(), 2, f.how))
	lost := func(providers ...mesh.ProviderID) *Health {
		h := health(0, 0)
		for _, p := range providers {
			h.Lost[Placed{id, p}] = true
		}
		return h
	}
	for _, c := range []struct {
		what    string
		h       *Health
		allowed bool
	}{
		{"the other is lost", lost(1), false},
		{"both are", lost(0, 1), false},
		{"the other is gone", health(0, 3), false},
		{"the other fails just now", health(0, 1), false},
		{"both are good", lost(), true},
		{"its own is lost", lost(0), true},
		{"its own is gone, and the other reboots", health(3, 1), true},
	} {
		if err := f.Release("p0", nil, c.h, false); (err == nil) != c.allowed {
			t.Errorf("%s: %v", c.what, err)
		}
		must(f.Place(t.Context(), 2, f.how))
	}
	check(t, f.Release("p0", nil, lost(1), true))
}

func TestReleaseKeepsAnOnlyCopyBeforeANewMeshStarts(t *testing.T) {
	f := newFixture(t, 1)
	ids := f.importFiles(1)
	g := must(f.Found(Founding{Name: "m"}))
	due := must(f.Assign("p0", ids))
	f.Now = func() time.Time { return g.Schedule.Start(due) }
	must(f.Found(Founding{Name: "m", Anew: true, Start: f.Now().Add(time.Minute)}))
	wantError(t, f.Release("p0", ids, nil, false), "only finished copy")
}

func TestMoveGivesAFailingProviderOnlySpareCopies(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(2)
	f.how.Targets = func(p mesh.ProviderID) bool { return p != 2 }
	must(f.Place(t.Context(), 2, f.how))
	h := health(0, 0, 5)
	h.Lost[Placed{ids[0], 1}] = true
	how := f.by(h)
	how.EvenFailing, how.Targets = true, func(p mesh.ProviderID) bool { return p == 2 }
	got := must(f.Move(t.Context(), "p0", nil, how))
	if got.Failed.Count != 1 || !slices.Equal(holderIDs(f.item(ids[0])), []mesh.ProviderID{0, 1}) || f.held(2) != 1 {
		t.Errorf("%+v", got)
	}
}

func TestIdleProvidersThatAreSilentAreGivenUpOnTogether(t *testing.T) {
	f := newFixture(t, 9)
	ids := f.importFiles(1)
	uploads := f.silence("p0", "p1", "p2", "p3", "p4", "p5", "p6", "p7")
	got := must(f.Place(t.Context(), 1, f.by(health(make([]uint32, 9)...))))
	if f.wantCopies(1, ids...); got.StruckOut.Count != 8 || uploads.Load() != 0 {
		t.Errorf("%d uploads were tried on them: %+v", uploads.Load(), got)
	}
}

// silence moves providers to a server that never answers, and counts the uploads that it gets.
func (f *fixture) silence(names ...string) *atomic.Int64 {
	uploads := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			uploads.Add(1)
			panic(http.ErrAbortHandler)
		}
		<-f.t.Context().Done()
	}))
	f.t.Cleanup(server.Close)
	for _, name := range names {
		check(f.t, f.EditProvider(name, func(p *catalog.Provider) { p.URL = server.URL + "/" + name }))
	}
	return uploads
}
