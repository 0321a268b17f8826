package exam

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A provider that has lost 40% of its copies fails as many random reads as one that drops
// 40% of requests. What tells them apart is asking again for a copy that it has served: chance
// fails that as often as any other, and loss does not. Such a copy is a witness.

const (
	// maxWitnesses is how many are kept for a provider that has lately failed a read.
	maxWitnesses = 8
	// leastWitnessed is how often they must have been served to stand for the provider's conduct.
	leastWitnessed = 8
)

// witnesses is the copies that a provider has lately served.
type witnesses struct {
	copies []batch.Target // oldest first
	// served counts the passes when one was asked for again, up to recentPasses. It halves
	// with each epoch, as does trouble.cured, which counts the failures.
	served int
}

func (w *witnesses) remove(item mesh.ItemID) {
	w.copies = slices.DeleteFunc(w.copies, func(t batch.Target) bool { return t.Item == item })
}

// WantsWitness reports whether the examiner has use for a copy that p has just served.
func (x *Examiner) WantsWitness(p mesh.ProviderID) bool {
	r := x.conduct.trouble[p]
	return r != nil && len(r.witnesses.copies) < maxWitnesses
}

// Witness takes a range that has just been served.
func (x *Examiner) Witness(t batch.Target) {
	if r := x.conduct.trouble[t.Provider]; r != nil {
		w := &r.witnesses
		w.remove(t.Item)
		w.copies = append(w.copies[max(0, len(w.copies)+1-maxWitnesses):], t)
	}
}

// noteWitnessed takes what asking for a witness met.
func (c *conduct) noteWitnessed(t batch.Target, outcome mesh.Outcome) {
	switch r := c.troubleOf(t.Provider); {
	case outcome == mesh.Pass && r.witnesses.served < recentPasses:
		r.witnesses.served++
	case outcome == mesh.Pass:
		// The failures must fade as the passes do. Or a few in hundreds of reads, as at a provider
		// with a hole in each copy, would add up to a third, and no test could rule chance out.
		r.cured *= 1 - 1.0/recentPasses
	case outcome.Failed():
		r.witnesses.remove(t.Item)
		r.cured = min(r.cured+1, maxCured)
	}
}

// witnessed returns how the reads of p have fared that were sure to be of intact copies,
// and whether they are enough to go by.
func (c *conduct) witnessed(p mesh.ProviderID) (sample, bool) {
	r := c.trouble[p]
	if r == nil {
		return sample{}, false
	}
	return sample{float64(r.witnesses.served), r.cured}, r.witnesses.served >= leastWitnessed
}

// witness returns a fresh range of a witness, if one suits as a control, and the exam is
// hasty or its provider has failed on other copies.
func (e *Exam) witness() (batch.Target, bool) {
	r := e.x.conduct.trouble[e.target.Provider]
	if r == nil || !e.hasty && !slices.ContainsFunc(r.failures, func(f failure) bool { return f.item != e.target.Item }) {
		return batch.Target{}, false
	}
	order := e.x.now.Rand.Perm(len(r.witnesses.copies))
	if e.hasty { // the newest is the least likely to have gone with the exam's copy
		slices.SortFunc(order, func(i, j int) int { return j - i })
	}
	for _, i := range order {
		t := e.asLong(e.x.randomLot().Within(r.witnesses.copies[i]))
		if t.Item != e.target.Item && !e.x.gone(t) && !e.x.Agenda.Claimed(t) && (!e.silent || answerBytes(t) >= answerBytes(e.target)) {
			return t, true
		}
	}
	return batch.Target{}, false
}
