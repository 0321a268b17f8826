package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// vouchEvery is how often the service looks for auditors that wait for the archive's word.
const vouchEvery = time.Minute

// keepVouching notes each verdict in the folder, and calls vouchIfLate, until ctx ends.
func (s *Service) keepVouching(ctx context.Context) {
	for noted := uint64(0); wait.For(ctx, s.within(0.5, vouchEvery)); {
		if seen := s.Epoch(); seen > noted && s.noteVerdict(mesh.Epoch(seen)) == nil {
			noted = seen
		}
		// The other loops report an unreadable folder, and auditors that are down.
		if err := s.vouchIfLate(ctx, time.Now()); errors.Is(err, deliver.ErrMeshWaits) || errors.Is(err, deliver.ErrStale) {
			s.Log.Error("verdicts have stopped", "error", err)
		}
	}
}

// lateAt returns when the verdict after seen is late.
func lateAt(schedule mesh.Schedule, seen mesh.Epoch) time.Time {
	return schedule.Cutoff(max(seen+1, schedule.First)).Add(schedule.EpochLength() / 2)
}

// vouchIfLate calls vouch if the next verdict is late. wall is the system's time. That may be
// slow, so the verdict is also late once the service has waited long enough by the monotonic clock.
func (s *Service) vouchIfLate(ctx context.Context, wall time.Time) error {
	read := time.Now()
	if wall.Before(lateAt(s.schedule, mesh.Epoch(s.Epoch()))) && s.metrics.waited() < s.schedule.EpochLength()*3/2 {
		return nil
	}
	// One reading serves both the check and the word, so no jump can come between them.
	return s.vouch(ctx, func() time.Time { return wall.Add(time.Since(read)) })
}

// noteVerdict keeps any later command from giving the word for an earlier epoch.
func (s *Service) noteVerdict(e mesh.Epoch) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	if a.Genesis.Schedule == s.schedule { // or else the mesh has been founded anew
		err = deliver.NoteVerdict(a, e)
	}
	_, kept := deliver.ForgetRootOnceStarted(a) // the service may have given the founding word
	return errors.Join(err, kept, a.Close())
}

// vouch gives the word, dated by now, if the mesh waits for it, that is safe, and the providers confirm the time.
// No pending change holds it up. A folder that lacks an adopted one catches up, and tries again at once.
func (s *Service) vouch(ctx context.Context, now func() time.Time) error {
	err := s.vouchOnce(ctx, now)
	for tries := 0; errors.Is(err, errOvertaken) && tries < maxCatchUps; tries++ {
		err = s.vouchOnce(ctx, now)
	}
	return err
}

func (s *Service) vouchOnce(ctx context.Context, now func() time.Time) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	a.Now = now
	undelivered := s.submit(ctx, a)
	if undelivered != nil && deliver.OwesFoundingWord(a) {
		return s.finish(ctx, a, undelivered)
	}
	word, err := deliver.VouchUnlessRefused(ctx, a, mesh.Epoch(s.Epoch()), func(ctx context.Context) error {
		return s.confirmClock(ctx, a.Version.Providers(), now)
	})
	if word != nil && word.Given > 0 {
		s.Log.Info("gave the archive's word", "epoch", word.Epoch, "auditors", word.Given)
	}
	return s.finish(ctx, a, cmp.Or(err, undelivered))
}
