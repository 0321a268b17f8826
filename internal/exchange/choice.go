package exchange

import (
	"slices"
	"time"
)

// A proved forker's seal is left out of an offer, since it names versions that no other seal
// does, and its signer may show each auditor another one. This is for speed alone.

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
