package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An attack is mounted by the first f auditors on epoch 1.
type attack func(w *world, liars, honest []*node)

func (w *world) mount(a attack) (honest []*node) {
	f := mesh.Faulty(len(w.nodes))
	for _, n := range w.nodes[:f] {
		n.faulty = true
	}
	a(w, w.nodes[:f], w.nodes[f:])
	return w.nodes[f:]
}

// silence stops the liars' own machines from sending the given kinds.
func (w *world) silence(kinds ...exchange.Kind) {
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if from.faulty && (slices.Contains(kinds, p.Message.Kind()) || p.Message.Kind() == KindHolding && slices.Contains(kinds, KindVote)) {
			return nil
		}
		return p.Message
	}
}

func (w *world) lastSlot() mesh.Slot { return mesh.Slot(w.genesis.Schedule.Slots - 1) }

// forkAtCutoff gives every honest auditor its own version of the last slot, too
// late for anti-entropy to notice.
func forkAtCutoff(w *world, liars, honest []*node) {
	w.silence(exchange.KindSealed, KindVote, KindShare, exchange.KindHeaders)
	w.at(epochLength-time.Millisecond, func() { mute(liars) })
	w.at(w.cutoff(1)-2*oneWay, func() {
		for _, liar := range liars {
			for _, n := range honest {
				w.inject(liar, n, 1, &exchange.Batch{Raw: w.sign(liar, 1, w.lastSlot(), uint64(n.id)).Bytes()})
			}
		}
	})
}

// springOnOne shows the last slot to one honest auditor only, just before it
// seals. The liars all claim those batches, and serve none.
func springOnOne(w *world, liars, honest []*node) {
	w.silence(exchange.KindSealed, KindVote, KindShare)
	w.at(epochLength-time.Millisecond, func() { mute(liars) })
	w.at(w.cutoff(1)-oneWay-time.Millisecond, func() {
		for _, liar := range liars {
			w.inject(liar, honest[0], 1, &exchange.Batch{Raw: w.sign(liar, 1, w.lastSlot(), 0).Bytes()})
		}
		sealEverything(w, liars, honest[1:])
	})
	w.at(w.cutoff(1)-2*oneWay, func() { w.silence(exchange.KindSealed, KindVote, KindShare, exchange.KindBatch) })
}

// sealPhantoms names batches that nobody has.
func sealPhantoms(w *world, liars, honest []*node) {
	w.silence(exchange.KindSealed, KindVote, KindShare)
	mute(liars)
	w.at(w.cutoff(1)-2*oneWay, func() { sealEverything(w, liars, honest) })
}

func sealEverything(w *world, liars, to []*node) {
	for _, liar := range liars {
		scope := w.scope(liar, 1)
		seal := exchange.Seal{Seat: int(liar.id), Digest: mesh.Hash{1, byte(liar.id)}}
		seal.Signature = liar.secrets[0].Sign(scope.SealDigest(&seal))
		all := exchange.NewInventory(bitset.New(uint(scope.Positions())).SetAll(), scope.Seats(), scope.Slots)
		for _, n := range to {
			w.inject(liar, n, 1, &exchange.Sealed{Seal: seal, Positions: all})
		}
	}
}

// sealPrivately has every liar fork, and then give each honest auditor a usable
// seal of its own, full of invented hashes for the forkers' slots. Each honest
// union is then different, and large.
func sealPrivately(w *world, liars, honest []*node) {
	scope := w.scope(liars[0], 1)
	listing := func(liar, to *node) (*exchange.Listing, exchange.Seal) {
		l, ids, positions := &exchange.Listing{}, make([]mesh.Hash, scope.Positions()), bitset.New(0)
		for slot := range mesh.Slot(scope.Slots) {
			for seat := range liars {
				pos := scope.Position(seat, slot)
				ids[pos] = mesh.Hash{1, byte(liar.id), byte(to.id), byte(to.id >> 8)}
				l.Explicit = append(l.Explicit, exchange.Version{Position: pos, ID: ids[pos]})
				positions.Set(pos)
			}
		}
		l.Digest, l.Positions = exchange.ListingDigest(ids), exchange.NewInventory(positions, scope.Seats(), scope.Slots)
		seal := exchange.Seal{Seat: int(liar.id), Digest: l.Digest}
		seal.Signature = liar.secrets[0].Sign(scope.SealDigest(&seal))
		return l, seal
	}
	w.silence(exchange.KindSealed, KindVote, KindShare, KindReport)
	silence := w.tamper
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if to.faulty && !from.faulty && p.Message.Kind() == exchange.KindQuery {
			l, _ := listing(to, from)
			w.inject(to, from, 1, l)
		}
		if to.faulty && w.now > epochLength {
			return nil
		}
		return silence(from, to, p)
	}
	w.at(epochLength+time.Second, func() {
		for _, liar := range liars {
			second := w.sign(liar, 1, 0, 1).Bytes()
			for _, n := range honest {
				l, seal := listing(liar, n)
				w.inject(liar, n, 1, &exchange.Batch{Raw: second})
				w.inject(liar, n, 1, &exchange.Sealed{Seal: seal, Positions: l.Positions})
			}
		}
	})
}

// spoilShares sends a signature on the right root that does not verify, and no certificate.
func spoilShares(w *world, _, _ []*node) {
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if s, ok := p.Message.(*Share); ok && from.faulty {
			s.Signature = from.secrets[0].Public().Possession
		}
		return p.Message
	}
}

func mute(nodes []*node) {
	for _, n := range nodes {
		n.mute = true
	}
}

func TestForkersAreProvedAndTheirSealedHashesKept(t *testing.T) {
	w := newWorld(t, 10, 2).startAll()
	honest := w.mount(forkAtCutoff)
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	w.expectBatches(1, 2*len(honest))
	if forks := w.sets[1].Forks; len(forks) != 3 || len(forks[0].Sealed) != 1+len(honest) {
		t.Fatalf("forks: %+v", forks)
	}
}

func TestABatchThatOneHonestAuditorSealedIsFetchedPastLiars(t *testing.T) {
	w := newWorld(t, 10, 2).startAll()
	w.mount(springOnOne)
	w.expectFinal(1, w.cutoff(1)+4*time.Second)
	w.expectBatches(1, 20)
}

func TestSealsThatNameNothingRealAreLeftOut(t *testing.T) {
	w := newWorld(t, 10, 2).startAll()
	honest := w.mount(sealPhantoms)
	w.expectFinal(1, w.cutoff(1)+2*time.Second)
	w.expectBatches(1, 2*len(honest))
}

func TestPrivateSealsFullOfHashesDelayLittle(t *testing.T) {
	w := newWorld(t, 31, 10).startAll()
	honest := w.mount(sealPrivately)
	w.expectFinal(1, w.cutoff(1)+4*time.Second)
	w.expectBatches(1, 10*len(honest))
	if forks := w.sets[1].Forks; len(forks) != 10 || len(forks[0].Sealed) > 10 || honest[0].received[exchange.KindProposal] > 0 {
		t.Fatalf("the liars' seals were proposed: %d forks, the first with %d hashes", len(forks), len(forks[0].Sealed))
	}
}

func TestBadSharesAreFoundAndLeftOut(t *testing.T) {
	w := newWorld(t, 7, 1).startAll()
	honest := w.mount(spoilShares)
	w.expectFinal(1, w.cutoff(1)+time.Second)
	for _, e := range honest[0].events {
		if e.Kind == BadShare && !w.nodes[e.Auditor].faulty {
			t.Errorf("honest auditor %d is blamed", e.Auditor)
		}
	}
	if !honest[0].saw(BadShare) {
		t.Error("no bad share was reported")
	}
}

func TestALiarCannotBlockOrForgeAnAdoption(t *testing.T) {
	for _, lie := range []mesh.CatalogRef{{}, {Seq: 9, Root: mesh.Hash{6}}, {Seq: 99}} {
		w, real := newWorld(t, 7, 1), mesh.CatalogRef{Seq: 9, Root: mesh.Hash{9}}
		for _, n := range w.nodes {
			n.change = real
		}
		w.nodes[0].change, w.nodes[1].change, w.nodes[6].skew = lie, lie, -200*time.Millisecond
		w.startAll().expectFinal(1, w.cutoff(1)+3*time.Second)
		if w.sets[1].Adopt != real {
			t.Errorf("with liars naming %v, the epoch adopted %v", lie, w.sets[1].Adopt)
		}
	}
}

func TestFalseClaimsOfLaterVerdictsAndClocksDelayNothing(t *testing.T) {
	w := newWorld(t, 7, 1).startAll()
	honest := w.mount(func(w *world, liars, honest []*node) {
		w.silence(KindReport, KindAnswer)
		for _, liar := range liars {
			for _, n := range honest {
				w.inject(liar, n, 1000, &Report{Clock: maxClock})
				w.inject(liar, n, 1000, &Answer{Nonce: n.m.cfg.Nonce})
			}
		}
	})
	w.runUntil(w.cutoff(1) - time.Millisecond)
	if honest[0].saw(Sealed) {
		t.Fatal("sealed before cutoff")
	}
	w.expectFinal(1, w.cutoff(1)+time.Second)
}
