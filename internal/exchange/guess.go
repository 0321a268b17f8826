package exchange

import (
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Guess returns the set that will be agreed if every seal names what we hold now, and the forked
// versions that its signer's draft names. Forkers' drafts are left out, as their seals will be.
func (p *Pool) Guess(adopt mesh.CatalogRef) *inputs.Set {
	listings := []*listing{{positions: p.held}}
	for seat := range p.Seats() {
		if s := p.lastWord(seat); s != nil {
			listings = append(listings, p.listings[s.Digest])
		}
	}
	set, _, _ := p.unite(listings, p.knownForks(), adopt)
	return set
}

// SealedSoFar returns the set of all usable seals, which must be a quorum. It is a
// guess at the agreed set, while our offer waits for seals that most auditors have.
func (p *Pool) SealedSoFar() *inputs.Set {
	seals := p.usableSeals()
	set, _, _ := p.unite(p.listingsOf(&Proposal{Seals: seals}), p.knownForks(), p.adoption(seals))
	return set
}

// lastWord returns the usable seal or else the usable draft of a seat, if that can add to a guess.
func (p *Pool) lastWord(seat int) *heardSeal {
	for _, s := range [...]*heardSeal{p.seals[seat], p.drafts[seat]} {
		if s != nil && s.usable && p.forkCount > 0 && p.forks[seat] == nil {
			return s
		}
	}
	return nil
}

// An Outlook changes whenever the result of Guess may have. It is cheap to take.
type Outlook struct{ batches, forks, drafts int }

// Outlook returns the present one.
func (p *Pool) Outlook() Outlook {
	o := Outlook{batches: int(p.held.Count()), forks: p.forkCount}
	for seat := range p.Seats() {
		if p.lastWord(seat) != nil {
			o.drafts++
		}
	}
	return o
}

// Complete reports whether every author that reported the last slot but one
// has reported the last, so that nothing more is expected.
func (p *Pool) Complete() bool {
	last := mesh.Slot(p.Slots - 1)
	for seat := range p.Seats() {
		if !p.settled.Test(p.Position(seat, last)) && (last == 0 || p.held.Test(p.Position(seat, last-1))) {
			return false
		}
	}
	return !p.syncing
}
