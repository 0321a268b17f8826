package service

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// keepSweeping empties the spool of the encrypted items that are safely stored.
func (s *Service) keepSweeping(ctx context.Context) {
	for done := uint64(0); wait.For(ctx, s.within(0.125, lookEvery)); {
		if epoch := s.Epoch(); epoch != done {
			done = epoch
			a, err := s.Open()
			if err == nil {
				how := s.How
				how.Verdict = func() *health.Health { return s.Verdicts.LatestOrLate(a) }
				err = place.SweepSpool(ctx, a, how)
			}
			if err != nil && ctx.Err() == nil {
				s.Log.Warn("stored items stay in the folder of encrypted files", "error", err)
			}
		}
	}
}
