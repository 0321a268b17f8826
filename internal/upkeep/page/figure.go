package page

import (
	"context"
	"sync"
	"time"
)

const (
	// fetchLimit is how long fetching one figure may take.
	fetchLimit = time.Minute
	// shownFor is how long a result is still shown while its successor is being fetched.
	shownFor = 3 * time.Minute
)

// result is how a fetch ended. The zero value means that none has lately.
type result[T any] struct {
	Known bool
	Value T
	Err   error
}

// A figure is something that the page shows, and that may be slow to get.
// One fetch runs at a time, and outlasts the visit that began it.
type figure[T any] struct {
	ctx            context.Context
	life, shownFor time.Duration
	fetch          func(context.Context) (T, error)

	mu        sync.Mutex
	result    result[T]
	fetchedAt time.Time
	fetching  bool
	fetched   chan struct{}
}

func newFigure[T any](ctx context.Context, life time.Duration, fetch func(context.Context) (T, error)) *figure[T] {
	return &figure[T]{ctx: ctx, life: life, shownFor: shownFor, fetch: fetch}
}

// refresh begins a fetch if the result is older than its life. The channel is closed once it is fresh.
func (f *figure[T]) refresh() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.fetching && time.Since(f.fetchedAt) >= f.life {
		f.fetching, f.fetched = true, make(chan struct{})
		go f.run()
	}
	return f.fetched
}

func (f *figure[T]) run() {
	ctx, cancel := context.WithTimeout(f.ctx, fetchLimit)
	defer cancel()
	value, err := f.fetch(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.result, f.fetchedAt, f.fetching = result[T]{err == nil, value, err}, time.Now(), false
	close(f.fetched)
}

func (f *figure[T]) last() result[T] {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.fetchedAt) > f.shownFor {
		return result[T]{}
	}
	return f.result
}
