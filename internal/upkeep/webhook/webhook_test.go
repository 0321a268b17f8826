package webhook

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

func TestEachChangeIsDeliveredOnceAcrossRestartsAndRefusals(t *testing.T) {
	var status atomic.Int32
	events := make(chan Event, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var e Event
		if json.NewDecoder(r.Body).Decode(&e) != nil {
			return // as after a redirect that was followed
		}
		if status.Load() == http.StatusNoContent {
			events <- e
		}
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(int(status.Load()))
	}))
	defer server.Close()
	notes, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	hook, heard := New(server.URL, notes), OK
	for step := range 300 {
		if random.IntN(4) == 0 {
			hook = New(server.URL, notes)
		}
		status.Store([]int32{204, 204, 204, 302, 500}[random.IntN(5)])
		news, want := News{Row: &verdict.ProviderRow{Standing: verdict.Passing}}, OK
		switch random.IntN(3) {
		case 0:
			news.Bulletin = new(bulletin.Unlisted)
		case 1:
			news.Bulletin, want = new(bulletin.Down), Suspended
		default:
			if heard == Suspended {
				want = Suspended
			}
		}
		if random.IntN(4) == 0 {
			news.Row.Standing, want = verdict.FailedRate, Failed
		}
		err := hook.Tell(t.Context(), news)
		for len(events) > 0 {
			e := <-events
			if e.Was != heard || e.State == heard {
				t.Fatalf("step %d: after %s came %+v", step, heard, e)
			}
			heard = e.State
		}
		if (err == nil) != (heard == want) || err != nil && status.Load() == http.StatusNoContent {
			t.Fatalf("step %d: it is %s, the operator has heard %s, and the error is %v", step, want, heard, err)
		}
	}
}

func TestErrorsDoNotShowTheURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	failed := News{Row: &verdict.ProviderRow{Standing: verdict.FailedRate}}
	for _, err := range []error{New(server.URL+"/secret", "").Tell(t.Context(), failed), CheckURL("secret")} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAFailureThatEndsWhileTheHookIsDownIsStillTold(t *testing.T) {
	var up atomic.Bool
	states := make(chan State, 9)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var e Event
		if json.NewDecoder(r.Body).Decode(&e) != nil || !up.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		states <- e.State
	}))
	defer server.Close()
	hook := New(server.URL, "")
	for i, standing := range []verdict.Standing{verdict.FailedRate, verdict.Passing, verdict.Passing, verdict.Passing} {
		up.Store(i >= 2)
		_ = hook.Tell(t.Context(), News{Row: &verdict.ProviderRow{Standing: standing}}) // the first fails
	}
	if len(states) != 2 || <-states != Failed || <-states != OK {
		t.Error("the operator did not hear of the failure and then of its end")
	}
}
