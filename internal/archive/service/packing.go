package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A chore is work on stripes that the service does to its end, once after each verdict. One that fails is tried again after retryEvery.
type chore struct {
	name string
	// due reports whether there may be work. It asks nobody.
	due func(*archive.Archive) (bool, error)
	do  func(context.Context, *archive.Archive, *packer.Packer, transfer.Copying, *place.Copied) error
}

// packing stores the files that were imported and not placed, and whose folders have a code.
func (s *Service) packing() chore {
	return chore{"packing", func(a *archive.Archive) (bool, error) {
		if place.IsPlacing(a) {
			return false, nil
		}
		s.mu.Lock()
		unplaced := s.census.Unplaced > 0
		s.mu.Unlock()
		return packer.HasWork(a, unplaced, s.unreadable.Load())
	}, func(ctx context.Context, a *archive.Archive, p *packer.Packer, _ transfer.Copying, _ *place.Copied) error {
		s.mu.Lock()
		short := health.Distinct(s.census.Open(health.Short, health.LastCopy))
		s.mu.Unlock()
		_, err := p.Pack(ctx, func(visit func(catalog.Item) error) error { return place.EachOf(a.Version, short, visit) })
		return err
	}}
}

// repacking releases converted copies, repacks stripes and retires the old ones. A long conversion gives way at each verdict, so that no takedown waits for it.
func (s *Service) repacking() chore {
	var warned time.Time
	return chore{"repacking", func(a *archive.Archive) (bool, error) { return health.CodingOf(a.Version) != nil, nil },
		func(ctx context.Context, a *archive.Archive, p *packer.Packer, how transfer.Copying, got *place.Copied) error {
			began := s.Epoch()
			did, err := repack.Tidy(ctx, a, p, how, func() bool { return s.Epoch() != began })
			if did.AddTo(got); did.NeedOperator > 0 && time.Since(warned) > 24*time.Hour {
				warned = time.Now()
				s.Log.Warn("this key may not repack stripes; run 'auditmesh repair' with the archive's main key now and then", "stripes", did.NeedOperator)
			}
			return err
		}}
}

func (s *Service) keepDoing(ctx context.Context, c chore) {
	var due time.Time // since when the chore has been left to another folder
	var retryAt time.Time
	for done := uint64(s.schedule.First - 1); wait.For(ctx, s.within(0.125, lookEvery)); {
		epoch := s.Epoch()
		if epoch == done && (retryAt.IsZero() || time.Now().Before(retryAt)) {
			continue
		}
		if due.IsZero() {
			due = time.Now()
		}
		if s.standby.defers(due) {
			continue
		}
		done, due, retryAt = epoch, time.Time{}, time.Time{}
		err := s.doChore(ctx, c)
		if ctx.Err() != nil || errors.Is(err, errOvertaken) {
			retryAt = time.Now()
			continue
		}
		if s.metrics.setTrouble(c.name, err); err != nil {
			s.Log.Error("repair is incomplete", "work", c.name, "error", err)
			retryAt = time.Now().Add(retryEvery)
		}
	}
}

func (s *Service) doChore(ctx context.Context, c chore) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	if due, err := c.due(a); !due || err != nil {
		return err
	}
	return s.finish(ctx, a, s.workOn(ctx, a, c))
}

func (s *Service) workOn(ctx context.Context, a *archive.Archive, c chore) error {
	if err := s.checkCurrent(ctx, a); err != nil {
		return err
	}
	if err := a.Ready(); err != nil {
		return err
	}
	how := s.How
	how.Verdict = func() *health.Health { return s.Verdicts.LatestOrLate(a) }
	how.Listed = func() { _ = s.submit(ctx, a) } // one that fails goes with the last
	how.Dropping = func(shards []mesh.ItemID) {
		for _, id := range shards {
			s.needless.Store(id, true)
		}
	}
	p, err := packer.New(a, how)
	if err != nil {
		return err
	}
	p.Budget = s.budgetOfVerdict()
	var got place.Copied
	err = c.do(ctx, a, p, how, &got)
	p.Report().AddTo(&got)
	if did := got.Stripes; did.Count+did.Retired > 0 || got.Released+got.Deferred > 0 {
		s.Log.Info("packed", "epoch", s.Epoch(), "stripes", did.Count, "items", did.Items, "uploaded", did.Uploaded, "released", got.Released, "retired", did.Retired, "left_for_later", got.Deferred)
	}
	if errors.Is(err, deliver.ErrStale) || ctx.Err() != nil {
		return err
	}
	if got.Failed.Join(got.Unfreed); got.Failed.Count > 0 {
		err = errors.Join(err, fmt.Errorf("%d items or stripes are not as they should be, such as %s: %s", got.Failed.Count, got.Failed.First[0].What, got.Failed.First[0].Why))
	}
	if a.Signed {
		err = errors.Join(err, s.submit(ctx, a))
	}
	return err
}
