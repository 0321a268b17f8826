package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// All times in these tests are virtual.

func TestHealthyEpochsCloseWithOneComputationAndNoFetching(t *testing.T) {
	w := newWorld(t, 7, 3).startAll()
	for e := mesh.Epoch(1); e <= 3; e++ {
		w.expectFinal(e, w.cutoff(e)+time.Second)
		w.expectBatches(e, 21)
	}
	for _, n := range w.nodes {
		if fetched := n.received[exchange.KindWant] + n.received[exchange.KindQuery]; n.computes != 3 || n.catchUps != 0 || fetched != 0 {
			t.Errorf("auditor %d: %d computations, %d catch-ups, %d bytes of requests", n.id, n.computes, n.catchUps, fetched)
		}
		if slices.ContainsFunc(n.events, func(e Event) bool { return e.Kind.Trouble() }) {
			t.Errorf("auditor %d reports trouble: %v", n.id, n.events)
		}
		if err := verdict.NewPanel(w.id, w.genesis.Charter.Roster).Verify(n.base.Certificate); err != nil {
			t.Error(err)
		}
	}
	if len(w.receipts) < 3*21 {
		t.Errorf("%d receipts for 63 batches", len(w.receipts))
	}
}

func TestAThirdCrashedAtCutoffCostsLittle(t *testing.T) {
	w := newWorld(t, 10, 2).startAll()
	w.runUntil(w.cutoff(1) - time.Millisecond)
	for _, n := range w.nodes[:3] {
		w.crash(n)
	}
	w.expectFinal(1, w.cutoff(1)+time.Second)
	w.expectBatches(1, 20)
	w.expectFinal(2, w.cutoff(2)+time.Second)
	w.expectBatches(2, 14)
}

func TestAcknowledgedMeansIncludedAfterItsHoldersCrash(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	// Auditor 3 never hears of auditor 0's batch, and of those that did only one survives.
	w.tamper = func(_, to *node, p Packet) exchange.Message {
		if to.id == 3 && w.now < w.cutoff(1)-time.Second && p.Message.Kind() != KindAnswer {
			return nil
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) - 2*time.Second)
	if !slices.ContainsFunc(w.receipts, func(r *exchange.Receipt) bool { return r.Batch.Author == 0 }) {
		t.Fatal("the batch got no receipt")
	}
	w.crash(w.nodes[0])
	for _, n := range w.nodes[1:3] {
		w.crash(n)
		w.start(n)
	}
	w.expectFinal(1, w.cutoff(1)+4*time.Second)
	w.expectBatches(1, 4)
}

func TestLostBatchesAndAcknowledgementsAreMadeUp(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	w.tamper = func(_, _ *node, p Packet) exchange.Message {
		kind := p.Message.Kind()
		if kind == exchange.KindBatch && w.now < 11*time.Second || kind == exchange.KindAck && w.now < 14*time.Second {
			return nil
		}
		return p.Message
	}
	w.runUntil(17 * time.Second)
	if len(w.receipts) != 4 {
		t.Fatalf("%d receipts for the first slot's 4 batches", len(w.receipts))
	}
}

func TestEveryKindOfMessageMayBeLost(t *testing.T) {
	for _, kind := range []exchange.Kind{exchange.KindBatch, exchange.KindSealed, KindReport, KindVote, KindShare} {
		w := newWorld(t, 4, 1).startAll()
		w.tamper = func(_, _ *node, p Packet) exchange.Message {
			if p.Message.Kind() == kind && w.now < w.cutoff(1)+2*time.Second {
				return nil
			}
			return p.Message
		}
		w.expectFinal(1, w.cutoff(1)+5*time.Second)
	}
}

func TestLateNeverPartialThroughALongPartition(t *testing.T) {
	const missed = 6
	w := newWorld(t, 7, 2).startAll()
	w.runUntil(time.Second)
	w.move(1, w.nodes[:3]...)
	w.runUntil(w.cutoff(missed) + time.Second)
	if s := w.nodes[0].m.Status(w.clock(w.nodes[0])); len(w.roots) > 0 || !strings.HasPrefix(s.Why, "no quorum: 3 of 7") || s.Parked != 2*(missed-2) {
		t.Fatalf("%d verdicts without a quorum; status %+v", len(w.roots), s)
	}
	w.move(0, w.nodes[:3]...)
	w.expectFinal(missed, w.now+2*time.Second+missed*time.Second)
	for e := range mesh.Epoch(missed) {
		w.expectBatches(e+1, 14)
	}
}

func TestPowerCutOfTheWholeMeshAtAnyStep(t *testing.T) {
	for offset := -50 * time.Millisecond; offset < 700*time.Millisecond; offset += 50 * time.Millisecond {
		w := newWorld(t, 4, 1).startAll()
		w.runUntil(w.cutoff(1) + offset)
		for _, n := range w.nodes {
			w.crash(n)
		}
		w.runUntil(w.now + time.Second)
		w.startAll().expectFinal(1, w.now+4*time.Second)
		w.expectBatches(1, 4)
		for _, n := range w.nodes {
			if n.saw(LostState) {
				t.Errorf("cut at %v: auditor %d thinks that it has lost state", offset, n.id)
			}
		}
	}
}

func TestNothingIsSignedBeforeAQuorumAnswers(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		switch p.Message.Kind() {
		case KindAnswer:
			if from.id != 1 {
				return nil
			}
		case KindReport, KindQuestion:
		default:
			t.Errorf("auditor %d sent kind %d before it recovered", from.id, p.Message.Kind())
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) + 3*time.Second)
	if s := w.nodes[0].m.Status(w.clock(w.nodes[0])); s.Recovered || s.Phase != Recovering {
		t.Fatalf("status %+v", s)
	}
	w.tamper = nil
	w.expectFinal(1, w.now+4*time.Second)
	w.expectBatches(1, 8)
}

func TestOldEmptyOrDamagedDiskNeverSignsASlotTwice(t *testing.T) {
	for name, spoil := range map[string]func(w *world, n *node){
		"old":     func(_ *world, n *node) { n.log = n.log[:2] },
		"empty":   func(w *world, n *node) { n.log, n.base = nil, Origin(w.genesis) },
		"damaged": func(_ *world, n *node) { n.log[len(n.log)-1].Data = []byte("rot") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 4).startAll()
			n := w.nodes[0]
			w.runUntil(epochLength + 16*time.Second)
			w.crash(n)
			spoil(w, n)
			w.start(n)
			if err := w.submit(n, w.sign(n, 2, 2, 7)); err != nil {
				t.Fatal(err) // it cannot know yet
			}
			w.runUntil(w.now + 3*time.Second)
			if err := w.submit(n, w.sign(n, 2, 1, 7)); !errors.Is(err, ErrRefused) || !n.saw(LostState) {
				t.Fatalf("a second version got %v; events %v", err, n.events)
			}
			w.expectFinal(2, w.cutoff(2)+2*time.Second)
			w.expectBatches(2, 16)
		})
	}
}

func TestLostStateNeedsAQuorumOfOthers(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	w.runUntil(12 * time.Second)
	w.crash(n)
	w.crash(w.nodes[3])
	n.log = nil
	for range 2 { // the second start has refilled its log, and must still remember
		w.start(n)
		w.runUntil(w.now + 2*time.Second)
		if s := n.m.Status(w.clock(n)); s.Recovered || !s.LostState {
			t.Fatalf("status %+v", s)
		}
		w.crash(n)
	}
	w.start(n)
	w.start(w.nodes[3])
	w.expectFinal(1, w.cutoff(1)+2*time.Second)
}

func TestOneRootIsSignedEvenIfARestartComputesAnother(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	n, signed := w.nodes[0], map[mesh.Hash]bool{}
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if s, ok := p.Message.(*Share); ok {
			signed[s.Root] = signed[s.Root] || from == n
			return nil
		}
		return p.Message
	}
	w.runUntil(w.cutoff(1) + time.Second)
	w.crash(n)
	n.base.Root[0]++
	w.start(n)
	w.runUntil(w.now + 4*time.Second)
	if len(signed) != 1 || !n.saw(WrongRoot) {
		t.Fatalf("signed %d roots; events %v", len(signed), n.events)
	}
	w.tamper = nil
	w.expectFinal(1, w.now+4*time.Second)
}

func TestAClockThatJumpsAMonthDelaysOnlyItsOwner(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for _, jump := range []time.Duration{month, -month} {
		w := newWorld(t, 4, 2).startAll()
		n := w.nodes[0]
		w.runUntil(5 * time.Second)
		n.skew = jump
		w.runUntil(w.cutoff(1) - time.Millisecond)
		if s := n.m.Status(w.clock(n)); n.saw(Sealed) || !n.saw(ClockJumped) || !s.ClockOff {
			t.Fatalf("status %+v; events %v", s, n.events)
		}
		w.expectFinal(2, w.cutoff(2)+2*time.Second)
		w.expectBatches(2, 8)
		n.skew = 0
		w.crash(w.nodes[1])
		w.expectFinal(3, w.cutoff(3)+time.Second)
	}
}

func TestSlowMessagesAreNotTakenForAWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Minute, -time.Minute} {
		w := newWorld(t, 4, 1)
		n := w.nodes[0]
		n.backlog, n.skew = 19*time.Second, skew
		w.startAll()
		for w.now < time.Minute {
			w.runUntil(w.now + time.Second)
			s := n.m.Status(w.clock(n))
			if skew == 0 && s.ClockOffset != 0 || skew != 0 && w.now > 20*time.Second && (!s.ClockOff || s.ClockOffset > 0 != (skew > 0)) {
				t.Fatalf("at %v a clock that is off by %v reports %v", w.now, skew, s.ClockOffset)
			}
		}
	}
}

func TestAnAuditorThatWasAwayCatchesUpAndTakesPart(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	n := w.nodes[0]
	w.runUntil(time.Second)
	w.crash(n)
	w.runUntil(w.cutoff(5) + 2*time.Second)
	w.start(n)
	w.expectFinal(5, w.now+time.Second)
	w.runUntil(w.now + time.Second)
	w.crash(w.nodes[1])
	w.expectFinal(6, w.cutoff(6)+time.Second)
	if n.saw(LostState) {
		t.Fatal("an intact disk was taken for a spoilt one")
	}
}

func TestRosterChangeAddsRemovesAndRekeys(t *testing.T) {
	w := newWorld(t, 5, 1)
	charter := *w.genesis.Charter
	joiner, secret := meshtest.Auditor(5)
	charter.Roster = append(slices.Clone(charter.Roster[1:]), joiner)
	rekeyed := meshtest.Key("new key")
	charter.Roster[0].Keys = rekeyed.Public()
	w.nodes[1].secrets = append(w.nodes[1].secrets, rekeyed)
	w.add(secret)
	w.charters = map[uint64]*mesh.Charter{9: &charter}
	for _, n := range w.nodes {
		n.change = mesh.CatalogRef{Seq: 9, Root: mesh.Hash{9}}
	}
	w.startAll().expectFinal(2, w.cutoff(2)+3*time.Second)
	if w.sets[1].Adopt.Seq != 9 || w.sets[2].Adopt.Seq != 0 {
		t.Fatalf("adopted %v and then %v", w.sets[1].Adopt, w.sets[2].Adopt)
	}
	w.crash(w.nodes[2]) // now both the joiner and the new key are needed
	w.expectFinal(4, w.cutoff(4)+3*time.Second)
	var authors []mesh.AuditorID
	for _, b := range w.sets[3].Batches {
		authors = append(authors, b.Author)
	}
	if !slices.Equal(authors, []mesh.AuditorID{1, 3, 4, 5}) {
		t.Fatalf("epoch 3 has batches by %v", authors)
	}
}

func TestALateSealAdoptsNothing(t *testing.T) {
	w := newWorld(t, 4, 1)
	for _, n := range w.nodes {
		n.change = mesh.CatalogRef{Seq: 9}
	}
	w.startAll().move(1, w.nodes[:2]...)
	w.runUntil(w.cutoff(1) + epochLength/2)
	w.move(0, w.nodes[:2]...)
	w.expectFinal(2, w.cutoff(2)+time.Second)
	if w.sets[1].Adopt.Seq != 0 || w.sets[2].Adopt.Seq != 9 {
		t.Fatalf("adopted %v and then %v", w.sets[1].Adopt, w.sets[2].Adopt)
	}
}

func TestTheSameEventsGiveTheSameEffects(t *testing.T) {
	trace := func() (digest mesh.Hash) {
		w := newWorld(t, 7, 2).startAll()
		w.tamper = func(from, to *node, p Packet) exchange.Message {
			if digest = mesh.Sum("trace", digest[:], fmt.Appendf(p.Encode(), "%d %d %d", from.id, to.id, w.now)); digest[0] < 50 {
				return nil
			}
			return p.Message
		}
		w.expectFinal(2, w.cutoff(2)+15*time.Second)
		return digest
	}
	if first, second := trace(), trace(); first != second {
		t.Fatal("two runs differ")
	}
}
