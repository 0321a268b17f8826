package service

import (
	"math/rand/v2"
	"sync"
	"time"
)

// takeOverAfter is about how long a service on standby leaves work undone, while no other folder signs.
const takeOverAfter = 5 * signEvery

// longestDeferral is for how many epochs it leaves work undone, however busy the other folder is with other repairs.
const longestDeferral = 12

// standby keeps two services from doing the same work. One that finds that another folder has
// repaired leaves the work to that one, until it stays undone for a while. This only saves work:
// nothing is lost if both sign, since the mesh adopts one chain and the other folder catches up.
type standby struct {
	mu             sync.Mutex
	seen           time.Time // when another folder's change was last found; zero while this service is in charge
	delay, longest time.Duration
}

// defers reports whether work that has been due since some time is still left to the other folder. A zero time is for work that is always due.
func (s *standby) defers(due time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !due.IsZero() && time.Since(due) >= s.longest {
		return false
	}
	return !s.seen.IsZero() && min(time.Since(due), time.Since(s.seen)) < s.delay
}

func (s *standby) stands() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.seen.IsZero()
}

// StandBy makes the service wait for another, which may be running, before it does any work.
func (s *Service) StandBy() {
	s.standby.mu.Lock()
	defer s.standby.mu.Unlock()
	delay := s.within(2, takeOverAfter)
	s.standby.seen, s.standby.delay = time.Now(), delay+rand.N(delay/2) // so that two on standby do not start together
	s.standby.longest = longestDeferral * s.schedule.EpochLength()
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
