package service

import (
	"context"
	"errors"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// vouchEvery is how often the service looks for auditors that wait for the archive's word.
const vouchEvery = time.Minute

// keepVouching notes each verdict in the folder, and calls vouch while the next is late, until ctx ends.
func (s *Service) keepVouching(ctx context.Context) {
	for noted := uint64(0); wait.For(ctx, s.within(0.5, vouchEvery)); {
		if seen := s.Epoch(); seen > noted && s.noteVerdict(mesh.Epoch(seen)) == nil {
			noted = seen
		}
		if time.Now().Before(s.schedule.Cutoff(mesh.Epoch(s.Epoch()) + 1).Add(s.schedule.EpochLength() / 2)) {
			continue
		}
		// The other loops report an unreadable folder, and auditors that are down.
		if err := s.vouch(ctx); errors.Is(err, deliver.ErrMeshWaits) || errors.Is(err, deliver.ErrStale) {
			s.Log.Error("verdicts have stopped", "error", err)
		}
	}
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

// vouch gives the word if the mesh waits for it and that is safe.
// A folder that is out of date catches up instead, and the next call gives the word.
func (s *Service) vouch(ctx context.Context) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	var word *deliver.Vouching
	if err = s.submit(ctx, a); err == nil {
		word, err = deliver.Vouch(ctx, a, mesh.Epoch(s.Epoch()))
	}
	if word != nil && word.Given > 0 {
		s.Log.Info("gave the archive's word", "epoch", word.Epoch, "auditors", word.Given)
	}
	return s.finish(ctx, a, err)
}
