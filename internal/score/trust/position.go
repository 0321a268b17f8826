package trust

import "github.com/auditmesh/auditmesh/internal/format/verdict"

const (
	oneTolerance = 1 << 10
	// fullHerding is the herding from which this epoch's bands count in full.
	fullHerding = oneTolerance / 2
)

// A position is how far an auditor is from the median one, in tolerances: in each
// group of the last epoch's bands, in herding, and in each group of this epoch's.
type position [2*maxGroups + 1]int64

// maxGroups is two for each band, of which no version of the rules has over four.
const maxGroups = 8

// usual is the median auditor's position.
var usual = new(position)

// locate sets every seat's position.
//
// This epoch's bands show slander best, since it moves its victims into a band
// of their own. But a few liars that copy an honest auditor do the same to the
// providers that it accuses. So those bands count only as far as an auditor is in
// a herd, and the last epoch's, which no copying can bias, count for everyone.
func (c *Conduct) locate() {
	c.positions = make([]position, c.Seats)
	c.measure(c.before, 0)
	witness := make([]bool, len(c.positions))
	for seat := range c.positions {
		witness[seat] = c.present(seat) && c.closeness(&c.positions[seat], usual) >= witnessCloseness
	}
	c.measure(c.now, maxGroups+1)
	for seat, herding := range c.herding(witness) {
		p := &c.positions[seat]
		p[maxGroups] = int64(herding)
		for k := maxGroups + 1; k < len(p); k++ {
			p[k] = p[k] * int64(min(herding, fullHerding)) / fullHerding
		}
	}
}

// An auditor's count may lie so many standard deviations, and so many accusations more, from the median.
const toleratedDeviations, toleratedAccusations = 5, 5

// measure fills in the positions for some groups, from an index on.
func (c *Conduct) measure(groups []group, first int) {
	for k, g := range groups {
		m := c.median(g.accused)
		// Each of the three bounds an honest count's variance;
		// liars can inflate the last, but not the other two.
		tolerance := toleratedDeviations*sqrt(min(m, g.size-m, g.variance)*accusation) + toleratedAccusations*accusation
		for seat, count := range g.accused {
			c.positions[seat][first+k] = int64(count*oneTolerance/tolerance) - int64(m*oneTolerance/tolerance)
		}
	}
}

// leaning says which way p differs most from the usual.
func (p *position) leaning() verdict.Doubt {
	doubt, most := verdict.NoDoubt, int64(0)
	for _, d := range p {
		if d > most {
			doubt, most = verdict.OverAccuses, d
		} else if -d > most {
			doubt, most = verdict.Covers, -d
		}
	}
	return doubt
}

// closeness is unit for positions within one tolerance of each other, and falls
// steeply beyond. The distance is over all groups at once: by the worst group
// alone, liars could hide by spreading their lies over several.
func (c *Conduct) closeness(p, q *position) uint64 {
	const within = oneTolerance * oneTolerance
	var squared uint64
	for k := range p {
		d := uint64(min(max(p[k]-q[k], q[k]-p[k]), within))
		squared += d * d
	}
	if squared <= within {
		return unit
	}
	closeness := within * unit / squared
	for range c.Squarings - 1 {
		closeness = closeness * closeness / unit
	}
	return closeness
}
