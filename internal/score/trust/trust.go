// Package trust compares the auditors' reports, and gives each auditor a trust and a
// weight. docs/concepts/scoring.md has the formulas. Every version of the rules uses it with
// its own Params, so its results must never change.
package trust

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

const unit = verdict.Unit

// Params are the numbers that a version of the rules chooses.
type Params struct {
	// Return is the most that trust rises in an epoch, of verdict.Unit.
	Return uint64
	// PreTrust is EigenTrust's a, of verdict.Unit.
	PreTrust uint64
	// Bands splits providers for the measure of agreement. A provider moves up a band
	// for each b here such that more than 1/b of its runs failed a planned challenge.
	Bands []int64
	// Squarings is how steeply agreement falls beyond the tolerance: 3 gives the
	// eighth power.
	Squarings int
	// CountsAnyReport compares auditors however few they are, and however little they did.
	CountsAnyReport bool
}

// Update moves each auditor's row from the last epoch to this one. Trust
// falls at once, so a lie is discounted in the epoch that it is told, and
// returns by at most Params.Return an epoch. In a thin verdict it stands still:
// who did more or less then shows only whose link came back first.
func (c *Conduct) Update(auditors []verdict.AuditorRow, thin bool) {
	pre := make([]uint64, len(auditors))
	for seat := range auditors {
		a := &auditors[seat]
		a.Slots, a.Accused = uint32(c.Reports(seat)), c.accused[seat]
		pre[seat] = uint64(a.Trust) + 1 // never all zeros
	}
	if thin || !c.comparable() {
		// Trust stands as it was.
		c.positions = make([]position, c.Seats)
		for seat := range auditors {
			c.agree(&auditors[seat], seat, 0)
		}
	} else {
		global := EigenTrust(c.compare(auditors), pre, c.PreTrust)
		usual := max(c.median(global), 1)
		for seat := range auditors {
			a := &auditors[seat]
			a.Trust = uint32(min(arith.MulDiv(global[seat], unit, usual), uint64(a.Trust)+c.Return, unit))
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
