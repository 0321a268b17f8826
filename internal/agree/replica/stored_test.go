package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestABatchThatWasShownComesBeforeOneOfItsSlotThatWasParked(t *testing.T) {
	m := meshtest.New(4)
	sign := func(catalog uint64) *batch.Batch {
		return batch.Sign(m.Auditors[0], m.Genesis.ID(), batch.Header{Version: 2, Epoch: 9, Catalog: catalog}, batch.Body{})
	}
	ahead, shown := sign(1), sign(2)
	log := []Record{
		{Epoch: 9, Data: Packet{Epoch: 9, Message: &parked{ahead.Bytes()}}.Encode()},
		{Epoch: 9, Data: Packet{Epoch: 9, Message: &exchange.Batch{Raw: shown.Bytes()}}.Encode()},
	}
	if got := StoredBatches(m.Genesis.ID(), log); len(got) != 1 || got[0].ID() != shown.ID() {
		t.Errorf("of %d batches, the first is not the one that peers have", len(got))
	}
}

// ranAhead has auditor 0 sign a slot of epoch 5 under a fast clock, and returns once that is right again.
func ranAhead(t *testing.T, whileDown bool) (*world, *batch.Batch) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	w.runUntil(5 * time.Second)
	n.skew = 5 * epochLength
	early := w.sign(n, 5, 0, 7)
	if err := w.submit(n, early); err != nil {
		t.Fatal(err)
	}
	if whileDown {
		w.crash(n)
	}
	n.skew = 0
	w.runUntil(w.cutoff(1))
	return w, early
}

// hasAfterRestart keeps auditor 0 down until a batch's slot has ended, and reports whether its epoch then counts it.
func (w *world) hasAfterRestart(b *batch.Batch) bool {
	n := w.nodes[0]
	w.runUntil(w.cutoff(b.Epoch - 2))
	if n.m != nil {
		w.crash(n)
	}
	w.runUntil(w.cutoff(b.Epoch-1) + epochLength*3/5)
	w.start(n)
	w.expectFinal(b.Epoch, w.cutoff(b.Epoch)+10*time.Second)
	return slices.ContainsFunc(w.sets[b.Epoch].Batches, func(other *batch.Batch) bool { return other.ID() == b.ID() })
}

func TestARestartPublishesNoBatchThatAFastClockRan(t *testing.T) {
	w, early := ranAhead(t, false)
	if slices.ContainsFunc(StoredBatches(w.id, w.nodes[0].log), func(b *batch.Batch) bool { return b.ID() == early.ID() }) {
		t.Error("the log still gives it")
	}
	if w.hasAfterRestart(early) {
		t.Error("reads from long before count for its epoch")
	}
}

// keepsParked reports whether a batch of a mesh that is three epochs late stays parked once some clocks fall back by two.
func keepsParked(t *testing.T, slow int) bool {
	w := newWorld(t, 4, 2)
	w.tamper = func(_, _ *node, p Packet) exchange.Message {
		if kind := p.Message.Kind(); kind == KindVote || kind == KindHolding {
			return nil
		}
		return p.Message
	}
	w.startAll().runUntil(w.cutoff(4))
	n := w.nodes[0]
	if len(n.m.parked[4]) == 0 {
		t.Fatal("nothing is parked")
	}
	for _, other := range w.nodes {
		other.mute = true
	}
	for _, other := range w.nodes[:slow] {
		other.skew = -2 * epochLength
	}
	w.runUntil(w.now + epochLength/2)
	return len(n.m.parked[4]) > 0
}

func TestASlowClockVoidsNoParkedBatch(t *testing.T) {
	if !keepsParked(t, 1) {
		t.Error("it went by a clock that its peers contradict")
	}
}

func TestClocksThatFallBackTogetherVoidNoBatchOfALateMesh(t *testing.T) {
	if !keepsParked(t, 4) {
		t.Error("sound batches of epochs that are not open yet are dropped")
	}
}

func TestABatchThatAFastClockRanDoesNotCountThoughItsAuditorIsDownUntilItsTime(t *testing.T) {
	if w, early := ranAhead(t, true); w.hasAfterRestart(early) {
		t.Error("the old reads count")
	}
}

func TestARecordFarAheadIsNeededUntilItIsVoided(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	n.log = append(n.log, Record{1000, Packet{1000, &parked{w.sign(n, 1000, 0, 0).Bytes()}}.Encode()}) // as an earlier release did
	if w.restart(n); n.m.LastNeeded() != 1000 {
		t.Errorf("before its clock is borne out, it needs records up to epoch %d", n.m.LastNeeded())
	}
	w.runUntil(5 * time.Second)
	if w.restart(n); n.m.LastNeeded() != 2 {
		t.Errorf("afterwards it needs records up to epoch %d", n.m.LastNeeded())
	}
}
