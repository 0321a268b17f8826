package trust

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// accusation is one accusation in the fixed point of Conduct's counts.
const accusation = 256

// Conduct is how each auditor's reports compare with the others'. Providers are
// grouped by whether they failed and by how widely they were accused. Honest
// auditors then accuse nearly the same number in each group, whereas those that
// liars slander or cover for gather in groups where the liars stand out.
type Conduct struct {
	Params
	*tally.Hearing
	baseRuns int64 // the fewest runs that any provider has

	// Each provider is in one group by its band of the last epoch, and in one by
	// its band of this epoch.
	before, now []group
	disputes
	positions []position // by seat
	accused   []uint32   // by seat: providers
}

type group struct {
	size     uint64   // the count of an auditor that accuses every run
	variance uint64   // of a count, if every auditor accused each provider as often as the average one
	accused  []uint64 // by seat
}

// NewConduct returns the conduct of a hearing's auditors, with no provider added yet.
func NewConduct(r Params, s *tally.Hearing) *Conduct {
	n := s.Seats
	c := &Conduct{Params: r, Hearing: s, accused: make([]uint32, n)}
	for range 2 * (len(r.Bands) + 1) {
		c.before, c.now = append(c.before, group{accused: make([]uint64, n)}), append(c.now, group{accused: make([]uint64, n)})
	}
	for p := range s.Layout.Providers() {
		if runs := int64(s.Layout[p+1] - s.Layout[p]); runs > 0 && (c.baseRuns == 0 || runs < c.baseRuns) {
			c.baseRuns = runs
		}
	}
	return c
}

// Band returns how widely the provider in a row was accused.
func (r Params) Band(row *verdict.ProviderRow) (band int) {
	for _, b := range r.Bands {
		if b*int64(row.EndedRuns) > int64(row.Reporters)*int64(row.Runs) {
			band++
		}
	}
	return band
}

// Add enters one judged provider, with its band in the last verdict.
// Each provider weighs the same whatever its
// size, or one large provider could frame an auditor by shutting it out.
func (c *Conduct) Add(row *verdict.ProviderRow, lastBand int, marks []tally.Mark, accusers []uint64) {
	if row.Reporters == 0 {
		return
	}
	runs, failed := int64(row.Runs), 0
	if row.Standing.Failed() {
		failed = 1
	}
	before, now := &c.before[2*lastBand+failed], &c.now[2*c.Band(row)+failed]
	size := uint64(c.baseRuns * accusation)
	before.size, now.size = before.size+size, now.size+size
	if row.Accusers == 0 {
		return
	}
	share := arith.MulDiv(row.Silences+row.BadData, unit, uint64(row.Reporters)*uint64(runs))
	variance := arith.MulDiv(size, share*(unit-share), unit*unit)
	before.variance, now.variance = before.variance+variance, now.variance+variance
	perRun := c.baseRuns * accusation << 16 / runs
	accused, countsBefore, countsNow := c.accused[:len(marks)], before.accused[:len(marks)], now.accused[:len(marks)]
	for i, seats := range accusers {
		for ; seats != 0; seats &= seats - 1 {
			seat := 64*i + bits.TrailingZeros64(seats)
			count := uint64(perRun >> 16)
			if runs > 1 {
				count = uint64(marks[seat].Failures() * perRun >> 16)
			}
			accused[seat]++
			countsBefore[seat] += count
			countsNow[seat] += count
		}
	}
	c.noteDispute(row, accusers)
}

// present reports whether an auditor is among those that others are compared with.
// One whose batches are empty, as without a link, is not.
func (c *Conduct) present(seat int) bool {
	return c.Reports(seat) > 0 && (c.CountsAnyReport || c.Work()[seat] > 0)
}

// comparable reports whether the median auditor is a standard for the others. Among
// fewer than a quorum it could be a liar. And if it did under half of its work, the
// whole mesh was in trouble, and who did a little more or less was chance.
func (c *Conduct) comparable() bool {
	present := 0
	for seat := range c.Seats {
		if c.present(seat) {
			present++
		}
	}
	if c.CountsAnyReport {
		return present > 0
	}
	return present >= mesh.Quorum(c.Seats) && 2*c.median(c.Work()) >= uint64(c.Slots*c.Layout.Total())
}

// median returns the middle value among the auditors that are present, of whom
// there is at least one. While at most f lie or are missing, it lies between
// two honest values.
func (c *Conduct) median(bySeat []uint64) uint64 {
	values := make([]uint64, 0, len(bySeat))
	for seat, v := range bySeat {
		if c.present(seat) {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// compare sets each auditor's Agreement and Doubt, and returns the local trust
// of each in each other: the agreement of the one trusted, up to doubled by their
// likeness. Likeness alone would let a clique far from everyone keep its trust
// to itself, however little agreement it had.
func (c *Conduct) compare(auditors []verdict.AuditorRow) [][]uint64 {
	c.locate()
	usualWork := c.median(c.Work())
	for seat := range auditors {
		c.agree(&auditors[seat], seat, usualWork)
	}

	local := make([][]uint64, len(auditors))
	for i := range local {
		local[i] = make([]uint64, len(auditors))
		for j := range i {
			likeness := c.closeness(&c.positions[i], &c.positions[j])
			local[i][j] = (unit + likeness) * uint64(auditors[j].Agreement)
			local[j][i] = (unit + likeness) * uint64(auditors[i].Agreement)
		}
	}
	return local
}

// enoughWorkPercent of the usual work costs an auditor no agreement.
const enoughWorkPercent = 90

// agree sets one auditor's agreement: its closeness to the usual position, or
// its share of the usual work, squared, if that is less.
func (c *Conduct) agree(a *verdict.AuditorRow, seat int, usualWork uint64) {
	a.Agreement = 0
	if a.Doubt != verdict.NoDoubt {
		return
	}
	if !c.present(seat) {
		a.Doubt = verdict.Absent
		return
	}
	agreement := c.closeness(&c.positions[seat], usual)
	if agreement < unit {
		a.Doubt = c.positions[seat].leaning()
	}
	// Missing work also looks like covering, so it is the better explanation.
	if enough := usualWork * enoughWorkPercent / 100; c.Work()[seat] < enough {
		share := arith.MulDiv(c.Work()[seat], unit, enough)
		agreement, a.Doubt = min(agreement, share*share/unit), verdict.Absent
	}
	a.Agreement = uint32(agreement)
}

// sqrt rounds down.
func sqrt(x uint64) uint64 {
	var z big.Int
	return z.Sqrt(z.SetUint64(x)).Uint64()
}
