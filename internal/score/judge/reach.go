package judge

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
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
// provider is their outage, unless some auditor says otherwise: see blocked.
//
// Providers need not all return at once. So an auditor is also no
// accuser of a provider that was mostly silent to it while it was away. From rules 6 on,
// the auditor ends that by reporting a second failure of those runs. An auditor that
// never asked most runs spares nobody so: every slot of its counts as a break, even if
// those runs are only of providers that have lost everything.
type reach struct {
	hearing           *tally.Hearing
	reached, expected providerSet
	witnessed         bool // a whole quorum reached some provider

	mayBeLate []bool   // by provider
	returned  []uint64 // a bit for each seat that was away, and asked at least half of the runs

	accused []int // by seat: of the providers that were reached

	failed    []*verdict.ProviderRow // in this epoch
	failedIDs []int
	accusers  []uint64 // for each of failed in turn, a bit for each seat

	steady  []uint64 // a bit for each seat that had no break
	vouched []bool   // by provider: such a seat does not accuse it. It is kept only while none is reached.
}

// providerSet has some of a hearing's providers.
type providerSet struct {
	has  []bool // by ID
	size int
}

func (s *providerSet) add(p int) { s.has[p], s.size = true, s.size+1 }

// newReach takes the last verdict's rows.
func newReach(s *tally.Hearing, rows *epoch.Rows) *reach {
	last := rows.Providers
	c, providers := &reach{hearing: s, accused: make([]int, s.Seats)}, s.Layout.Providers()
	c.reached.has, c.expected.has = make([]bool, providers), make([]bool, providers)
	c.mayBeLate, c.returned = make([]bool, providers), make([]uint64, (s.Seats+63)/64)
	c.vouched = make([]bool, len(last)) // which also has the providers that this verdict adds
	for seat := range s.Seats {
		if s.SilentRuns(seat) > 0 && s.Returned(seat) && s.AskedHalf(seat) {
			c.returned[seat/64] |= 1 << (seat % 64)
		}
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
	if int(row.Reporters-row.Accusers) <= mesh.Faulty(len(c.accused)) {
		c.vouched[p] = c.reached.size == 0 && row.Reporters > row.Accusers && c.anySteadyBeside(accusers)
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

// anySteadyBeside reports whether an auditor with no break is missing from the accusers.
func (c *reach) anySteadyBeside(accusers []uint64) bool {
	if c.steady == nil {
		c.steady = make([]uint64, len(accusers))
		for seat := range c.accused {
			if !c.hearing.Returned(seat) {
				c.steady[seat/64] |= 1 << (seat % 64)
			}
		}
	}
	for i, seats := range c.steady {
		if seats&^accusers[i] != 0 {
			return true
		}
	}
	return false
}

// blocked returns a bit for each auditor that may be behind a firewall with most of the others.
//
// No provider is then reached, the blocked auditors lose most of their runs at once, and the few
// others vouch for the providers. Those few may be liars, so the providers still fail. The
// dispute holds up no repair, since a mesh with no provider in reach has nowhere to copy to.
func (c *reach) blocked() []uint64 {
	seats := make([]uint64, (len(c.accused)+63)/64)
	providers, runs := 0, 0
	for k, row := range c.failed {
		if c.vouched[c.failedIDs[k]] {
			providers, runs = providers+1, runs+int(row.Runs)
		}
	}
	if c.reached.size > 0 || providers < cutOffLeast {
		return seats
	}
	for seat := range c.accused {
		if tooMany(c.hearing.SilentAtOnce(seat), runs, cutOffPercent) {
			seats[seat/64] |= 1 << (seat % 64)
		}
	}
	return seats
}

// addFailure enters a provider that fails in this epoch, with a bit for each seat that can prove that.
func (c *reach) addFailure(p int, row *verdict.ProviderRow, provers []uint64) {
	c.failed, c.accusers = append(c.failed, row), append(c.accusers, provers...)
	c.failedIDs = append(c.failedIDs, p)
}

// spareLate removes from each failed provider's accusers the auditors that came back from an
// outage before it did, since their failures do not show that it is at fault.
func (c *reach) spareLate(unlessAgain bool) {
	var providers, places []int
	for k, p := range c.failedIDs {
		if p < len(c.mayBeLate) && c.mayBeLate[p] {
			providers, places = append(providers, p), append(places, k)
		}
	}
	words := len(c.returned)
	for i, seats := range c.hearing.ReturnedLate(providers, c.returned, unlessAgain) {
		c.accusers[places[i/words]*words+i%words] &^= seats
	}
}

// spareSmallSides clears the accusers of each silent provider that may have been on the small side
// of a split, since more than f auditors of that side do not accuse it.
func (c *reach) spareSmallSides() {
	for _, side := range c.hearing.SmallSides() {
		for k, p := range c.failedIDs {
			accusers, others := c.accusers[k*len(side):][:len(side)], 0
			for i, seats := range side {
				others += bits.OnesCount64(seats &^ accusers[i])
			}
			if others > mesh.Faulty(len(c.accused)) && c.expected.has[p] && c.failed[k].BadData == 0 {
				clear(accusers)
			}
		}
	}
}

// dispute marks the failures that have f accusers or fewer, not counting the
// auditors that were cut off. It returns their seats.
func (c *reach) dispute(r rules.Challenges) (cutOff []int) {
	if r.SparesSmallSides {
		c.spareSmallSides()
	}
	c.spareLate(r.ReadsSecondFailures)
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
	blocked := c.blocked()
	for k, row := range c.failed {
		accusers := 0
		for i, seats := range discounted {
			if c.vouched[c.failedIDs[k]] {
				seats |= blocked[i]
			}
			accusers += bits.OnesCount64(c.accusers[k*len(discounted)+i] &^ seats)
		}
		row.Disputed = accusers <= mesh.Faulty(len(c.accused))
	}
	return cutOff
}
