package service

import (
	"context"
	"errors"
	"fmt"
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
		if err := s.vouchIfLate(ctx, readClocks); errors.Is(err, deliver.ErrMeshWaits) || errors.Is(err, deliver.ErrStale) {
			s.Log.Error("verdicts have stopped", "error", err)
		}
	}
}

// lateAt returns when the verdict after seen is late.
func lateAt(schedule mesh.Schedule, seen mesh.Epoch) time.Time {
	return schedule.Cutoff(max(seen+1, schedule.First)).Add(schedule.EpochLength() / 2)
}

// vouchIfLate calls vouch if the next verdict is late. Both go by the steady clock.
func (s *Service) vouchIfLate(ctx context.Context, read func() reading) error {
	seen := mesh.Epoch(s.Epoch())
	r, began := read(), time.Now()
	now := s.clock.advance(r, seen)
	if err := s.clock.save(); err != nil {
		s.Log.Warn("cannot store the time, so a restart may go by the system's clock", "error", err)
	}
	if now.Before(lateAt(s.schedule, seen)) {
		return nil
	}
	err := s.vouch(ctx, func() time.Time { return now.Add(time.Since(began)) })
	if jump := r.wall.Sub(now); jump > 0 && errors.Is(err, deliver.ErrMeshWaits) {
		return fmt.Errorf("%w; this machine's clock has jumped ahead by %v, and if the new time is right, run 'auditmesh archive submit'",
			err, jump.Round(time.Second))
	}
	return err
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
	return errors.Join(err, a.Close())
}

// vouch gives the word, dated by now, if the mesh waits for it and that is safe.
// A folder that is out of date catches up instead, and the next call gives the word.
func (s *Service) vouch(ctx context.Context, now func() time.Time) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	a.Now = now
	var word *deliver.Vouching
	if err = s.submit(ctx, a); err == nil {
		word, err = deliver.Vouch(ctx, a, mesh.Epoch(s.Epoch()))
	}
	if word != nil && word.Given > 0 {
		s.Log.Info("gave the archive's word", "epoch", word.Epoch, "auditors", word.Given)
	}
	return s.finish(ctx, a, err)
}
