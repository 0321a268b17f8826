package provider

import (
	"context"
	"errors"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// How often the daemon looks at its store unasked. Requests to a bucket cost money.
	folderHealthEvery = 5 * time.Second
	bucketHealthEvery = time.Minute
	// healthLimit is how long a store may take over that: a challenge's time to answer.
	healthLimit = 5 * time.Second
)

// health returns why the daemon is not ready, if it is not. It returns in time
// even if the store hangs.
func (s *Server) health(ctx context.Context) error {
	result := s.checking.DoChan("health", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), healthLimit)
		defer cancel()
		if err := s.config.Store.health(ctx); err != nil {
			return nil, err
		}
		if free, err := durable.FreeBytes(s.config.Store.scratch()); err == nil {
			s.metrics.free.Set(float64(free))
		}
		if err := s.identify(ctx); !errors.Is(err, errNewStore) {
			return nil, err
		}
		return nil, nil // it is ready for its first upload
	})
	select {
	case r := <-result:
		return r.Err
	case <-time.After(healthLimit):
		return unavailable("the store has not answered for %v", healthLimit)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// watch logs each change in the daemon's health and does its chores, until ctx ends.
func (s *Server) watch(ctx context.Context) {
	every := folderHealthEvery
	if _, remote := s.config.Store.(*Bucket); remote {
		every = bucketHealthEvery
	}
	s.own.awaitedSince.Store(new(time.Now()))
	for ready, more := true, true; more; more = wait.For(ctx, every) {
		err := s.health(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && ready:
			s.config.Log.Warn("not ready", "error", err)
		case err == nil && !ready:
			s.config.Log.Info("ready")
		}
		if ready = err == nil; ready {
			s.own.awaitedSince.Store(nil)
		}
		s.metrics.ready.Set(oneIf(ready))
		s.saveNotes()
	}
}
