package exchange

import (
	"slices"
	"time"
)

// Round 0 decides only if a quorum offer the same value. Auditors get seals in different
// orders, so the first quorum of them differs from one to the next. Two rules make the
// union the same all the same. Both are for speed alone.
//
//   - A proved forker's seal is left out, since it names versions that no other seal does.
//   - An auditor waits for a seat that is known to hold something that the union lacks.

// cleanWait is how long an auditor waits for a widely held quorum of seals without a forker's. It covers
// a seal that is Patience late, and its echoes. Offering sooner fails round 0, which costs more.
const cleanWait = 3 * Patience

// chooseSeals picks a quorum or more of diverse seals. wait is how long a better choice is worth.
func (p *Pool) chooseSeals(usable []Seal) (best []Seal, wait time.Duration) {
	clean := slices.DeleteFunc(slices.Clone(usable), func(s Seal) bool { return p.forks[s.Seat] != nil })
	if len(clean) < p.quorum {
		return p.withForkers(usable)
	}
	if p.adoption(clean) != p.adoption(usable) {
		best, wait = p.widelyHeld(usable)
		return best, max(wait, majorityWait)
	}
	if best, wait = p.widelyHeld(clean); wait > majorityWait {
		return p.withForkers(usable)
	}
	if wait == 0 && p.awaitsHolder(best) {
		wait = majorityWait
	}
	return best, wait
}

// withForkers is chooseSeals while no quorum of other seals is widely held.
func (p *Pool) withForkers(usable []Seal) (best []Seal, wait time.Duration) {
	best, wait = p.widelyHeld(usable)
	others := 0
	for seat := range p.peers {
		if p.forks[seat] == nil && p.reaches(seat) {
			others++
		}
	}
	if others < p.quorum {
		return best, max(wait, majorityWait)
	}
	return best, max(wait, cleanWait)
}

// awaitsHolder reports whether the seal of a connected seat would add to the union of these.
// Comparing all the listings takes milliseconds, so it does that only for the first quorum.
func (p *Pool) awaitsHolder(seals []Seal) bool {
	if p.holders == nil {
		p.holders = p.holdersBeyond(seals)
	}
	for _, s := range seals {
		p.holders[s.Seat] = false
	}
	for seat, holds := range p.holders {
		if holds && p.forks[seat] == nil && (p.peers[seat].up || seat == p.cfg.Seat) {
			return true
		}
	}
	return false
}

// holdersBeyond says for each seat whether its seal, or else its draft, names a batch that none of these seals do.
func (p *Pool) holdersBeyond(seals []Seal) []bool {
	united := map[Version]bool{}
	for _, v := range p.versions(p.listingsOf(&Proposal{Seals: seals})) {
		united[v] = true
	}
	leftOut := p.held.Clone()
	for pos := range p.held.EachSet() {
		leftOut.SetTo(pos, !united[Version{pos, p.batches[pos].ID()}])
	}
	holders := make([]bool, p.Seats())
	for seat, s := range p.seals {
		l := p.draftOf(seat)
		if s != nil && p.listings[s.Digest] != nil {
			l = p.listings[s.Digest]
		}
		if l == nil || slices.ContainsFunc(seals, func(s Seal) bool { return s.Seat == seat }) {
			continue
		}
		ours := l.positions.Intersection(leftOut)
		for _, v := range l.others {
			ours.Clear(v.Position)
			holders[seat] = holders[seat] || !united[v]
		}
		holders[seat] = holders[seat] || ours.Any()
	}
	return holders
}
