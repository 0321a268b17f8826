package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (w *world) restart(n *node) {
	w.crash(n)
	w.start(n)
}

func (w *world) expectAbstention(n *node) {
	w.t.Helper()
	w.runUntil(w.now + 3*time.Second)
	if s := n.m.Status(w.clock(n)); s.Recovered || !s.LostState {
		w.t.Fatalf("it needs a quorum of others, yet its status is %+v", s)
	}
}

func TestRestartsDoNotProlongLostState(t *testing.T) {
	for last := mesh.Epoch(2); last <= 5; last++ {
		w := newWorld(t, 4, 2).startAll()
		n := w.nodes[0]
		w.runUntil(12 * time.Second)
		n.log = nil
		for e := mesh.Epoch(1); e <= last; e++ {
			w.restart(n)
			w.expectFinal(e, w.cutoff(e)+5*time.Second)
		}
		w.crash(w.nodes[3])
		w.restart(n)
		w.expectFinal(last+1, w.cutoff(last+1)+2*time.Second)
	}
}

func TestLostStateOutlastsARestartWhileItsEpochsAreOpen(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	w.runUntil(12 * time.Second)
	w.damage(n)
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	w.crash(w.nodes[3])
	w.restart(n)
	w.expectAbstention(n)
}

func TestALossOutlastsACrashBetweenAVerdictAndItsNotes(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	w.runUntil(time.Second)
	w.move(1, n)
	w.damage(n)
	w.crash(n)
	notes := slices.DeleteFunc(n.log, func(r Record) bool { return string(r.Data) == "rot" })
	w.expectFinal(3, w.cutoff(3)+2*time.Second)
	w.crash(w.nodes[3])
	n.base, n.log, n.side = w.nodes[1].base, notes, 0
	w.start(n)
	w.expectAbstention(n)
}

// bareQuorumWithoutAVerdict takes auditor 3 down, and sets auditor 0 back by some verdicts. Its log stays.
func bareQuorumWithoutAVerdict(t *testing.T, back int) (*world, *node) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	w.crash(w.nodes[3])
	bases := []Verdict{n.base}
	for e := mesh.Epoch(1); e <= 4; e++ {
		w.expectFinal(e, w.cutoff(e)+5*time.Second)
		bases = append(bases, n.base)
	}
	w.runUntil(4*epochLength + 12*time.Second)
	w.crash(n)
	n.base, n.floor = bases[4-back], 5
	return w, n
}

func TestAnUnreadableVerdictIsNoLossOfState(t *testing.T) {
	for back := 1; back <= 4; back++ {
		w, n := bareQuorumWithoutAVerdict(t, back)
		w.start(n)
		w.expectFinal(6, w.cutoff(6)+2*time.Second)
		if w.expectBatches(5, 6); n.saw(LostState) {
			t.Errorf("%d verdicts back, it takes itself for one that has lost state", back)
		}
	}
}

func TestDamageThatIsFoundWithoutTheLatestVerdictIsRemembered(t *testing.T) {
	w, n := bareQuorumWithoutAVerdict(t, 4)
	n.side, n.log = 1, append(n.log, Record{5, []byte("rot")})
	w.start(n)
	w.crash(n)
	n.side, n.log = 0, slices.DeleteFunc(n.log, func(r Record) bool { return string(r.Data) == "rot" || r.Epoch < n.floor })
	w.start(n)
	w.expectAbstention(n)
}

// No peer shows anything that it has signed, so only the floor tells.
func TestNothingIsSignedInAnEpochWhoseRecordsWereDropped(t *testing.T) {
	w := newWorld(t, 4, 2)
	n := w.nodes[0]
	n.floor, n.mute = 2, true
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if from == n && n.base.Epoch == 0 && p.Message.Kind() != KindReport && p.Epoch < 2 {
			t.Errorf("it sent a %T for epoch %d", p.Message, p.Epoch)
		}
		return p.Message
	}
	for _, each := range w.nodes[:3] {
		w.start(each)
	}
	w.runUntil(3 * time.Second)
	if s := n.m.Status(w.clock(n)); s.Recovered || s.Phase != CatchingUp {
		t.Fatalf("its status is %+v", s)
	}
	w.start(w.nodes[3])
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	w.crash(w.nodes[3])
	w.expectFinal(2, w.cutoff(2)+5*time.Second)
}

func TestAQuorumWithoutItsLatestVerdictsClosesNoEpochAgain(t *testing.T) {
	for back := 1; back <= 3; back++ {
		w := newWorld(t, 4, 2).startAll()
		bases := []Verdict{w.nodes[0].base}
		for e := mesh.Epoch(1); e <= 3; e++ {
			w.expectFinal(e, w.cutoff(e)+5*time.Second)
			bases = append(bases, w.nodes[0].base)
		}
		for _, n := range w.nodes {
			w.crash(n)
			n.base, n.floor, n.events = bases[3-back], 4, nil
		}
		w.startAll().runUntil(w.cutoff(4) + 5*time.Second)
		for _, n := range w.nodes {
			if n.saw(Sealed) || n.saw(Signed) || n.saw(LostState) {
				t.Fatalf("%d verdicts back, auditor %d did this: %v", back, n.id, n.events)
			}
		}
		// One gets its verdict back, and the others fetch it.
		n := w.nodes[0]
		w.publish(n, bases[3])
		w.call(n, func(m *Machine, now Now) Effects { return m.CaughtUp(now, n.base) })
		w.expectFinal(4, w.now+8*time.Second)
	}
}
