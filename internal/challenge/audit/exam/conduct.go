package exam

import (
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// recentPasses is how far back a provider's conduct goes, in reads that it
	// served. No record, however long, counts for more.
	recentPasses = 32
	// maxFailures bounds those that are kept for one provider.
	maxFailures = 32
	// maxCured is how many cured failures count after they are no longer recent.
	maxCured = 16
	// At a provider that is losing copies, chanceShare of the failures are put down to
	// chance, while they are at most mostLostShare of the passes.
	chanceShare   = 0.125
	mostLostShare = 0.5
)

// conduct is how each provider has lately answered this auditor's own reads,
// which no liar can touch. It tells how often reads there fail by chance.
type conduct struct {
	passes  []uint32 // by provider, since the auditor started
	trouble map[mesh.ProviderID]*trouble
}

// trouble is the part of a provider's conduct that only failures need.
type trouble struct {
	failures []failure // oldest first
	// cured counts the failures on copies that were served when asked for again, and
	// halves with each epoch. Only the passes of witnesses age it, since others may come by another path.
	cured     float64
	witnesses witnesses
	// proved says that a test has lately shown one of its copies to be lost.
	proved bool
	// lastAfter is how many passes came before the last failure.
	lastAfter uint32
	// If that was bad data, so was every answer from the slot refusedFrom up to it.
	refusedFrom mesh.SlotNumber
	refusing    bool
}

// failure is a read that failed.
type failure struct {
	item  mesh.ItemID // zero once it is cured
	after uint32      // so many passes
}

func (c *conduct) passesOf(p mesh.ProviderID) *uint32 {
	if short := int(p) + 1 - len(c.passes); short > 0 {
		c.passes = append(c.passes, make([]uint32, short)...)
	}
	return &c.passes[p]
}

func (c *conduct) notePass(p mesh.ProviderID) { *c.passesOf(p)++ }

func (c *conduct) troubleOf(p mesh.ProviderID) *trouble {
	if c.trouble[p] == nil {
		c.trouble[p] = new(trouble)
	}
	return c.trouble[p]
}

// noteFailure takes a read that failed in a slot.
func (c *conduct) noteFailure(t batch.Target, outcome mesh.Outcome, slot mesh.SlotNumber) {
	r, passes := c.troubleOf(t.Provider), *c.passesOf(t.Provider)
	if len(r.failures) == maxFailures {
		r.failures = slices.Delete(r.failures, 0, 1)
	}
	r.failures = append(r.failures, failure{t.Item, passes})
	if !r.refusing || r.lastAfter != passes {
		r.refusedFrom, r.lastAfter = slot, passes
	}
	r.refusing = outcome == mesh.BadData
}

// noteCure records that a range which had failed was served after all.
func (c *conduct) noteCure(t batch.Target) {
	r := c.troubleOf(t.Provider)
	for i := range r.failures {
		if f := &r.failures[i]; f.item == t.Item {
			f.item, r.cured = mesh.ItemID{}, min(r.cured+1, maxCured)
		}
	}
}

// noteLoss drops the failures on a copy that has proved lost: they were not by chance.
func (c *conduct) noteLoss(t batch.Target) {
	c.forget(t)
	c.troubleOf(t.Provider).proved = true
}

// forget drops the failures on a copy that has not been served since.
func (c *conduct) forget(t batch.Target) {
	if r := c.trouble[t.Provider]; r != nil {
		r.failures = slices.DeleteFunc(r.failures, func(f failure) bool { return f.item == t.Item })
	}
}

// unserved returns how many of p's copies have failed since it last served one.
func (c *conduct) unserved(p mesh.ProviderID) int {
	copies := map[mesh.ItemID]bool{}
	if r := c.trouble[p]; r != nil {
		for _, f := range r.failures {
			if f.after == *c.passesOf(p) {
				copies[f.item] = true
			}
		}
	}
	return len(copies)
}

// beside returns how many recent reads of t's provider were served, and how many
// failed that were neither of t's copy nor of one that is known to be lost.
//
// If the provider has lost copies, and no failure there has lately been cured, its
// failures are more likely to be further losses than chance. Then they count for less,
// unless they are so many that a cure could not be expected. Losing says which.
func (c *conduct) beside(t batch.Target, known *agenda.Agenda) (others sample, losing bool) {
	passes, r := *c.passesOf(t.Provider), c.trouble[t.Provider]
	if others.served = float64(min(passes, recentPasses)); r == nil {
		return others, false
	}
	for _, f := range r.failures {
		if passes-f.after < recentPasses && f.item != t.Item && !known.Lost(batch.Target{Provider: t.Provider, Item: f.item}) {
			others.failed++
		}
	}
	if losing = r.cured == 0 && (r.proved || known.Losses(t.Provider) > 0) && others.failed <= others.served*mostLostShare; losing {
		others.failed *= chanceShare
	}
	others.failed = max(others.failed, r.cured)
	return others, losing
}

// servedLast reports whether p has served a read since the last that failed.
func (c *conduct) servedLast(p mesh.ProviderID) bool {
	r := c.trouble[p]
	return r == nil || r.lastAfter != *c.passesOf(p)
}

// refusedFor returns for how many slots up to now p has given bad data and nothing else.
func (c *conduct) refusedFor(p mesh.ProviderID, now mesh.SlotNumber) int {
	if r := c.trouble[p]; r != nil && r.refusing && r.lastAfter == *c.passesOf(p) && now > r.refusedFrom {
		return int(now - r.refusedFrom)
	}
	return 0
}

// age is called for each verdict.
func (c *conduct) age() {
	for p, r := range c.trouble {
		r.failures = slices.DeleteFunc(r.failures, func(f failure) bool { return c.passes[p]-f.after >= recentPasses })
		r.witnesses.served /= 2
		r.cured, r.proved = math.Floor(r.cured/2), false
		if r.cured == 0 && len(r.failures) == 0 {
			delete(c.trouble, p)
		}
	}
}
