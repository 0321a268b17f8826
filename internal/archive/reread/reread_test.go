package reread_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/reread"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const cycle = reread.DefaultCycle

// A world has two providers with a copy of each item. Provider 0 does not scrub.
type world struct {
	*archivetest.Fixture
	items    []mesh.ItemID
	reported sync.Map
}

func newWorld(t *testing.T) *world {
	w := &world{Fixture: archivetest.NewFixture(t, 2)}
	w.Hosts[1].Before.Store(new(func(rw http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == inspection.LimitsPath {
			_, _ = io.WriteString(rw, "{}") // the fixture's daemons do not scrub, and say so
		}
		return r.URL.Path == inspection.LimitsPath
	}))
	w.items = w.ImportFiles(8)
	if _, err := place.Place(t.Context(), w.Archive, 2, w.How); err != nil {
		t.Fatal(err)
	}
	return w
}

// step is that of a service which has just started.
func (w *world) step(now time.Time) {
	r := &reread.Rereader{Cycle: cycle, Fetcher: w.How.Fetcher, Log: slog.New(slog.DiscardHandler)}
	r.ReportDamage = func(_ context.Context, c health.Placed, _ uint64) { w.reported.Store(c, true) }
	if err := r.Step(w.T.Context(), w.Archive, w.health(), now); err != nil {
		w.T.Fatal(err)
	}
	if err := r.Wait(w.Archive); err != nil {
		w.T.Fatal(err)
	}
}

func (w *world) health() *health.Health {
	return place.WithOwnKnowledge(w.Archive, archivetest.NewHealth(0, 0))
}

func (w *world) state(id mesh.ItemID, p mesh.ProviderID) plan.State {
	return w.health().Judge(health.Policy{}).Copy(&id, catalog.Holder{Provider: p}).State
}

func TestOneWrongByteIsFoundWithinEachCycle(t *testing.T) {
	w, began := newWorld(t), time.Now()
	w.step(began)
	for round, id := range w.items[:2] {
		path := w.CopyPath(0, id)
		data, err := os.ReadFile(path)
		if data[len(data)/2]++; err != nil || os.Chmod(path, 0o600) != nil || os.WriteFile(path, data, 0o600) != nil {
			t.Fatal("cannot damage the copy: ", err)
		}
		for tenth := range time.Duration(10) {
			w.step(began.Add(time.Duration(round)*cycle + (tenth+1)*cycle/10))
		}
		_, reported := w.reported.Load(health.Placed{Item: id})
		if state := w.state(id, 0); !state.Gone() || !reported || len(transfer.DamageNotes.List(w.Archive)) != round+1 {
			t.Errorf("after cycle %d the copy is %v, and reported: %v", round+1, state, reported)
		}
	}
}

func TestCopiesThatWereNotReadInTimeAreNotGoodUntilTheyAre(t *testing.T) {
	w, now := newWorld(t), time.Now()
	w.step(now.Add(-2 * cycle))
	w.SetDown(true, 0)
	w.step(now.Add(-time.Hour))
	if unread, scrubbed := w.state(w.items[0], 0), w.state(w.items[0], 1); unread != plan.Lapsed || scrubbed != plan.Good {
		t.Errorf("the unread copy is %v, and the scrubbed one %v", unread, scrubbed)
	}
	w.SetDown(false, 0)
	w.step(now)
	if state := w.state(w.items[0], 0); state != plan.Good {
		t.Errorf("once it is read it is %v", state)
	}
}
