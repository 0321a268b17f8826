package wait

import (
	"slices"
	"sync"
	"time"
)

const (
	// leastStall is above the ordinary lateness of a busy machine.
	leastStall = 100 * time.Millisecond
	// keptStalls covers at least the last 25 s.
	keptStalls = 256
)

// Stalls records when a process stood still, from how late one loop comes round.
// The zero value is ready, and safe for concurrent use.
type Stalls struct {
	mu         sync.Mutex
	began, due time.Time // of the loop's present turn
	past       []span
}

type span struct{ from, to time.Time }

// Turn notes that the loop has come round, and means to again after d.
func (s *Stalls) Turn(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.overdue(now) {
		s.past = append(s.past, span{s.began, now})
		s.past = slices.Delete(s.past, 0, max(0, len(s.past)-keptStalls))
	}
	s.began, s.due = now, now.Add(max(0, d))
}

func (s *Stalls) overdue(now time.Time) bool { return !s.due.IsZero() && now.Sub(s.due) > leastStall }

// Since returns for how long the process may have stood still since t. A late turn counts whole, since its
// stall may have begun at any time. It counts before the loop has woken, so callers need not wake after it.
func (s *Stalls) Since(t time.Time) (total time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); s.overdue(now) {
		total = span{s.began, now}.after(t)
	}
	for _, stall := range s.past {
		total += stall.after(t)
	}
	return total
}

func (s span) after(t time.Time) time.Duration { return max(0, min(s.to.Sub(s.from), s.to.Sub(t))) }
