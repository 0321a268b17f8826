package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestAJobsTimeInTheQueueIsAllowedForUntilItsOutputBegins(t *testing.T) {
	const queued, patience = 2 * time.Minute, 3 * time.Minute
	for output, want := range map[bool]time.Duration{false: queued + patience, true: patience} {
		bubble.Test(t, func(t *testing.T) {
			start, expired := time.Now(), make(chan struct{})
			timed := newTimedOutput(io.Discard, queued, patience, func() { close(expired) })
			if output {
				_, _ = timed.Write([]byte{1})
			}
			if <-expired; time.Since(start) != want {
				t.Errorf("it gave up after %v, want %v", time.Since(start), want)
			}
		})
	}
}

func TestAJobWhoseReplyARelayDripsIsTriedAgainOnTheNextWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		genesis, secret := meshtest.New(4).Genesis, meshtest.Key("attic")
		c, err := New(genesis, Options{StateDir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		address := relayed.Address{Key: secret.Public().Sign, Relays: []string{"203.0.113.1:1", "203.0.113.2:1"}}
		c.guarded = fetch.New(fetch.Config{Dial: bubble.Serve(t, reach.Handler(secret, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost || r.Host != address.Relays[0] {
				w.WriteHeader(http.StatusUnprocessableEntity)
				return
			}
			for http.NewResponseController(w).Flush() == nil && wait.For(r.Context(), time.Hour) {
				_, _ = w.Write([]byte{0})
			}
		})).ServeHTTP)}).HTTPClient()
		for _, want := range []error{job.ErrTryAgain, ErrUnrunnable} {
			race := c.newRace(&preparedJob{key: secret, item: new(Item), params: genesis.Charter.Params})
			try := race.start(t.Context(), &Provider{URL: address.String(), Key: address.Key})
			if <-try.done; !errors.Is(try.err, want) {
				t.Errorf("got %v, want %v", try.err, want)
			}
		}
	})
}
