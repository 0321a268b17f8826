package v1to4

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// An auditor is cut off if it accuses too many of the providers that should have
// answered it, and at least cutOffLeast of them: one provider alone must not be able
// to discount the auditors that it shuts out.
const (
	cutOffLeast = 2
	// cutOffPercent is of the providers that others reached in the epoch. It is high,
	// since flaky providers are accused by chance over a whole epoch.
	cutOffPercent = 75
	// returnPercent counts only silence while the auditor was away. Fewer silences
	// than this would fail nobody.
	returnPercent = 100 / mesh.FailLine
)

// reach finds the auditors that had their peers and hardly any provider, which
// no auditor can tell for itself. Their reports still count, since voiding reads
// by their outcome would break promise 4. But they are no accusers, so a failure
// that rests on them and on f liars is disputed.
//
// A provider was reached if more than f auditors, and so an honest one, reported on
// it without a failure. If all auditors come back from a break before the providers
// do, no quorum has reached any, and those that the last verdict did not fail stand in. With no break, silence from every
// provider is their outage, and nobody is cut off.
//
// Providers need not all return at once. So under the revised rules an auditor is also no
// accuser of a provider that was mostly silent to it while it was away. That spares one
// that is really gone for an epoch, or for as long as verdicts are thin. An auditor that
// never asked most runs spares nobody so: every slot of its counts as a break, even if
// those runs are only of providers that have lost everything.
type reach struct {
	hearing           *tally.Hearing
	reached, expected providerSet
	witnessed         bool // a whole quorum reached some provider

	mayBeLate []bool // by provider
	returned  []bool // by seat: it was away, and asked at least half of the runs

	accused []int // by seat: of the providers that were reached

	failed   []*verdict.ProviderRow // in this epoch
	accusers []uint64               // for each of failed in turn, a bit for each seat
}

// providerSet has some of a hearing's providers.
type providerSet struct {
	has  []bool // by ID
	size int
}

func (s *providerSet) add(p int) { s.has[p], s.size = true, s.size+1 }

// newReach takes the last verdict's rows.
func newReach(r Rules, s *tally.Hearing, rows *epoch.Rows) *reach {
	last := rows.Providers
	c, providers := &reach{hearing: s, accused: make([]int, s.Seats)}, s.Layout.Providers()
	c.reached.has, c.expected.has = make([]bool, providers), make([]bool, providers)
	c.mayBeLate, c.returned = make([]bool, providers), make([]bool, s.Seats)
	for seat := range s.Seats {
		c.returned[seat] = r.Revised && s.SilentRuns(seat) > 0 && s.Returned(seat) && s.AskedHalf(seat)
	}
	for p := range min(len(last), providers) {
		if s.Layout[p+1] > s.Layout[p] && !last[p].ProvenFailed() {
			c.expected.add(p)
			c.mayBeLate[p] = rows.AfterThin || !last[p].Standing.Failed()
		}
	}
	return c
}

func tooMany(accused, of, percent int) bool {
	return accused >= cutOffLeast && 100*accused > percent*of
}

// add enters a judged provider, with its accusers as a bit for each seat.
func (c *reach) add(p int, row *verdict.ProviderRow, accusers []uint64) {
	if row.Standing.Failed() && !row.Unverified {
		c.failed, c.accusers = append(c.failed, row), append(c.accusers, accusers...)
		c.spareLate(p, c.accusers[len(c.accusers)-len(accusers):])
	}
	if int(row.Reporters-row.Accusers) <= mesh.Faulty(len(c.accused)) {
		return
	}
	c.reached.add(p)
	c.witnessed = c.witnessed || int(row.Reporters-row.Accusers) >= mesh.Quorum(len(c.accused))
	for i, seats := range accusers {
		for ; seats != 0; seats &= seats - 1 {
			c.accused[64*i+bits.TrailingZeros64(seats)]++
		}
	}
}

// spareLate takes from p's accusers those that it may only have returned later than.
func (c *reach) spareLate(p int, accusers []uint64) {
	for seat, returned := range c.returned {
		if returned && c.mayBeLate[p] && c.hearing.MostlySilentAway(seat, p) {
			accusers[seat/64] &^= 1 << (seat % 64)
		}
	}
}

// dispute marks the failures that have f accusers or fewer, not counting the
// auditors that were cut off. It returns their seats.
func (c *reach) dispute() (cutOff []int) {
	discounted := make([]uint64, (len(c.accused)+63)/64)
	up := c.reached
	if !c.witnessed {
		up = c.expected
	}
	among := c.hearing.ProviderSet(up.has)
	for seat, accused := range c.accused {
		// Nearly always there are too few silent runs, let alone providers.
		deaf := tooMany(c.hearing.SilentRuns(seat), up.size, returnPercent) && tooMany(c.hearing.SilentOnReturn(seat, among), up.size, returnPercent)
		if deaf || tooMany(accused, c.reached.size, cutOffPercent) {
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
