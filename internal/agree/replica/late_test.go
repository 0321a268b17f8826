package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lateWorld returns a mesh whose messages take so long that each epoch's
// closing lasts longer than an epoch.
func lateWorld(t *testing.T) *world {
	w := newWorld(t, 4, 1)
	for _, n := range w.nodes {
		n.backlog = epochLength * 3 / 10
	}
	w.startAll().runUntil(w.cutoff(8))
	return w
}

func (w *world) offer(seq uint64) {
	for _, n := range w.nodes {
		n.change = mesh.CatalogRef{Seq: seq, Root: mesh.Hash{byte(seq)}}
	}
}

// runToAdoption returns the verdict that adopts a change, once every auditor has it.
func (w *world) runToAdoption(seq uint64) (e mesh.Epoch) {
	w.t.Helper()
	for deadline := w.now + 40*epochLength; w.now < deadline; w.runUntil(w.now + time.Second) {
		behind := false
		for _, n := range w.nodes {
			behind = behind || n.base.Adopted.Seq < seq
		}
		if !behind {
			for e = 1; w.sets[e].Adopt.Seq != seq; e++ {
			}
			return e
		}
	}
	w.t.Fatalf("change %d is not adopted by verdict %d", seq, w.nodes[0].base.Epoch)
	return 0
}

func TestAMeshThatIsAlwaysLateAdoptsChanges(t *testing.T) {
	w := lateWorld(t)
	w.offer(9)
	e := w.runToAdoption(9)
	if sealable := w.nodes[0].finalAt[e-1]; sealable < w.cutoff(e)+epochLength/2 {
		t.Fatalf("epoch %d could be sealed in time, at %v", e, sealable)
	}
}

// Scoring reads only the last few versions, and the backlog was audited under an old one.
func TestALateMeshAdoptsOneChangeABacklog(t *testing.T) {
	w := lateWorld(t)
	w.offer(9)
	first := w.runToAdoption(9)
	w.offer(10)
	second := w.runToAdoption(10)
	schedule := w.genesis.Schedule
	if began, known := schedule.Start(second+2).Sub(schedule.Start(1)), w.nodes[0].finalAt[first]; began < known+epochLength/2 {
		t.Fatalf("the second change governs an epoch that began at %v, and the first was final at %v", began, known)
	}
}

func TestABacklogThatIsWorkedOffAdoptsNothing(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.offer(9)
	w.startAll().move(1, w.nodes[:2]...)
	w.runUntil(w.cutoff(6) + epochLength/2)
	w.move(0, w.nodes[:2]...)
	if e := w.runToAdoption(9); e != 7 {
		t.Fatalf("verdict %d adopted the change, not the first one on time", e)
	}
}

// Auditor 3 is slow to show what it has for each epoch, and the others need no seal of its.
func TestABacklogHasTheBatchesOfASlowAuditor(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	w.runUntil(time.Second)
	w.move(1, w.nodes[:2]...)
	w.runUntil(w.cutoff(8))
	healed := w.now
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if from.id != 3 || w.now == healed {
			return p.Message
		}
		if p.Message.Kind() == KindReport {
			w.at(w.now+800*time.Millisecond, func() { w.inject(from, to, p.Epoch, p.Message) })
		}
		if kind := p.Message.Kind(); kind == KindReport || kind == exchange.KindSealed {
			return nil
		}
		return p.Message
	}
	w.move(0, w.nodes[:2]...)
	w.expectFinal(8, w.now+epochLength)
	for e := range mesh.Epoch(8) {
		w.expectBatches(e+1, 8)
	}
}
