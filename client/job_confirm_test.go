package client_test

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

// refusing makes a provider answer so many jobs with a status.
func (w *world) refusing(p client.ProviderID, jobs int32, status int, text string) {
	var asked atomic.Int32
	w.providers[p].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == job.Path && asked.Add(1) <= jobs {
			http.Error(out, text, status)
			return
		}
		w.daemons[p].ServeHTTP(out, r)
	}))
}

func TestHowAConfirmedJobEnds(t *testing.T) {
	const always = 1000
	blames := func(w *world, p client.ProviderID) {
		w.refusing(p, always, http.StatusUnprocessableEntity, "out of time")
	}
	for name, tc := range map[string]struct {
		trouble func(*world)
		runs    int
		want    error
	}{
		"all agree":                 {func(*world) {}, 4, nil},
		"one is busy for a while":   {func(w *world) { w.refusing(1, 2, http.StatusServiceUnavailable, "busy") }, 4, nil},
		"one refuses":               {func(w *world) { w.refusing(1, always, http.StatusForbidden, "no") }, 3, client.ErrTooFew},
		"one is busy for good":      {func(w *world) { w.refusing(1, always, http.StatusServiceUnavailable, "busy") }, 3, client.ErrTooFew},
		"one blames the module":     {func(w *world) { blames(w, 1) }, 3, client.ErrDisagreement},
		"they all blame the module": {func(w *world) { blames(w, 0); blames(w, 1); blames(w, 2); blames(w, 3) }, 0, client.ErrUnrunnable},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pass(1)
			in := w.taking()
			if name == "one is busy for good" {
				client.CallJobsLateAfter(t, 300*time.Millisecond)
			}
			tc.trouble(w)
			found, err := w.open(client.Options{}).Confirm(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)}, 4)
			if found == nil {
				found = new(client.Confirmation)
			}
			runs := len(found.Runs)
			if !errors.Is(err, tc.want) || runs != tc.runs && name != "one is busy for good" || err == nil && string(found.Runs[0].Result.Output) != "2 3 14\n" {
				t.Fatalf("got %+v, %v", found, err)
			}
			in.mu.Lock()
			defer in.mu.Unlock()
			for _, run := range found.Runs {
				if !slices.ContainsFunc(in.records, func(rec job.Record) bool { return rec.ID() == run.Record.ID() }) {
					t.Errorf("no auditor has the record of provider %d", run.Record.Provider)
				}
			}
		})
	}
}
