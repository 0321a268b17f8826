package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func (w *world) crashAll() {
	for _, n := range w.nodes {
		w.crash(n)
		n.events = nil
	}
}

// wordFor returns what an archive with a right clock would sign now.
func (w *world) wordFor(n *node) vouch.Word {
	r := n.m.Status(w.clock(n)).Request
	return vouch.Word{Final: r.Final, Nonce: r.Nonce, Marked: r.Marked, Clock: w.genesis.Schedule.Start(1).Add(w.now).UnixMilli()}
}

func (w *world) sendWord(n *node, word vouch.Word) (err error) {
	w.call(n, func(m *Machine, now Now) (effects Effects) {
		effects, err = m.TakeWord(now, word)
		return effects
	})
	return err
}

// giveWord returns how many took it.
func (w *world) giveWord(nodes ...*node) (taken int) {
	for _, n := range nodes {
		if w.sendWord(n, w.wordFor(n)) == nil {
			taken++
		}
	}
	return taken
}

// forbidSigning fails the test if one of the nodes sends anything that it would have to sign or acknowledge.
func (w *world) forbidSigning(nodes ...*node) {
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		unsigned := []exchange.Kind{KindReport, KindQuestion, KindAnswer, KindMarkedAnswer, KindDoubt, KindVoucher}
		if slices.Contains(nodes, from) && !slices.Contains(unsigned, p.Message.Kind()) {
			w.t.Fatalf("at %v auditor %d sent a %T for epoch %d", w.now, from.id, p.Message, p.Epoch)
		}
		return p.Message
	}
}

// stoppedAfterOne returns a mesh that has verdict 1, and is down.
func stoppedAfterOne(t *testing.T) *world {
	w := newWorld(t, 4, 2).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	w.crashAll()
	return w
}

func TestAShortOutageOfTheWholeMeshNeedsNoWord(t *testing.T) {
	w := stoppedAfterOne(t)
	w.runUntil(w.cutoff(4) - 2*time.Second)
	w.startAll().expectFinal(4, w.cutoff(5))

	w = newWorld(t, 4, 2).startAll()
	w.runUntil(time.Second)
	w.crashAll()
	w.runUntil(w.cutoff(2))
	w.startAll().expectFinal(2, w.cutoff(3))
}

func TestAfterALongOutageOrWithEmptyFoldersNothingIsSignedUntilTheArchivesWord(t *testing.T) {
	for name, w := range map[string]*world{"outage": stoppedAfterOne(t), "empty": newWorld(t, 4, 2)} {
		w.runUntil(w.cutoff(w.nodes[0].base.Epoch*3 + 1))
		w.forbidSigning(w.nodes...)
		w.startAll().runUntil(w.cutoff(40))
		for _, n := range w.nodes {
			if s := n.m.Status(w.clock(n)); s.Recovered || !s.Waits || s.Phase != Waiting || !strings.Contains(s.Why, "archive vouch --epoch") {
				t.Fatalf("%s: auditor %d has status %+v", name, n.id, s)
			}
		}
		w.tamper = nil
		// The fourth is left to its peers.
		if taken := w.giveWord(w.nodes[:3]...); taken != 3 {
			t.Fatalf("%s: %d took the word", name, taken)
		}
		if w.expectFinal(40, w.cutoff(44)); !w.nodes[3].saw(Signed) {
			t.Errorf("%s: the fourth takes no part", name)
		}
	}
}

// See journal/limits/waits-for-a-verdict.md.
//
// Limit (keys): After most auditors were down for over two epochs, a connected quorum makes no verdict until the archive's key gives its word.
// If that key is lost, the mesh must be founded anew.
// To avoid it: Keep a copy of the archive's key.
func TestLimitAfterALongOutageAMeshWithoutTheArchivesKeyStaysStopped(t *testing.T) {
	w := stoppedAfterOne(t)
	w.runUntil(w.cutoff(4))
	w.startAll().runUntil(w.cutoff(24))
	stopped := w.nodes[0].base.Epoch
	w.giveWord(w.nodes...)
	w.expectFinal(24, w.cutoff(28)) // so nothing else was missing
	knownbug.Expect(t, stopped == 1, "20 epochs after all returned, the last verdict is %d", stopped)
}

func TestAWordCountsForOneStartOneVerdictAndItsOwnTime(t *testing.T) {
	w := stoppedAfterOne(t)
	w.runUntil(w.cutoff(4))
	n := w.startAll().nodes[0]
	earlier := w.wordFor(n)
	w.crash(n)
	w.start(n)
	behind, stale := w.wordFor(n), w.wordFor(n)
	behind.Final++
	stale.Clock -= 2 * epochLength.Milliseconds()
	for name, word := range map[string]vouch.Word{"earlier start": earlier, "other auditor": w.wordFor(w.nodes[1]), "later verdict": behind, "stale": stale} {
		if w.sendWord(n, word) == nil || !n.m.Status(w.clock(n)).Waits {
			t.Errorf("%s: the word was taken", name)
		}
	}
	if err := w.sendWord(n, w.wordFor(n)); err != nil {
		t.Error(err)
	}
}

func TestItTakesMoreRunningPeersToVouchThanAQuorumLeavesOut(t *testing.T) {
	for running := range 4 {
		w := newWorld(t, 7, 1).startAll()
		w.expectFinal(1, w.cutoff(1)+3*time.Second)
		away := w.nodes[running:]
		for _, n := range away {
			w.crash(n)
		}
		w.runUntil(w.cutoff(4))
		for _, n := range away {
			w.start(n)
		}
		if w.runUntil(w.cutoff(5)); (w.nodes[6].base.Epoch == 4) != (running == 3) {
			t.Errorf("with %d of 7 that kept running, the last verdict is %d", running, w.nodes[6].base.Epoch)
		}
	}
}

func TestNothingIsSignedUntilEveryServerHasBeenAsked(t *testing.T) {
	w := stoppedAfterOne(t)
	w.runUntil(w.cutoff(2))
	w.nodes[0].searching = true
	w.forbidSigning(w.nodes...)
	for _, n := range w.nodes[:3] {
		w.start(n)
	}
	w.runUntil(w.cutoff(3))
	w.tamper = nil
	w.call(w.nodes[0], (*Machine).Searched)
	w.expectFinal(3, w.cutoff(4))
}

func TestAProcessThatReplacesItsMachineNeedsNoNewWord(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	for _, n := range w.nodes {
		n.vouched = n.m.Vouched()
	}
	w.crashAll()
	w.runUntil(w.cutoff(6))
	w.startAll().expectFinal(6, w.cutoff(7))
}

func TestRestoredAuditorsWhoseClocksArePutRightSignNothing(t *testing.T) {
	w := stoppedAfterOne(t)
	w.runUntil(w.cutoff(9))
	skewAll(w, w.cutoff(1)+5*time.Second-w.now)
	w.startAll().runUntil(w.now + time.Second)
	skewAll(w, 0)
	if w.runUntil(w.cutoff(20)); slices.ContainsFunc(w.nodes, func(n *node) bool { return n.saw(Sealed) }) {
		t.Fatal("an auditor sealed")
	}
}
