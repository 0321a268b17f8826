package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestAJobOutlastsARelayThatStops(t *testing.T) {
	w := newWorld(t)
	var stopping atomic.Bool
	daemon := reach.Handler(catalogtest.ProviderKey(3), w.daemons[3])
	relay := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && stopping.Swap(false) {
			daemon.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		daemon.ServeHTTP(out, r)
	})
	p := w.Version.Providers()[3]
	p.URL = relayed.Address{Key: p.Key, Relays: []string{newHost(t, relay).Listener.Addr().String(), newHost(t, relay).Listener.Addr().String()}}.String()
	other := w.Version.Providers()[0]
	other.RunsJobs = false
	w.Change(t, catalog.Draft{Providers: []catalog.Provider{other, p}})
	w.pass(1)
	w.taking()
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small)}
	must(c.Run(t.Context(), w.Archive, order))
	stopping.Store(true)
	_, err := c.Run(t.Context(), w.Archive, order)
	if err != nil {
		t.Errorf("the job's error is: %v", err)
	}
}

func TestRemindSaysWhenItGivesARecordUp(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.taking()
	c := w.open(client.Options{})
	rec := must(c.Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})).Record
	w.pass(job.MaxDelay)
	left, err := must(c.Latest(t.Context())).Remind(t.Context(), w.Archive, job.WordCount, []client.JobRecord{rec})
	if len(left) > 0 || !errors.Is(err, client.ErrUncounted) {
		t.Errorf("%d records are left, and the error is %v", len(left), err)
	}
}

func TestOneAuditorsWordIsNotEnoughForARecord(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small)}
	w.auditors[0].serve(new(intake).before(w.Handler()))
	if run, err := c.Run(t.Context(), w.Archive, order); run == nil || !errors.Is(err, client.ErrUnaudited) {
		t.Errorf("with one auditor that takes it, the job gave %+v, %v", run, err)
	}
	for _, s := range w.auditors[:w.Genesis.Charter.Roster.Faulty()+1] {
		s.serve(new(intake).before(w.Handler()))
	}
	must(c.Run(t.Context(), w.Archive, order))
}

func TestOneAuditorsWordIsNotEnoughWhileTheOthersAreFull(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.taking()
	full := http.NewServeMux()
	full.Handle("/", w.Handler())
	full.HandleFunc("POST /v1/jobs", func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusTooManyRequests) })
	for _, s := range w.auditors[1:] {
		s.serve(full)
	}
	_, err := w.open(client.Options{}).Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})
	wantError(t, err, client.ErrFull)
}

func TestAJobSoonLeavesAHolderThatHangsAndTriesItLastNextTime(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.taking()
	client.LeaveSilentHoldersAfter(t, 3*time.Second)
	w.providers[0].serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // so that the server notices when the client leaves
		<-r.Context().Done()
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // without the probes it waits for over five
	defer cancel()
	state := t.TempDir()
	for _, want := range [][]client.ProviderID{{0, 3}, {3}} {
		run, err := w.open(client.Options{StateDir: state}).Run(ctx, w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})
		if err != nil || !slices.Equal(tried(run.Attempts), want) {
			t.Fatalf("got %+v, %v; want tries at %v", run, err, want)
		}
	}
}

func TestAJobStaysWithAHolderThatAnswersWhileItWorks(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.taking()
	client.LeaveSilentHoldersAfter(t, 3*time.Second)
	probes := make(chan struct{}, 100)
	w.providers[0].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == content.HealthPath {
			probes <- struct{}{}
		}
		for n := 0; r.URL.Path == job.Path && n < 8; n++ { // more than fit into the silence
			select {
			case <-probes:
			case <-t.Context().Done():
			}
		}
		w.daemons[0].ServeHTTP(out, r)
	}))
	run, err := w.open(client.Options{}).Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)})
	if err != nil || !slices.Equal(tried(run.Attempts), []client.ProviderID{0}) {
		t.Errorf("got %+v, %v", run, err)
	}
}

// stalling returns a daemon that answers for its health, and holds each job until release is closed.
func (w *world) stalling(p client.ProviderID, release <-chan struct{}) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == job.Path {
			select {
			case <-release:
			case <-w.t.Context().Done():
			}
		}
		w.daemons[p].ServeHTTP(out, r)
	})
}

func TestAJobPassesAHolderThatStallsWhichIsStillPaidIfItFinishes(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	in := w.taking()
	client.CallJobsLateAfter(t, 300*time.Millisecond)
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small)}
	others := order
	others.Avoid = []client.ProviderID{0}
	for range 3 { // so that the client knows what is usual
		must(c.Run(t.Context(), w.Archive, others))
	}
	release := make(chan struct{})
	w.providers[0].serve(w.stalling(0, release))
	// The other holder is busy at first, and the job must come back to it.
	var refusals atomic.Int32
	w.providers[3].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == job.Path && refusals.Add(1) <= 2 {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.daemons[3].ServeHTTP(out, r)
	}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, want := range [][]client.ProviderID{{3, 3, 0, 3}, {3}} {
		run, err := c.Run(ctx, w.Archive, order)
		if err != nil || !slices.Equal(tried(run.Attempts), want) {
			t.Fatalf("got %+v, %v; want tries at %v", run, err, want)
		}
	}
	close(release)
	for recorded := false; !recorded; {
		if !wait.For(ctx, 10*time.Millisecond) {
			t.Fatal("no auditor got the slow holder's record")
		}
		in.mu.Lock()
		recorded = slices.ContainsFunc(in.records, func(rec job.Record) bool { return rec.Provider == 0 })
		in.mu.Unlock()
	}
}
