package fetch

import (
	"runtime"
	"sync"
	"time"
)

// leastStep keeps the ordinary lateness of timers from adding up to a pause
// when a test mesh shortens the time to answer.
const leastStep = 25 * time.Millisecond

// A tick later than maxBehind halves the challenges that may be in flight, down
// to leastAllowed, and any other adds a quarter. Heartbeats and votes wait in the
// same queue, so an overloaded auditor would otherwise lose its peers.
const (
	maxBehind    = 200 * time.Millisecond
	leastAllowed = 8
)

// pauseMeter adds up the time for which a goroutine of this process was kept
// waiting while challenges were in flight. A stopped or starved process finds
// its deadlines passed, and would blame providers whose answers sit unread.
//
// It ticks every step, and all lateness counts: under a processor quota the
// process stops often and briefly.
type pauseMeter struct {
	step time.Duration
	most int // challenges in flight, at best

	mu      sync.Mutex
	users   int
	allowed int
	ticking bool
	seen    time.Time // the last tick
	total   time.Duration
}

// begin starts a measurement and returns the total so far, unless too many are under way.
func (m *pauseMeter) begin() (total time.Duration, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.users >= m.allowed {
		return 0, false
	}
	if !m.ticking {
		m.ticking, m.seen = true, time.Now()
		time.AfterFunc(m.step, m.tick)
	}
	m.users++
	return m.soFar(), true
}

// end finishes a measurement and returns the total so far.
func (m *pauseMeter) end() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.users--
	return m.soFar()
}

func (m *pauseMeter) tick() {
	// A timer's goroutine jumps the queue that challenges wait in, so go to its back.
	runtime.Gosched()
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.soFar()
	if total-m.total > maxBehind {
		m.allowed = min(max(min(m.users, m.allowed)/2, leastAllowed), m.most)
	} else {
		m.allowed = min(m.allowed+m.allowed/4, m.most)
	}
	m.total, m.seen = total, time.Now()
	if m.ticking = m.users > 0 || m.allowed < m.most; m.ticking {
		time.AfterFunc(m.step, m.tick)
	}
}

func (m *pauseMeter) soFar() time.Duration { return m.total + max(0, time.Since(m.seen)-m.step) }
