package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func skewAll(w *world, skew time.Duration) {
	for _, n := range w.nodes {
		n.skew = skew
	}
}

func TestClocksThatAllJumpAheadEndNoEpochUntilTheyArePutRight(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.runUntil(5 * time.Second)
	skewAll(w, 24*time.Hour)
	w.runUntil(time.Hour / 2)
	if w.giveWord(w.nodes...) > 0 {
		t.Fatal("an auditor took the word of an archive whose clock differs")
	}
	w.runUntil(w.now + epochLength)
	for _, n := range w.nodes {
		if s := n.m.Status(w.clock(n)); n.saw(Sealed) || s.Phase != Waiting {
			t.Fatalf("auditor %d did %v, and is %s", n.id, n.events, s.Phase)
		}
	}
	skewAll(w, 0)
	last, _, _ := w.genesis.Schedule.At(w.clock(w.nodes[0]).Wall)
	w.expectFinal(last+10, w.cutoff(last+10)+3*time.Second)
	w.runUntil(w.cutoff(last+11) - time.Millisecond)
	if final := w.nodes[0].m.final.Epoch; final != last+10 {
		t.Fatalf("epoch %d is final before its time", final)
	}
}

func TestClocksThatAreAllPutRightAreBelievedAtOnceIfTheVerdictIsRecent(t *testing.T) {
	w := newWorld(t, 4, 1)
	skewAll(w, -365*24*time.Hour)
	w.startAll().runUntil(5 * time.Second)
	skewAll(w, 0)
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
}

func TestClocksThatAreAllPutRightLateAreBelievedOnTheArchivesWord(t *testing.T) {
	w := newWorld(t, 4, 1)
	skewAll(w, -365*24*time.Hour)
	w.startAll().runUntil(w.cutoff(4))
	skewAll(w, 0)
	if w.runUntil(w.cutoff(5)); w.nodes[0].saw(Sealed) {
		t.Fatal("sealed without the word")
	}
	w.giveWord(w.nodes...)
	w.expectFinal(5, w.cutoff(6))
}

func TestClocksThatAreFarAheadAtARestartEndNoEpoch(t *testing.T) {
	for _, first := range []bool{true, false} {
		w, final := newWorld(t, 4, 1), mesh.Epoch(0)
		if !first {
			final = 1
			w.startAll().expectFinal(1, w.cutoff(1)+3*time.Second)
			w.crashAll()
		}
		skewAll(w, w.cutoff(3))
		w.startAll().runUntil(w.now + time.Second)
		w.giveWord(w.nodes...)
		if w.runUntil(w.cutoff(final+1) - time.Millisecond); w.nodes[0].m.final.Epoch != final {
			t.Fatalf("epoch %d is final before its time", w.nodes[0].m.final.Epoch)
		}
	}
}

func TestOneClockThatIsFarAheadAtARestartStopsNoBareQuorum(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	w.crash(w.nodes[3])
	w.crash(w.nodes[0])
	w.nodes[0].skew = 365 * 24 * time.Hour
	w.start(w.nodes[0])
	w.expectFinal(2, w.cutoff(2)+5*time.Second)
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

func TestClocksThatJumpALittleAheadEndEachEpochInItsTime(t *testing.T) {
	for _, jump := range []time.Duration{epochLength / 4, epochLength, 2 * epochLength, 5 * epochLength / 2} {
		w := newWorld(t, 4, 1).startAll()
		w.expectFinal(1, w.cutoff(1)+3*time.Second)
		skewAll(w, jump)
		w.expectOnTime(2, 8)
	}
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
