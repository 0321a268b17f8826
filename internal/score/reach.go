package score

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor is cut off if it accuses too many of the providers that should have
// answered it, and at least cutOffLeast of them: one provider alone must not be able
// to discount the auditors that it shuts out.
const (
	cutOffLeast = 2
	// cutOffPercent is of the providers that others reached in the epoch. It is high,
	// since flaky providers are accused by chance over a whole epoch.
	cutOffPercent = 75
	// returnPercent is of the providers that had not failed before, and counts only
	// silence while the auditor was away. Fewer silences than this would fail nobody.
	returnPercent = 100 / mesh.FailLine
)

// reach finds the auditors that had their peers and hardly any provider, which
// no auditor can tell for itself. Their reports still count, since voiding reads
// by their outcome would break promise 4. But they are no accusers, so a failure
// that rests on them and on f liars is disputed.
//
// A provider was reached if more than f auditors, and so an honest one, reported on
// it without a failure. If all auditors come back from a break before the providers
// do, none was, and the last verdict stands in. With no break, silence from every
// provider is their outage, and nobody is cut off.
type reach struct {
	cutOff []bool // by seat: on its return from a break

	reached int
	accused []int // by seat: of the providers that were reached

	failed   []*verdict.ProviderRow // in this epoch
	accusers []uint64               // for each of failed in turn, a bit for each seat
}

// newReach takes the last verdict's rows.
func newReach(s *Sheet, last []verdict.ProviderRow) *reach {
	c := &reach{cutOff: make([]bool, s.seats), accused: make([]int, s.seats)}
	expected, count := make([]bool, s.layout.Providers()), 0
	for p := range min(len(last), len(expected)) {
		if s.layout[p+1] > s.layout[p] && !last[p].ProvenFailed() {
			expected[p], count = true, count+1
		}
	}
	for seat := range c.cutOff {
		// Nearly always there are too few silent runs, let alone providers.
		c.cutOff[seat] = tooMany(s.testimonies[seat].silent.count(), count, returnPercent) && tooMany(s.silentOnReturn(seat, expected), count, returnPercent)
	}
	return c
}

func tooMany(accused, of, percent int) bool {
	return accused >= cutOffLeast && 100*accused > percent*of
}

// add enters a judged provider, with its accusers as a bit for each seat.
func (c *reach) add(row *verdict.ProviderRow, accusers []uint64) {
	if row.Standing.Failed() && !row.Unverified {
		c.failed, c.accusers = append(c.failed, row), append(c.accusers, accusers...)
	}
	if int(row.Reporters-row.Accusers) <= mesh.Faulty(len(c.accused)) {
		return
	}
	c.reached++
	for i, seats := range accusers {
		for ; seats != 0; seats &= seats - 1 {
			c.accused[64*i+bits.TrailingZeros64(seats)]++
		}
	}
}

// dispute marks the failures that have f accusers or fewer, not counting the
// auditors that were cut off. It returns their seats.
func (c *reach) dispute() (cutOff []int) {
	discounted := make([]uint64, (len(c.accused)+63)/64)
	for seat, accused := range c.accused {
		if c.cutOff[seat] || tooMany(accused, c.reached, cutOffPercent) {
			cutOff = append(cutOff, seat)
			discounted[seat/64] |= 1 << (seat % 64)
		}
	}
	for k, row := range c.failed {
		accusers := 0
		for i, seats := range discounted {
			accusers += bits.OnesCount64(c.accusers[k*len(discounted)+i] &^ seats)
		}
		row.Disputed = accusers <= mesh.Faulty(len(c.accused))
	}
	return cutOff
}
