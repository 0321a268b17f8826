package replica

import (
	"testing"
	"time"
)

func skewAll(w *world, skew time.Duration) {
	for _, n := range w.nodes {
		n.skew = skew
	}
}

func TestClocksThatAllJumpAheadForAWhileEndNoEpochEarly(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.runUntil(5 * time.Second)
	skewAll(w, 24*time.Hour)
	w.runUntil(w.cutoff(1) - time.Millisecond)
	if w.nodes[0].saw(Sealed) {
		t.Fatal("sealed before cutoff")
	}
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	skewAll(w, 0)
	w.runUntil(w.cutoff(2) - time.Millisecond)
	if final := w.nodes[0].m.final.Epoch; final != 1 {
		t.Fatalf("epoch %d is final before its time", final)
	}
	w.expectFinal(2, w.cutoff(2)+3*time.Second)
}

func TestClocksThatAreAllPutRightAreBelievedInTheEnd(t *testing.T) {
	w := newWorld(t, 4, 1)
	skewAll(w, -365*24*time.Hour)
	w.startAll().runUntil(5 * time.Second)
	skewAll(w, 0)
	w.expectFinal(1, max(minProbation, w.cutoff(1))+15*time.Second)
}

func TestOneClockThatIsPutRightDelaysNoBareQuorum(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.nodes[0].skew = -365 * 24 * time.Hour
	w.startAll().runUntil(5 * time.Second)
	w.crash(w.nodes[3])
	w.nodes[0].skew = 0
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
}

func TestClocksThatStartBehindTheLastVerdictAreBelievedOnceTheyArePutRight(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	for _, n := range w.nodes {
		w.crash(n)
	}
	skewAll(w, -24*time.Hour)
	w.startAll().runUntil(w.cutoff(1) + 6*time.Second)
	skewAll(w, 0)
	w.expectFinal(2, w.cutoff(2)+3*time.Second)
}

func TestASmallStepBackDoesNotMakeAJumpAheadBelievable(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	skewAll(w, -time.Minute)
	w.runUntil(w.cutoff(1) + 6*time.Second)
	skewAll(w, 24*time.Hour)
	w.runUntil(w.cutoff(2) - time.Millisecond)
	if final := w.nodes[0].m.final.Epoch; final != 1 {
		t.Fatalf("epoch %d is final before its time", final)
	}
	skewAll(w, 0)
	w.expectFinal(2, w.cutoff(2)+3*time.Second)
}

// This test is expected to fail, and is skipped when it does. See journal/bug-clocks-erase-history.md.
//
// Known issue (delay): If most auditors' clocks are ahead when they start, or stay far ahead for over 15 minutes or
// an epoch, the epochs that they pass become final. No verdict is then due until real time catches up.
// To avoid it: Use several sources of time.
func TestKnownBugClocksThatAreAheadAtARestartEndEpochsEarly(t *testing.T) {
	w := newWorld(t, 4, 1)
	skewAll(w, w.cutoff(3))
	w.startAll().runUntil(w.cutoff(1) - time.Millisecond)
	if w.nodes[0].m.final.Epoch == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: epochs that have yet to pass are final")
}

func TestOfThreeClocksOnlyTheOneThatDiffersIsOff(t *testing.T) {
	for _, skew := range []time.Duration{-4 * time.Second, 4 * time.Second} {
		w := newWorld(t, 4, 1)
		w.nodes[0].skew = skew
		w.startAll()
		w.crash(w.nodes[3])
		w.runUntil(15 * time.Second)
		for i, n := range w.nodes[:3] {
			if s := n.m.Status(w.clock(n)); s.ClockOff != (i == 0) {
				t.Errorf("with auditor 0 off by %v, auditor %d reports %v", skew, i, s.ClockOffset)
			}
		}
	}
}
