package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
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
