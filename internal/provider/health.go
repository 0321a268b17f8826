package provider

import (
	"context"
	"os"
	"path/filepath"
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
	// usedNote, in Config.Notes, says that the store has held items.
	usedNote = "used"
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
		return nil, s.checkEmpty(ctx)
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

// checkEmpty returns an error if the store has never held an item, and yet is
// not a new one. That is what an unmounted disk looks like.
func (s *Server) checkEmpty(ctx context.Context) error {
	used, err := s.config.Store.used(ctx)
	switch {
	case err != nil:
		return err
	case used:
		s.noteUsed()
		return nil
	case s.wasUsed.Load():
		return unavailable("the store is empty, and held items before: %s", acceptHint)
	case s.config.Authority == nil:
		return unavailable("the store is empty, and takes no uploads: mount its disk, or fill it with `auditmesh provider hash`")
	}
	return s.config.Authority.expectsNothing()
}

// noteUsed remembers, on another disk than the store's, that it has held items.
func (s *Server) noteUsed() {
	if s.wasUsed.Swap(true) || s.config.Notes == "" {
		return
	}
	if err := durable.Ensure(filepath.Join(s.config.Notes, usedNote), nil); err != nil {
		s.config.Log.Warn("cannot note that the store is in use, so only the mesh can tell if its disk goes missing", "error", err)
	}
}

func (s *Server) recallUsed() {
	if s.config.Notes != "" {
		_, err := os.Stat(filepath.Join(s.config.Notes, usedNote))
		s.wasUsed.Store(err == nil)
	}
}

// watch logs each change in the daemon's health and does its chores, until ctx ends.
func (s *Server) watch(ctx context.Context) {
	every := folderHealthEvery
	if _, remote := s.config.Store.(*Bucket); remote {
		every = bucketHealthEvery
	}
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
		ready = err == nil
		s.metrics.ready.Set(oneIf(ready))
		s.saveNotes()
	}
}
