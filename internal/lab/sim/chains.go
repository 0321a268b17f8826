package sim

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Chains says which changes the archive signs, if they leave the charter alone.
type Chains int

const (
	// NoChain has none.
	NoChain Chains = iota
	// OneChain has one in the middle of each epoch, and one that races its cutoff, in the calm too.
	OneChain
	// TwoChains has two rival chains, which grow like that during the storm.
	TwoChains
	// WaitingRival is TwoChains, but at most f auditors have the second, and no seal may name it.
	WaitingRival
)

// holding is the changes on a process's disk.
type holding struct {
	chain  byte
	newest uint64
}

func changeOf(chain byte, seq uint64) mesh.CatalogRef {
	if seq == 0 {
		return mesh.CatalogRef{}
	}
	return mesh.CatalogRef{Seq: seq, Root: mesh.Hash{chain, byte(seq), byte(seq >> 8)}}
}

func chainOf(ref mesh.CatalogRef) byte { return ref.Root[0] }

// planChanges gives each process a chain, and has the archive begin to sign.
func (w *world) planChanges() {
	for i, at := range w.rng.Perm(len(w.processes)) {
		if w.Chains == TwoChains && w.chance(0.5) || w.Chains == WaitingRival && i < mesh.Faulty(w.Auditors) {
			w.processes[at].holds.chain = 1
		}
	}
	w.signChanges(1)
}

// signChanges delivers changes 2e-1 and 2e, and plans those of the next epoch.
func (w *world) signChanges(e mesh.Epoch) {
	for _, p := range w.processes {
		deliver := func(seq uint64) func() { return func() { p.holds.newest = max(p.holds.newest, seq) } }
		spread := 4 * maxLatency
		if cutoff(e) < w.Storm {
			spread = pick(w.rng, spread, epochLength)
		}
		w.at(cutoff(e)-epochLength/2+w.upTo(spread), deliver(2*uint64(e)-1))
		if w.Chains == OneChain || cutoff(e) < w.Storm {
			w.at(cutoff(e)+w.between(-spread, spread), deliver(2*uint64(e)))
		}
	}
	w.at(cutoff(e), func() { w.signChanges(e + 1) })
}

// nameChange returns the change that the process seals. A liar names old, rival and invented ones.
func (p *process) nameChange(adopted mesh.CatalogRef, limit uint64) mesh.CatalogRef {
	w := p.w
	if adopted.Seq > 0 {
		p.holds.chain = chainOf(adopted)
	}
	seq := min(p.holds.newest, limit)
	switch {
	case p.liar && w.chance(0.5):
		return changeOf(pick[byte](w.rng, 0, 1, 2), min(w.rng.Uint64N(p.holds.newest+3), limit))
	case w.Chains == WaitingRival && p.holds.chain == 1:
		return mesh.CatalogRef{}
	}
	if !p.liar {
		w.monitor.named[changeOf(p.holds.chain, seq)] = true
	}
	return changeOf(p.holds.chain, seq)
}

// join moves the process to the chain of a favoured change.
func (p *process) join(favoured mesh.CatalogRef) {
	if !p.w.monitor.named[favoured] {
		p.w.failf("adoption: %v favours change %d, which only liars named", p, favoured.Seq)
	}
	if chainOf(favoured) != p.holds.chain {
		p.w.note(p, "joined the other chain", favoured.Seq)
		p.holds.chain = chainOf(favoured)
	}
}

// checkAdoption checks that a verdict extends the adopted chain, and only by an honest auditor's word.
func (m *monitor) checkAdoption(prev, now mesh.CatalogRef) {
	if now == prev {
		return
	}
	m.w.seen["change adopted"]++
	if !m.named[now] || prev.Seq > 0 && chainOf(prev) != chainOf(now) {
		m.w.failf("adoption: %v follows %v, though it is of another chain or only liars named it", now, prev)
	}
}

// checkAdopted checks that a verdict of the calm adopts the change from the middle of its
// epoch. A liar that speaks may win a round with seals that adopt less.
func (m *monitor) checkAdopted(e mesh.Epoch) {
	quiet := !slices.ContainsFunc(m.w.Liars, func(name string) bool { return name != "mute" })
	if got := m.final(e).Adopted.Seq; quiet && got < 2*uint64(e)-1 {
		m.w.failf("adoption: epoch %d ran in the calm, and adopts change %d, though all had change %d %v before its cutoff",
			e, got, 2*e-1, epochLength/2-4*maxLatency)
	}
}
