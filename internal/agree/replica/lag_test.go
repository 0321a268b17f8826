package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// reportLag does what hosts do: it tells each machine whose verdict is late how long its messages wait.
func (w *world) reportLag() {
	for _, n := range w.nodes {
		lag := max(n.readUntil-w.now, 0)
		if w.now < w.cutoff(n.base.Epoch+1)+10*time.Second {
			lag = 0
		}
		w.call(n, func(m *Machine, now Now) Effects { return m.Lagging(now, lag) })
	}
	w.at(w.now+250*time.Millisecond, w.reportLag)
}

// At the usual pace, each of these auditors is sent two or three times the reports and votes that it can read.
func TestAMeshThatReadsSlowlyGoesOnFinalizingAndCatchesUp(t *testing.T) {
	w := newWorld(t, 7, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	for _, n := range w.nodes {
		n.perRead = 250 * time.Millisecond
	}
	w.reportLag()
	for e := mesh.Epoch(2); e <= 10; e++ {
		w.expectFinal(e, w.cutoff(2)+time.Duration(e)*90*time.Second)
		w.expectBatches(e, 7)
	}
	for _, n := range w.nodes {
		n.perRead, n.readUntil = 0, 0
	}
	w.expectFinal(55, w.cutoff(55)+5*time.Second)
}

func TestAnEpochIsSealedThoughAQuorumIsNeverHeardFromAtOnce(t *testing.T) {
	w := newWorld(t, 7, 1).startAll()
	w.runUntil(w.cutoff(1) - 10*time.Second)
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		turn := (w.now - w.cutoff(1)) / (5 * time.Second)
		if _, report := p.Message.(*Report); report && (w.now < w.cutoff(1) || int(turn)%7 != int(from.id)) {
			return nil
		}
		return p.Message
	}
	w.expectFinal(1, w.cutoff(1)+40*time.Second)
}

func TestThePacedClockNeverJumpsAndTimersFollowIt(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	m, now := w.nodes[0].m, w.clock(w.nodes[0])
	for _, c := range []struct{ lag, stretch time.Duration }{{0, 1}, {time.Second, 10}, {time.Hour, maxStretch}, {usualLag, 1}} {
		before := m.paced()
		m.Lagging(now, c.lag)
		m.out.Wake = exchange.Never
		m.wakeAtPaced(before + time.Millisecond)
		if waits := m.out.Wake - now.Mono; m.paced() != before || waits != c.stretch*time.Millisecond {
			t.Errorf("with a lag of %v the clock jumps by %v, and a millisecond takes %v", c.lag, m.paced()-before, waits)
		}
		now = Now{now.Wall.Add(c.stretch * time.Second), now.Mono + c.stretch*time.Second}
		if m.Tick(now); m.paced() != before+time.Second {
			t.Errorf("with a lag of %v, %v seem to be %v", c.lag, c.stretch*time.Second, m.paced()-before)
		}
	}
}
