package remote_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

type answering func(*http.Request) (*http.Response, error)

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) { return a(r) }

// A client that draws six of 30 gets only the nine other liars once in 7,000 times, so three of 20 are late once in 300 million runs.
func TestLiarsWithAllTheBestRanksDoNotDelayAWait(t *testing.T) {
	h, late := steadyHistory(31, 2), 0
	published := h.genesis.Schedule.Cutoff(2).Add(time.Second / 2)
	for range 20 {
		bubble.Test(t, func(t *testing.T) {
			var liars []remote.Server
			p := remote.New(h.genesis, remote.Options{RosterHTTP: &http.Client{Transport: answering(func(r *http.Request) (*http.Response, error) {
				delay := time.Until(published)
				if slices.ContainsFunc(liars, func(s remote.Server) bool { return s.URL == fmt.Sprint(r.URL.Scheme, "://", r.URL.Host) }) {
					delay = time.Hour
				}
				if !wait.For(r.Context(), delay) {
					return nil, r.Context().Err()
				}
				w := httptest.NewRecorder()
				_, _ = w.Write(h.heads[2].Encode())
				return w.Result(), nil
			})}})
			liars = p.Servers()[:10]
			time.Sleep(time.Until(published) - 15*time.Second)
			if _, err := p.Next(t.Context(), &h.heads[1].Header, nil); err != nil || time.Since(published) > 0 {
				late++
			}
		})
	}
	if late > 2 {
		t.Errorf("%d of 20 clients were late", late)
	}
}

func TestFullAuditorsThatEndSpareWaitsAreNotAskedAgain(t *testing.T) {
	h := steadyHistory(31, 1)
	bubble.Test(t, func(t *testing.T) {
		var requests atomic.Int32
		p := remote.New(h.genesis, remote.Options{RosterHTTP: &http.Client{Transport: answering(func(r *http.Request) (*http.Response, error) {
			if requests.Add(1) == 1 {
				<-r.Context().Done()
			}
			return nil, errors.New("closed to make room")
		})}})
		cutoff := h.genesis.Schedule.Cutoff(2)
		time.Sleep(time.Until(cutoff) - 15*time.Second)
		ctx, cancel := context.WithDeadline(t.Context(), cutoff.Add(time.Second))
		defer cancel()
		if _, err := p.Next(ctx, &h.heads[1].Header, nil); err == nil || requests.Load() != 7 {
			t.Errorf("%d requests, and then %v", requests.Load(), err)
		}
	})
}
