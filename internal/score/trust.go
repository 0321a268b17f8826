package score

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// updateTrust moves each auditor's row from the last epoch to this one. Trust
// falls at once, so a lie is discounted in the epoch that it is told, and
// returns by at most r.TrustReturn an epoch. In a thin verdict it stands still:
// who did more or less then shows only whose link came back first.
func (r Rules) updateTrust(auditors []verdict.AuditorRow, c *conduct, thin bool) {
	pre := make([]uint64, len(auditors))
	for seat := range auditors {
		a := &auditors[seat]
		a.Slots, a.Accused = uint32(c.testimonies[seat].reports), c.accused[seat]
		pre[seat] = uint64(a.Trust) + 1 // never all zeros
	}
	if thin || !c.comparable() {
		// Trust stands as it was.
		c.positions = make([]position, c.seats)
		for seat := range auditors {
			c.agree(&auditors[seat], seat, 0)
		}
	} else {
		global := EigenTrust(c.compare(auditors), pre, r.PreTrust)
		usual := max(c.median(global), 1)
		for seat := range auditors {
			a := &auditors[seat]
			a.Trust = uint32(min(mulDiv(global[seat], unit, usual), uint64(a.Trust)+r.TrustReturn, unit))
		}
	}
	for seat := range auditors {
		if a := &auditors[seat]; a.Doubt == verdict.Forked || a.Doubt == verdict.Idle {
			a.Trust = 0
		}
	}
	weigh(auditors)
}

// weigh lets only the f least trusted keep a reduced weight. Trust can thus
// demote but never promote, and any f auditors hold at most f/(n-f) of the
// weight, which is under half.
func weigh(auditors []verdict.AuditorRow) {
	order := make([]*verdict.AuditorRow, len(auditors))
	for seat := range auditors {
		order[seat] = &auditors[seat]
		order[seat].Weight = unit
	}
	slices.SortStableFunc(order, func(a, b *verdict.AuditorRow) int { return cmp.Compare(a.Trust, b.Trust) })
	for _, a := range order[:mesh.Faulty(len(order))] {
		a.Weight = a.Trust
	}
}
