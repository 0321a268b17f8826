package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// expectOnTime requires each of some epochs to become final just after its true cutoff.
func (w *world) expectOnTime(first, last mesh.Epoch) {
	w.t.Helper()
	for e := first; e <= last; e++ {
		if w.runUntil(w.cutoff(e) - time.Millisecond); w.sets[e] != nil {
			w.t.Fatalf("epoch %d is final before its time", e)
		}
		w.expectFinal(e, w.cutoff(e)+3*time.Second)
	}
}

func TestClocksThatJumpOneAfterAnotherDoNotConfirmEachOther(t *testing.T) {
	w := newWorld(t, 7, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	for _, n := range w.nodes {
		n.skew = epochLength
		w.runUntil(w.now + 2*time.Second)
	}
	w.crash(w.nodes[0])
	w.start(w.nodes[0])
	if w.expectOnTime(2, 5); w.nodes[0].m.steady.isSet() {
		t.Error("the restarted auditor takes the new time for confirmed")
	}
}

func TestTheArchivesWordConfirmsASmallJumpOnlyAsFarAsItsOwnClock(t *testing.T) {
	w := newWorld(t, 4, 1)
	skewAll(w, -epochLength/2)
	w.startAll().expectFinal(1, w.cutoff(1)+epochLength/2+3*time.Second)
	skewAll(w, epochLength/4)
	if w.runUntil(w.now + time.Second); w.giveWord(w.nodes...) != len(w.nodes) {
		t.Fatal("not every auditor took the word")
	}
	w.expectOnTime(2, 4)
}

// The monotonic clock stands still while a machine is suspended, so waking looks like a jump.
func TestPeersThatDidNotJumpConfirmAClockThatIsPutRight(t *testing.T) {
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	n.skew = -epochLength / 4
	w.startAll().runUntil(epochLength / 2)
	if n.skew = 0; !n.m.Steady().doubts(w.clock(n)) {
		t.Fatal("the jump is followed at once")
	}
	if w.runUntil(w.now + 3*time.Second); !n.m.Steady().Read(w.clock(n)).Equal(w.clock(n).Wall) {
		t.Error("it still goes by the old time")
	}
}

func TestALateMeshCountsEveryBatchThoughItsClocksFallBackAndItRestarts(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.tamper = func(_, _ *node, p Packet) exchange.Message {
		if kind := p.Message.Kind(); kind == KindVote || kind == KindHolding {
			return nil
		}
		return p.Message
	}
	w.startAll().runUntil(w.cutoff(4))
	skewAll(w, -2*epochLength)
	w.runUntil(w.now + 3*time.Second)
	w.crashAll()
	w.tamper = nil
	w.startAll().expectFinal(4, w.cutoff(7))
	w.expectBatches(3, 8)
	w.expectBatches(4, 8)
}

func TestABatchOfAClockThatWasFastFromTheStartNeverCounts(t *testing.T) {
	for name, then := range map[string]func(*world, *node){
		"put right while cut off": func(_ *world, n *node) { n.skew = 0 },
		"put right while down":    func(w *world, n *node) { w.crash(n); n.skew = 0 },
		"never put right":         func(w *world, n *node) { w.move(0, n) },
	} {
		w := newWorld(t, 4, 2)
		n := w.nodes[0]
		n.skew, n.side, n.mute = 5*epochLength, 1, true
		w.startAll().runUntil(5 * time.Second)
		if err := w.submit(n, w.sign(n, 5, 0, 7)); err != nil {
			t.Fatal(err)
		}
		then(w, n)
		w.runUntil(w.cutoff(4) + epochLength/2)
		if w.move(0, n); n.m == nil {
			w.start(n)
		}
		if w.expectFinal(5, w.cutoff(5)+10*time.Second); w.sets[5].Batch(n.id, 0) != nil {
			t.Errorf("%s: the old reads count", name)
		}
	}
}

func TestAFastClockAndAnAuditorDownDelayNoChange(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := holding(t, 4, 7, 7, 7, 7)
		w.runUntil(5 * time.Second)
		w.crash(w.nodes[3])
		if w.nodes[2].skew = 24 * time.Hour; restarts {
			w.crash(w.nodes[2])
			w.start(w.nodes[2])
		}
		if w.expectFinal(2, w.cutoff(2)+epochLength); w.nodes[0].base.Adopted == Origin(w.genesis).Adopted {
			t.Errorf("verdicts pass over a change that every auditor has; restarted: %v", restarts)
		}
	}
}

func TestClocksThatAreALittleAheadAtARestartOfTheProcessEndNoEpochEarly(t *testing.T) {
	for restarted := 1; restarted <= 4; restarted++ {
		w := newWorld(t, 4, 1).startAll()
		w.expectFinal(1, w.cutoff(1)+3*time.Second)
		skewAll(w, 2*epochLength)
		for _, n := range w.nodes[:restarted] {
			confirmed, _ := n.m.Steady().Confirmed(w.clock(n))
			n.vouched = Vouched{Steady: SteadyAt(w.genesis.Schedule, w.clock(n), confirmed)}
			w.restart(n)
		}
		w.expectOnTime(2, 5)
	}
}
