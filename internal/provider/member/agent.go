package member

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// lookEvery is how often the daemon looks for requests that a command has added.
	lookEvery = time.Second
	// The pause between tries doubles from lookEvery up to longestPause, or an epoch if that is shorter.
	longestPause = 5 * time.Minute
)

// An Agent repeats a daemon's requests, and asks for each new address that the daemon finds itself at.
type Agent struct {
	Sender
	Log *slog.Logger
	// Watch is called with the state after every look.
	Watch func(State)

	found atomic.Pointer[string]
}

// FoundAt gives the daemon's present address. It may be called from any goroutine.
func (a *Agent) FoundAt(url string) { a.found.Store(&url) }

// PublicIP asks the reception for this machine's address. If its network has changed, the archive is told.
func (a *Agent) PublicIP(ctx context.Context) (netip.Addr, error) {
	info, err := a.Info(ctx)
	if err == nil {
		_, _ = a.Update(func(s *State) { s.seenIn(mesh.Network(info.Seen)) }) // Run reports a folder that fails
	}
	return info.Seen, err
}

// Run works until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	complain := rate.Sometimes{Interval: time.Hour}
	pause, tried := lookEvery, time.Time{}
	for ok := true; ok; ok = wait.For(ctx, lookEvery) {
		state, err := a.Update(func(s *State) {
			if url := a.found.Load(); url != nil {
				s.foundAt(*url, time.Now())
			}
		})
		if slices.ContainsFunc(state.Requests, func(r Request) bool { return state.ready(r) && r.Number == 0 }) {
			pause = lookEvery
		}
		if err == nil && slices.ContainsFunc(state.Requests, state.ready) && time.Since(tried) >= pause {
			state, err = a.try(ctx, state)
			pause, tried = min(2*pause, longestPause, a.Genesis.Schedule.EpochLength()), time.Now()
		}
		if err != nil {
			complain.Do(func() { a.Log.Warn("cannot keep the record of requests to the archive", "error", err) })
		} else {
			a.Watch(state)
		}
	}
}

// try sends the requests, and logs what has changed.
func (a *Agent) try(ctx context.Context, before State) (State, error) {
	if err := a.SendAll(ctx); err != nil {
		return before, err
	}
	after, err := a.State()
	for _, r := range after.Requests {
		if was := before.Last(r.Topic); was != nil && (was.Outcome != r.Outcome || was.Reason != r.Reason) {
			a.Log.Info("request to the archive", "asks", r.Change.String(), "outcome", r.Outcome, "reason", r.Reason)
		}
	}
	return after, err
}
