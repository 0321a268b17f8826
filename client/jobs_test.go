package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAJobComesBackToAHolderWhoseTroubleMayPass(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	in := new(intake)
	for _, s := range w.auditors {
		s.serve(in.before(w.Handler()))
	}
	var refusals, calls atomic.Int32
	w.providers[0].serve(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) {
		refusals.Add(1)
		out.WriteHeader(http.StatusForbidden)
	}))
	w.providers[3].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		switch calls.Add(1) {
		case 1:
			out.WriteHeader(http.StatusServiceUnavailable)
		case 2: // It takes the order, and its answer is lost.
			w.daemons[3].ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		default:
			w.daemons[3].ServeHTTP(out, r)
		}
	}))
	run, err := w.open(client.Options{}).Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})
	if err != nil || run.Witnesses != 3 || refusals.Load() != 1 || calls.Load() != 3 {
		t.Fatalf("got %+v, %v, after %d refusals and %d calls", run, err, refusals.Load(), calls.Load())
	}
}

// changed returns a world whose first verdict has adopted an edit of the charter, and
// whose daemons take any job of the founding one. The edit is in force in epoch 3.
func changed(t *testing.T, edit func(*world, *mesh.Charter)) *world {
	w := newWorld(t)
	charter := *w.Version.Charter()
	edit(w, &charter)
	w.Change(t, catalog.Draft{Charter: &charter})
	w.pass(1)
	return w
}

func TestARecordGoesToTheAuditorsOfItsDueEpoch(t *testing.T) {
	w := changed(t, func(w *world, charter *mesh.Charter) {
		charter.Roster = nil
		for i := range mesh.AuditorID(4) {
			a, _ := meshtest.Auditor(w.Version.NextAuditor() + i)
			a.URL = newHost(t, new(intake).before(w.Handler())).URL
			charter.Roster = append(charter.Roster, a)
		}
	})
	w.skew.Store(int64(w.Genesis.Schedule.EpochLength() * 8 / 10))
	run, err := w.open(client.Options{}).Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})
	if err != nil || run.Record.Due != 3 || run.Witnesses != 3 {
		t.Fatalf("got %+v, %v", run, err)
	}
}

func TestAJobIsOrderedUnderTheChartersOfItsOwnEpochs(t *testing.T) {
	heir := meshtest.Key("heir")
	w := changed(t, func(_ *world, charter *mesh.Charter) {
		charter.Archive, charter.Params.JobInputBytes = heir.Public().Sign, 1<<10
	})
	run := func(key *client.Key, input []byte) error {
		_, err := w.open(client.Options{}).Run(t.Context(), key, client.Job{Module: job.WordCount, Input: content.ID(input)})
		return err
	}
	w.skew.Store(int64(w.Genesis.Schedule.EpochLength() * 8 / 10)) // a record would be due in epoch 3
	wantError(t, run(w.Archive, w.small), client.ErrJobRefused)
	w.skew.Store(0)
	w.pass(1)
	wantError(t, run(w.Archive, w.small), client.ErrJobRefused)
	wantError(t, run(heir, w.data), client.ErrInputTooLarge)
}
