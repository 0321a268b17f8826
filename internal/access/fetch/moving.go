package fetch

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// arrivals has the new addresses of moving providers at which the last challenge passed.
type arrivals struct {
	mu    sync.Mutex
	until map[string]time.Time // by URL
}

func (a *arrivals) has(url string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Now().Before(a.until[url])
}

// note takes the end of a challenge at a new address.
func (a *arrivals) note(url string, passed bool, recall time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if !passed {
		delete(a.until, url)
		return
	}
	if a.until == nil {
		a.until = map[string]time.Time{}
	} else if _, known := a.until[url]; !known {
		maps.DeleteFunc(a.until, func(_ string, until time.Time) bool { return now.After(until) })
	}
	a.until[url] = now.Add(recall)
}

// connectedKey is the context's key to an *atomic.Bool that says whether a read has a connection.
type connectedKey struct{}

func noteConnected(ctx context.Context) {
	if connected, ok := ctx.Value(connectedKey{}).(*atomic.Bool); ok {
		connected.Store(true)
	}
}

// wherever makes a challenge of a provider that may be moving.
//
// An address that is not open yet can fail in any way, so the former one is read too.
// But both may lead to one server, and a request that it drops must not get a second
// chance. So once the new address passes, its next failure is final, unless it takes no
// connection or lacks the item, which may not have been copied yet. Nor is a slow answer
// there asked for twice, which would double the load of a provider that is busy.
func (f *Fetcher) wherever(ctx context.Context, from Source, ask func(context.Context, Source) ([]byte, error)) ([]byte, error) {
	if from.Else == nil {
		return ask(ctx, from)
	}
	var former struct {
		data []byte
		err  error
	}
	var connected atomic.Bool
	arrived := f.arrivals.has(from.URL)
	ctx, cancel := context.WithCancel(ctx)
	needed, ended := make(chan struct{}), make(chan struct{})
	defer func() { cancel(); <-ended }()
	go func() {
		defer close(ended)
		late := time.After(f.config.Timeout / headStarts) // silence must leave it most of its time
		for wait := true; wait; {
			select {
			case <-ctx.Done():
				former.err = local(context.Cause(ctx))
				return
			case <-needed:
				wait = false
			case <-late:
				wait = arrived && connected.Load()
			}
		}
		former.data, former.err = f.wherever(ctx, *from.Else, ask)
	}()
	data, err := ask(context.WithValue(ctx, connectedKey{}, &connected), from)
	if OutcomeOf(err) != mesh.NotAsked {
		f.arrivals.note(from.URL, err == nil, f.config.Recall)
	}
	if err == nil || arrived && !unreached(err) && !errors.Is(err, ErrMissing) && !errors.Is(err, errDenied) {
		return data, err
	}
	close(needed)
	if <-ended; former.err == nil || doubt(former.err) > doubt(err) {
		return former.data, former.err
	}
	return nil, err
}

// doubt ranks the failures at a provider's addresses by how much they leave open.
// A copy is bad only if no address might have it: while it is being moved, only one may.
func doubt(err error) int {
	switch outcome := OutcomeOf(err); {
	case outcome == mesh.NotAsked:
		return 5
	case errors.As(err, new(*Paused)):
		return 4
	case outcome == mesh.BadData && !Hearsay(err):
		return 0
	case outcome == mesh.BadData, Declined(err):
		return 1
	case unreached(err):
		return 2
	}
	return 3
}
