package fetch

import (
	"context"
	"errors"
	"maps"
	"sync"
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

// wherever makes a challenge of a provider that may be moving.
//
// An address that is not open yet can fail in any way, so the former one is read too.
// But both may lead to one server, and a request that it drops must not get a second
// chance. So once the new address passes, its next failure is final, unless it takes no
// connection or lacks the item, which may not have been copied yet.
func (f *Fetcher) wherever(ctx context.Context, from Source, ask func(context.Context, Source) ([]byte, error)) ([]byte, error) {
	if from.Else == nil {
		return ask(ctx, from)
	}
	var former struct {
		data []byte
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	needed, ended := make(chan struct{}), make(chan struct{})
	defer func() { cancel(); <-ended }()
	go func() {
		defer close(ended)
		select {
		case <-ctx.Done():
			former.err = local(context.Cause(ctx))
			return
		case <-needed:
		case <-time.After(f.config.Timeout / headStarts): // silence must leave it most of its time
		}
		former.data, former.err = f.wherever(ctx, *from.Else, ask)
	}()
	arrived := f.arrivals.has(from.URL)
	data, err := ask(ctx, from)
	if OutcomeOf(err) != mesh.NotAsked {
		f.arrivals.note(from.URL, err == nil, f.config.Recall)
	}
	if err == nil || arrived && !unreached(err) && !errors.Is(err, ErrMissing) {
		return data, err
	}
	close(needed)
	if <-ended; former.err == nil || doubt(former.err) > doubt(err) {
		return former.data, former.err
	}
	return nil, err
}

// doubt ranks the failures at a provider's addresses by how much they leave open.
// A copy is bad only if no address that took a connection might have it.
func doubt(err error) int {
	switch outcome := OutcomeOf(err); {
	case outcome == mesh.NotAsked:
		return 3
	case unreached(err):
		return 0
	case outcome == mesh.BadData:
		return 1
	}
	return 2
}
