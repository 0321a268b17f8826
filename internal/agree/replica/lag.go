package replica

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

const (
	// usualLag is the most lag at a host that the timeouts allow for.
	usualLag = exchange.Patience / 6
	// maxStretch keeps timeouts running at a host that never gets through its messages.
	maxStretch = 32
)

// pace is the clock of timeouts and repeats, which runs slower while the host lags.
//
// Whatever an auditor repeats, every peer must read. If hosts that are short of
// processor time kept the usual pace, they would send more than they can read, and
// each step towards a verdict would wait behind a longer queue than the last.
type pace struct {
	stretch     time.Duration // how many times longer everything takes, from 1
	mono, shown time.Duration // when that was set, and this clock's reading then
}

// Lagging tells the machine how long events have lately waited for the host, or
// zero if that should not matter. Timeouts and repeats stretch in proportion
// until the next call. That affects speed, never safety.
func (m *Machine) Lagging(now Now, lag time.Duration) Effects {
	m.now = now
	stretch := min(max(lag/usualLag, 1), maxStretch)
	if stretch != m.pace.stretch {
		m.pace = pace{stretch, now.Mono, m.paced()}
		m.askAt, m.pursueAt = min(m.askAt, now.Mono+m.hurried()), min(m.pursueAt, now.Mono+m.stretched(catchUpRetry))
	}
	return m.proceed()
}

// paced returns the time for pools and agreements.
func (m *Machine) paced() time.Duration {
	return m.pace.shown + (m.now.Mono-m.pace.mono)/m.pace.stretch
}

// wakeAtPaced asks to be woken when paced reaches t, which may be exchange.Never.
func (m *Machine) wakeAtPaced(t time.Duration) {
	left := min(max(t-m.paced(), 0), maxSleep)
	m.out.Wake = min(m.out.Wake, m.now.Mono+m.stretched(left))
}

// stretched returns how long a wait takes at the present pace.
func (m *Machine) stretched(wait time.Duration) time.Duration { return wait * m.pace.stretch }
