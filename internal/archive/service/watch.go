package service

import (
	"context"
	"errors"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// lookEvery is how often the watcher asks for a newer verdict and bulletin.
const lookEvery = 10 * time.Second

// A watcher is the state of the loop that keeps the census.
type watcher struct {
	*Service
	// These are from its last look.
	catalog mesh.CatalogRef
	epoch   mesh.Epoch
	policy  health.Policy
	lookout lookout
}

// watch keeps the census until ctx ends, and wakes the lanes after each look.
func (s *Service) watch(ctx context.Context, lanes []*lane) {
	w := &watcher{Service: s}
	var complained time.Time
	for ok := true; ok; ok = wait.For(ctx, s.within(0.125, lookEvery)) {
		err := w.look(ctx)
		if s.metrics.setTrouble("watch", err); err != nil && ctx.Err() == nil && time.Since(complained) >= s.within(1, retryEvery) {
			complained = time.Now()
			s.Log.Error("cannot follow the verdicts", "error", err)
		}
		for _, l := range lanes {
			select {
			case l.wake <- struct{}{}:
			default:
			}
		}
	}
}

func (w *watcher) look(ctx context.Context) error {
	a, err := w.Open()
	if err != nil {
		return err
	}
	if err := w.lookOut(ctx, &w.lookout, a); err != nil {
		return err
	}
	h, err := w.Verdicts.Latest(a)
	if errors.Is(err, deliver.ErrStale) {
		if _, err = w.catchUp(ctx, a); err == nil {
			h, err = w.Verdicts.Latest(a)
		}
	}
	if err != nil || h == nil {
		return err
	}
	if err := a.HoldNewest(); err != nil {
		return err
	}
	changed := a.Version.Ref() != w.catalog || h.Epoch != w.epoch
	if changed {
		asked := w.Asked
		if !w.How.DryRun { // the number was stored at the start, and may have been lowered since
			asked.Copies = 0
		}
		if w.policy, err = place.PolicyToJudge(a, asked); err != nil {
			return err
		}
	}
	judge := place.WithOwnKnowledge(a, h).Judge(w.policy)
	if w.inspector != nil {
		w.inspector.Show(a.Version, judge.Health)
		w.metrics.inspections.set(w.inspector.Summary())
	}
	if err := w.count(a, judge, changed); err != nil || !changed {
		return err
	}
	if h.Epoch != w.epoch && !w.How.DryRun {
		observeHabits(a, h, w.schedule.Cutoff(h.Epoch))
	}
	w.catalog, w.epoch = a.Version.Ref(), h.Epoch
	return w.showProviders(ctx, a, judge)
}

// count updates the census. With note it also saves what the next place needs of that.
func (s *Service) count(a *archive.Archive, judge *health.Judge, note bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.census.Update(a.Store, a.Version, judge); err != nil {
		return err
	}
	s.metrics.setCensus(&s.census)
	if note && !s.How.DryRun {
		place.NoteChecked(a, a.Version, judge, s.census.Open(health.Short, health.LastCopy), s.census.WholeHolders)
	}
	return nil
}

func (s *Service) showProviders(ctx context.Context, a *archive.Archive, judge *health.Judge) error {
	failing, err := judge.Health.Failing(a.Version)
	if err != nil {
		return err
	}
	s.metrics.setFailing(failing)
	outlook, err := place.LookAhead(ctx, a, judge)
	if err != nil {
		return err
	}
	moving := 0
	err = outlook.EachMoving(func(mesh.ProviderID, mesh.ItemID) { moving++ })
	s.metrics.toMove.Set(float64(moving))
	return err
}
