package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func (w *world) show(n *node, c *verdict.Certificate) {
	w.call(n, func(m *Machine, now Now) Effects { return m.Prove(now, c) })
}

// restoredAfterTwo returns a mesh that is down, with backups of verdict 1 in place, and verdict 2.
func restoredAfterTwo(t *testing.T) (*world, Verdict) {
	w := newWorld(t, 4, 2).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	var backups []node
	for _, n := range w.nodes {
		backups = append(backups, node{base: n.base, log: slices.Clone(n.log)})
	}
	w.expectFinal(2, w.cutoff(2)+3*time.Second)
	second := w.nodes[0].base
	w.crashAll()
	for i, n := range w.nodes {
		n.base, n.log = backups[i].base, backups[i].log
	}
	return w, second
}

func TestRecentBackupsSignNothingOnceOneIsShownALaterHead(t *testing.T) {
	w, second := restoredAfterTwo(t)
	quorum := w.nodes[:3]
	w.forbidSigning(quorum...)
	w.nodes[0].searching = true
	for _, n := range quorum {
		w.start(n)
	}
	w.runUntil(w.now + time.Second)
	w.show(w.nodes[0], second.Certificate)
	w.call(w.nodes[0], (*Machine).Searched)
	w.runUntil(w.now + time.Second)

	// Neither a restart, nor the archive's word, nor time undoes the proof.
	w.crashAll()
	w.nodes[0].searching = false
	w.startAll().runUntil(w.cutoff(10))
	if taken := w.giveWord(w.nodes...); taken > 0 {
		t.Fatalf("%d took a word that they can disprove", taken)
	}
	w.runUntil(w.cutoff(12))

	w.tamper = nil
	w.publish(w.nodes[3], second)
	w.call(w.nodes[3], func(m *Machine, now Now) Effects { return m.CaughtUp(now, second) })
	w.runUntil(w.now + 5*time.Second)
	w.giveWord(w.nodes...)
	w.expectFinal(12, w.cutoff(14))
}

func TestAHeadThatComesAfterRecoveryStopsTheSigning(t *testing.T) {
	w, second := restoredAfterTwo(t)
	skewAll(w, -epochLength/2)
	if w.startAll().runUntil(w.now + 2*time.Second); !w.nodes[0].saw(Recovered) {
		t.Fatal("it has not recovered")
	}
	w.show(w.nodes[0], second.Certificate)
	if w.runUntil(w.cutoff(5)); slices.ContainsFunc(w.nodes, func(n *node) bool { return n.saw(Sealed) }) {
		t.Fatal("an auditor sealed epoch 2 again")
	}
}

func TestAForgedCertificateStopsNobody(t *testing.T) {
	w, second := restoredAfterTwo(t)
	forged, liar := *second.Certificate, w.nodes[3]
	forged.Root[0] ^= 1
	liar.faulty = true
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if r, ok := p.Message.(*Report); ok && from == liar {
			r.Certificate = &forged
		}
		return p.Message
	}
	delete(w.roots, 2) // as if it had never been final
	w.receipts = nil
	w.startAll().expectFinal(3, w.cutoff(3)+5*time.Second)
}

func TestALiarThatKeepsTheOnlyTableBackStopsNobody(t *testing.T) {
	for shown := range 3 {
		w := newWorld(t, 4, 2).startAll()
		w.expectFinal(1, w.cutoff(1)+3*time.Second)
		// Auditor 2 is away, and only the liar gets a quorum of signatures.
		liar := w.nodes[3]
		w.crash(w.nodes[2])
		w.tamper = func(from, _ *node, p Packet) exchange.Message {
			if from == liar && (p.Message.Kind() == KindShare || liar.base.Epoch == 2) {
				return nil
			}
			return p.Message
		}
		if w.runUntil(w.cutoff(2) + 5*time.Second); liar.base.Epoch != 2 || w.nodes[0].base.Epoch != 1 {
			t.Fatalf("the liar has verdict %d, and the others %d", liar.base.Epoch, w.nodes[0].base.Epoch)
		}
		w.crashAll()
		for _, n := range w.nodes[:3] {
			w.start(n)
		}
		w.show(w.nodes[shown], liar.base.Certificate)
		w.expectFinal(3, w.cutoff(3)+5*time.Second)
		if slices.ContainsFunc(w.nodes[shown].events, func(e Event) bool { return e.Epoch == 2 && (e.Kind == Sealed || e.Kind == Signed) }) {
			t.Errorf("auditor %d signed in epoch 2 after it was shown the head: %v", shown, w.nodes[shown].events)
		}
	}
}

func TestAHeadOfRetiredAuditorsCountsOnlyUntilTheirHandoverIsFetched(t *testing.T) {
	w := stoppedAfterOne(t)
	n := w.nodes[0]
	w.start(n)
	if w.show(n, w.certificate(1000, w.genesis.Charter.Roster)); !n.m.lacksVerdict() {
		t.Fatal("the head did not count before the handover was fetched")
	}
	successors := *w.genesis.Charter
	successors.Roster = slices.Clone(successors.Roster[:1])
	for id := range mesh.AuditorID(3) {
		a, _ := meshtest.Auditor(4 + id)
		successors.Roster = append(successors.Roster, a)
	}
	later := Verdict{Epoch: 5, Next: &successors, After: &successors, Certificate: &verdict.Certificate{Epoch: 5}}
	w.call(n, func(m *Machine, now Now) Effects { return m.CaughtUp(now, later) })
	if s := n.m.Status(w.clock(n)); !s.Seated {
		t.Fatal(s.Why)
	}
}

func TestAFetchedVerdictThatNamesOtherAuditorsCallsForAnotherSearch(t *testing.T) {
	for _, grown := range []bool{false, true} {
		w := stoppedAfterOne(t)
		w.runUntil(w.cutoff(3))
		n, after := w.nodes[0], *w.genesis.Charter
		if newcomer, _ := meshtest.Auditor(4); grown {
			after.Roster = append(slices.Clone(after.Roster), newcomer)
		}
		w.start(n)
		fetched := Verdict{Epoch: 2, Next: w.genesis.Charter, After: &after, Certificate: &verdict.Certificate{Epoch: 2}}
		w.call(n, func(m *Machine, now Now) Effects { return m.CaughtUp(now, fetched) })
		if n.m.doubts() != grown {
			t.Errorf("with a newcomer: %v; it waits for a search: %v", grown, n.m.doubts())
		}
		if w.call(n, (*Machine).Searched); n.m.doubts() {
			t.Error("it still waits after the search")
		}
	}
}

func (w *world) certificate(e mesh.Epoch, signers mesh.Roster) *verdict.Certificate {
	root, shares := mesh.Hash{byte(e)}, map[int]keys.BLSSignature{}
	for seat, a := range signers {
		_, secret := meshtest.Auditor(a.ID)
		shares[seat] = verdict.Sign(secret, w.id, e, root)
	}
	c, err := verdict.NewPanel(w.id, signers).Combine(e, root, shares)
	if err != nil {
		panic(err)
	}
	return &c
}

// The founders sign up to epoch 4, and others from then on. The founders also forge later epochs.
func TestAVerifiedHeadIsNeverForgotten(t *testing.T) {
	const handover, last = 4, 8
	w := newWorld(t, 4, 2)
	successors := *w.genesis.Charter
	successors.Roster = slices.Clone(successors.Roster)
	successors.Roster[3], _ = meshtest.Auditor(4)
	charterOf := func(e mesh.Epoch) *mesh.Charter {
		if e <= handover {
			return w.genesis.Charter
		}
		return &successors
	}
	var verdicts []Verdict
	for e := range mesh.Epoch(last + 1) {
		verdicts = append(verdicts, Verdict{Epoch: e, Next: charterOf(e + 1), After: charterOf(e + 2), Certificate: w.certificate(e, charterOf(e).Roster)})
	}
	forged := []*verdict.Certificate{w.certificate(handover+2, w.genesis.Charter.Roster), w.certificate(1000, w.genesis.Charter.Roster)}
	cfg, now := Config{Genesis: w.genesis, Secrets: w.nodes[0].secrets}, w.clock(w.nodes[0])

	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var log []*verdict.Certificate
		final, shown := mesh.Epoch(1), mesh.Epoch(1)
		m := New(cfg, verdicts[final], Log{})
		for step := 0; step < 12 && final < last; step++ {
			e := final + 1 + mesh.Epoch(rng.IntN(int(last-final)))
			var out Effects
			switch rng.IntN(5) {
			case 0:
				if out = m.Examine(now, verdicts[e].Certificate); e == final+1 || charterOf(e) == charterOf(final+2) {
					shown = max(shown, e)
				}
			case 1:
				out, shown = m.Prove(now, verdicts[min(e, handover)].Certificate, verdicts[e].Certificate), max(shown, e)
			case 2:
				out = m.Examine(now, forged[rng.IntN(len(forged))])
			case 3:
				final++
				out = m.CaughtUp(now, verdicts[final])
			case 4:
				m = New(cfg, verdicts[final], Log{Certificates: log})
			}
			log = append(log, out.Certificates...)
			for _, open := range m.open {
				if open.Epoch <= shown && open.seated() {
					t.Fatalf("seed %d: it may sign epoch %d, although it has verified the head of %d", seed, open.Epoch, shown)
				}
			}
			if final >= max(shown, handover) && m.lacksVerdict() {
				t.Fatalf("seed %d: retired auditors stop it at verdict %d", seed, final)
			}
		}
	}
}
