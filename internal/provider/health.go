package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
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

// probePath is what the daemon writes to see whether its store takes uploads.
const probePath = storage.ScratchDir + "/probe"

// healthCheck is the key under which callers share one check.
const healthCheck = "health"

// readiness is what health checks carry from one to the next.
type readiness struct {
	doubtsWrites atomic.Bool // an upload has failed, and no probe has been written since
	unread       error       // from the last check of the ranges that could not be served
	rereadAt     time.Time
}

// health returns why the daemon is not ready, if it is not. It returns in time
// even if the store hangs.
func (s *Server) health(ctx context.Context) error {
	result := s.checking.DoChan(healthCheck, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), healthLimit)
		defer cancel()
		if err := s.config.Store.Health(ctx); err != nil {
			return nil, err
		}
		if free, err := durable.FreeBytes(s.config.Store.Scratch()); err == nil {
			s.metrics.free.Set(float64(free))
		}
		if err := s.identify(ctx); err != nil && !errors.Is(err, storage.ErrNewStore) { // a new one is ready for its first upload
			return nil, err
		}
		_ = s.noteUsers() // a store may be read-only; one that fails this takes no copies
		return nil, cmp.Or(s.config.Authority.health(), s.checkWrites(ctx), s.checkReads(ctx))
	})
	select {
	case r := <-result:
		return r.Err
	case <-time.After(healthLimit):
		return fault.Unavailable("the store has not answered for %v", healthLimit)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitHealthCheck waits for a check that has outlived its caller, unless the store hangs.
func (s *Server) awaitHealthCheck() {
	select {
	case <-s.checking.DoChan(healthCheck, func() (any, error) { return nil, nil }):
	case <-time.After(healthLimit):
	}
}

// checkWrites returns an error if the daemon should take uploads, and its store cannot.
func (s *Server) checkWrites(ctx context.Context) (err error) {
	if s.config.Authority == nil {
		return nil
	}
	if folder, ok := s.config.Store.(*folderstore.Folder); ok {
		err = folder.CheckAccess(ctx)
	}
	if err == nil && s.readiness.doubtsWrites.Swap(false) {
		if _, err = storage.OrGiveUp(ctx, func() (any, error) { return nil, s.writeProbe(ctx) }); err != nil {
			s.readiness.doubtsWrites.Store(true)
		}
	}
	if err != nil {
		return fmt.Errorf("the store takes no uploads: %w", err)
	}
	return nil
}

func (s *Server) writeProbe(ctx context.Context) error {
	probe, err := storage.NewScratch(s.config.Store)
	if err != nil {
		return err
	}
	defer probe.Discard()
	size, err := probe.WriteString("The daemon wrote this to test the store.\n")
	if err != nil {
		return err
	}
	return s.config.Store.Install(ctx, probePath, probe.File, uint64(size))
}

// checkReads returns an error while some range that a read failed on still cannot be served.
// A disk takes seconds over a bad sector, so a slow failure is not tried again at once.
func (s *Server) checkReads(ctx context.Context) error {
	r, ranges := &s.readiness, s.suspects.unreadableRanges()
	if len(ranges) > 0 && time.Now().Before(r.rereadAt) {
		return r.unread
	}
	for id, failed := range ranges {
		began := time.Now()
		r.unread = s.retryUnreadable(context.WithoutCancel(ctx), id, failed)
		if r.unread == nil {
			continue
		}
		if took := time.Since(began); took > time.Second {
			r.rereadAt = time.Now().Add(scanRest * took)
		}
		return r.unread
	}
	return nil
}

// watch logs each change in the daemon's health and does its chores, until ctx ends.
func (s *Server) watch(ctx context.Context) {
	every := folderHealthEvery
	if _, remote := s.config.Store.(*bucketstore.Bucket); remote {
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
