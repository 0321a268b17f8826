package auditor

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// minClockSlack keeps message delays from looking like a wrong clock when slots are short.
const minClockSlack = 2 * time.Second

// steadyNow is the time by which epochs are planned and run. It leaves out a jump ahead that nobody has confirmed.
func (n *node) steadyNow() replica.Now {
	now := n.now()
	if steady := n.clock.steady.Load(); steady != nil {
		now.Wall = steady.Read(now)
	}
	return now
}

func (n *node) steadyTime() time.Time { return n.steadyNow().Wall }

// otherTimes returns the steady time, and the median of the peers' clocks if that is known.
func (n *node) otherTimes() []time.Time {
	times := []time.Time{n.steadyTime()}
	if snap := n.snapshot.Load(); snap != nil {
		times = append(times, n.now().Wall.Add(-snap.ClockOffset))
	}
	return times
}

// clockGuard stops auditing under a wrong clock. Slots signed under it would be
// the wrong ones, and could never be signed again.
type clockGuard struct {
	// vouched is the wall clock's reading at Mono zero, as of the last time that
	// it agreed with a quorum. Only a jump changes that reading.
	vouched time.Time
	// steady is the machine's, as of its last snapshot. It outlasts a session.
	steady atomic.Pointer[replica.Steady]
}

// check refuses a clock that is over a slot from too many peers'. Most clocks
// may jump together, so how many is too many depends on whether this one did.
func (g *clockGuard) check(snap *snapshot, now replica.Now, slot time.Duration) error {
	if snap == nil || snap.Connected < snap.Quorum {
		return nil
	}
	slack, origin := max(slot, minClockSlack), now.Wall.Round(0).Add(-now.Mono)
	jump := origin.Sub(snap.at.Wall.Round(0).Add(-snap.at.Mono))
	differ := 0
	for _, offset := range snap.clockOffsets {
		if (offset + jump).Abs() > slack {
			differ++
		}
	}
	var tolerated int
	switch {
	case 1+len(snap.clockOffsets)-differ >= snap.Quorum:
		g.vouched = origin
		return nil
	case g.vouched.IsZero():
		tolerated = len(snap.clockOffsets) / 2
	case origin.Sub(g.vouched).Abs() > minClockSlack:
		tolerated = mesh.Faulty(snap.Auditors)
	default:
		tolerated = snap.Quorum - 1
	}
	if differ > tolerated {
		return fmt.Errorf("this auditor's clock is over %v from those of %d peers", slack, differ)
	}
	return nil
}
