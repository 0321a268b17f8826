package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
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
		if r.URL.Path != job.Path {
			w.daemons[3].ServeHTTP(out, r)
			return
		}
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

// taking has every auditor take records, and returns what they take.
func (w *world) taking() *intake {
	in := new(intake)
	for _, s := range w.auditors {
		s.serve(in.before(w.Handler()))
	}
	return in
}

func TestNoJobRunsWhoseRecordWouldBeDueUnderACharterThatIsNotFixed(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	order, epoch := client.Job{Module: job.WordCount, Input: content.ID(w.small)}, w.Genesis.Schedule.EpochLength()
	var dues []mesh.Epoch
	var mu sync.Mutex
	for _, s := range w.auditors {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				w.Handler().ServeHTTP(out, r)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			dues = append(dues, must(job.DecodeRecord(must(io.ReadAll(r.Body)))).Due)
			out.WriteHeader(http.StatusTooManyRequests)
		}))
	}
	c := w.open(client.Options{})
	wantError(t, second(c.Run(t.Context(), w.Archive, order)), client.ErrFull)
	if last := slices.Max(dues); last != 3 || !c.JobsResume().Equal(w.Genesis.Schedule.Cutoff(2)) {
		t.Errorf("after verdict 1, full auditors were offered a record for epoch %d, and jobs resume at %v", last, c.JobsResume())
	}

	w.taking()
	w.skew.Store(int64(2 * epoch)) // verdicts 2 and 3 are late
	for _, c := range []*client.Client{c, w.open(client.Options{})} {
		if run, err := c.Run(t.Context(), w.Archive, order); run != nil || !errors.Is(err, client.ErrFull) {
			t.Errorf("with no fixed charter left, the job gave %+v, %v", run, err)
		}
	}
}

func TestARecordThatTwoVerdictsLackGoesToOtherAuditorsAndIsPaidOnce(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.taking()
	c := w.open(client.Options{})
	run := func() client.JobRecord {
		return must(c.Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})).Record
	}
	carried, lost := run(), run()
	in, uncounted, paid := w.taking(), []client.JobRecord{carried, lost}, uint32(0)
	closeWith := func(records ...job.Record) {
		w.Close(publishtest.Epoch{Edit: func(h *batch.Header, body *batch.Body) {
			if h.Slot == 3 && int(h.Author) < len(records) {
				body.Jobs = batch.NewJobList(records[h.Author])
			}
		}})
		for _, row := range must(w.Last.ProviderRows()) {
			paid += row.Jobs
		}
		uncounted = must(must(c.Latest(t.Context())).Remind(t.Context(), w.Archive, job.WordCount, uncounted))
	}
	if closeWith(carried); len(in.records) > 0 {
		t.Fatal("a record was handed over again after one verdict")
	}
	if closeWith(); len(in.records) != 3 || in.records[0].ID() != lost.ID() || in.records[0].Due != 4 || len(uncounted) != 1 {
		t.Fatalf("after two verdicts, auditors have taken %+v", in.records)
	}
	closeWith(in.records[0], lost) // the first auditors are back too
	if closeWith(lost); paid != 2 || len(uncounted) > 0 || len(in.records) != 3 {
		t.Errorf("two jobs were paid %d times, %d are followed, and auditors have taken %d records", paid, len(uncounted), len(in.records))
	}
}
