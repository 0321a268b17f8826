package service

import (
	"context"
	"errors"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/reread"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// keepRereading reads the copies that nobody scrubs, until ctx ends. A service on standby reads them too, since its own notes say what is overdue.
func (s *Service) keepRereading(ctx context.Context) {
	a, err := s.Open()
	if err == nil && s.RereadEvery == 0 {
		err = reread.Forget(a)
	} else if err == nil {
		r := &reread.Rereader{Cycle: s.RereadEvery, Fetcher: s.How.Fetcher, ReportDamage: s.How.ReportDamage, Log: s.Log}
		for wait.For(ctx, min(max(s.RereadEvery/reread.Parts/4, 100*time.Millisecond), s.within(1, retryEvery))) {
			if err := s.reread(ctx, r); err != nil && ctx.Err() == nil {
				s.Log.Error("cannot read the copies that nobody scrubs", "error", err)
			}
		}
		err = r.Wait(a)
	}
	if err != nil {
		s.Log.Error("cannot keep the notes on whole reads", "error", err)
	}
}

func (s *Service) reread(ctx context.Context, r *reread.Rereader) error {
	s.mu.Lock()
	judge := s.census.Judge
	s.mu.Unlock()
	if judge == nil {
		return nil
	}
	a, err := s.Open()
	if err != nil {
		return err
	}
	s.metrics.inspections.overdue.Set(float64(len(judge.Health.Overdue)))
	return errors.Join(a.HoldNewest(), r.Step(ctx, a, place.WithOwnKnowledge(a, judge.Health), time.Now()))
}
