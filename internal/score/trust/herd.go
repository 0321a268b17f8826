package trust

import (
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

const (
	// herdSample bounds the providers on which auditors are compared pair by pair.
	herdSample = 4096
	// A herd is this fraction of the roster or more. Fewer can do little harm.
	herdFraction = 10
	// witnessCloseness is how near the median its counts must be for an auditor to
	// make up a herd. Any less is ruin already, so liars gain nothing by it.
	witnessCloseness = unit / 32
	// shareOne is 1 in a provider's share of accusers.
	shareOne = 1 << 10
)

// disputes lists the providers that some auditors accuse and some do not.
type disputes struct {
	shares   []int16  // of accusers among those that reported on each
	accusers []uint64 // for each in turn, a bit for each seat
}

// noteDispute takes a provider's accusers as a bit for each seat.
func (c *Conduct) noteDispute(row *verdict.ProviderRow, accusers []uint64) {
	if share := int64(row.Accusers) * shareOne / int64(row.Reporters); share > shareOne/8 && share < shareOne*7/8 {
		if c.accusers == nil { // Slander makes every provider disputed.
			c.accusers = make([]uint64, 0, c.Layout.Providers()*len(accusers))
		}
		c.shares, c.accusers = append(c.shares, int16(share)), append(c.accusers, accusers...)
	}
}

// herding returns, for each seat, how much more than is usual its accusations
// coincide with those of a herd, in the units of a position. It catches liars
// that keep their counts right by covering for as many as they slander: honest
// auditors fail on flaky providers independently, and slanderers do not.
//
// Only witnesses can make up a herd, and none lends another more herding than it
// has itself. So copying an auditor does not put it in a herd, unless the
// copiers give up their own trust.
func (c *Conduct) herding(witness []bool) []uint64 {
	covariance, tolerance := c.covariances()
	herd := slices.Repeat([]uint64{1<<64 - 1}, len(witness))
	var ties []uint64
	for range 2 {
		next := make([]uint64, len(herd))
		for j, row := range covariance {
			ties = ties[:0]
			for i, together := range row {
				if witness[i] && i != j {
					ties = append(ties, min(together, herd[i]))
				}
			}
			if size := max(len(herd)/herdFraction, 1); len(ties) >= size {
				arith.GatherLeast(ties, len(ties)-size)
				next[j] = slices.Min(ties[len(ties)-size:])
			}
		}
		herd = next
	}
	usual := c.median(herd)
	for seat, h := range herd {
		herd[seat] = (max(h, usual) - usual) * oneTolerance / tolerance
	}
	return herd
}

// covariances returns for each two seats the sum, over a sample of disputed
// providers, of (x-q)(y-q), or 0 if that is negative. Here x and y are 1 for an
// accusation and q is the provider's share of accusers. It also returns two
// standard deviations of that sum for independent auditors, plus five: herding is
// a quantile of many such sums, so varies far less. Both are of shareOne squared.
func (c *Conduct) covariances() (covariance [][]uint64, tolerance uint64) {
	n, step := c.Seats, (len(c.shares)+herdSample-1)/herdSample
	accused, exposure, words := make([][herdSample / 64]uint64, n), make([]int64, n), (n+63)/64
	var squares, variance int64
	sampled := 0
	for ; sampled*step < len(c.shares); sampled++ {
		share := int64(c.shares[sampled*step])
		for i, seats := range c.accusers[sampled*step*words:][:words] {
			for ; seats != 0; seats &= seats - 1 {
				seat := 64*i + bits.TrailingZeros64(seats)
				accused[seat][sampled/64] |= 1 << (sampled % 64)
				exposure[seat] += share
			}
		}
		spread := share * (shareOne - share)
		squares, variance = squares+share*share, variance+spread*spread
	}
	covariance = make([][]uint64, n)
	for i := range covariance {
		covariance[i] = make([]uint64, n)
		for j := range i {
			both := 0
			for w, word := range accused[i][:(sampled+63)/64] {
				both += bits.OnesCount64(word & accused[j][w])
			}
			together := uint64(max(int64(both)*shareOne*shareOne-(exposure[i]+exposure[j])*shareOne+squares, 0))
			covariance[i][j], covariance[j][i] = together, together
		}
	}
	return covariance, 2*sqrt(uint64(variance)) + 5*shareOne*shareOne
}
