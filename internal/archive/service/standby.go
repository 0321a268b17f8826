package service

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
)

// takeOverAfter is about how long a service on standby leaves work undone, while no other folder signs.
const takeOverAfter = 5 * signEvery

// standby keeps two services from doing the same work. One that finds that another folder has
// signed leaves the work to that one, until it stays undone for a while. This only saves work:
// nothing is lost if both sign, since the mesh adopts one chain and the other folder catches up.
type standby struct {
	mu    sync.Mutex
	seen  time.Time // when another folder's change was last found; zero while this service is in charge
	delay time.Duration
}

// defers reports whether work that has been due since some time is still left to the other folder.
func (s *standby) defers(due time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.seen.IsZero() && min(time.Since(due), time.Since(s.seen)) < s.delay
}

// StandBy makes the service wait for another, which may be running, before it does any work.
func (s *Service) StandBy() {
	s.standby.mu.Lock()
	defer s.standby.mu.Unlock()
	delay := s.within(2, takeOverAfter)
	s.standby.seen, s.standby.delay = time.Now(), delay+rand.N(delay/2) // so that two on standby do not start together
	s.metrics.standby.Set(1)
}

func (s *Service) takeOver() {
	s.standby.mu.Lock()
	defer s.standby.mu.Unlock()
	if !s.standby.seen.IsZero() {
		s.Log.Info("took over, since no other folder did the work")
	}
	s.standby.seen = time.Time{}
	s.metrics.standby.Set(0)
}

// catchUp fetches the changes that another folder has signed, and stands by.
func (s *Service) catchUp(ctx context.Context, a *archive.Archive) error {
	before := a.Store.Head()
	setAside, err := recovery.CatchUp(ctx, a, s.Servers)
	if err != nil {
		return err
	} else if a.Store.Head() == before { // auditors are split, until the mesh favours one chain
		return deliver.ErrStale
	}
	s.StandBy()
	s.metrics.catchUps.Inc()
	s.Log.Warn("another folder has signed with the archive's key; caught up, and standing by", "after", before.Seq, "change", a.Store.Head().Seq)
	if setAside {
		s.Log.Error("this folder had signed changes that no quorum took; they are in catalog/rivals, and a command that failed to deliver one must be run again", "up_to", before.Seq)
	}
	return nil
}
