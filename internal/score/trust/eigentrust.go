package trust

import "github.com/auditmesh/auditmesh/internal/score/arith"

// Mass is the total of a vector that EigenTrust returns, apart from rounding.
const Mass = 1 << 31

// maxRounds ends an iteration that rounding keeps from settling. The error
// shrinks by 1-a each round, so at a = 0.1 it is then below one part in Mass.
const maxRounds = 210

// EigenTrust iterates t = (1-a) C't + a p in integers, from t = p, until its n
// entries move by n or less in all, or for maxRounds. C is local with each row
// scaled to sum to Mass, and p is pre scaled likewise; a row of zeros trusts as
// p does. The weight of pre-trust, a, is in millionths. Divisions round down.
//
// local is square, with local[i][j] the trust of i in j. Some entry of pre must
// be positive, and each row and pre must sum to less than 2^64. It costs up to
// maxRounds n^2 multiplications.
func EigenTrust(local [][]uint64, pre []uint64, a uint64) []uint64 {
	p := scaled(pre)
	c := make([][]uint64, len(local))
	for i, row := range local {
		if c[i] = scaled(row); c[i] == nil {
			c[i] = p
		}
	}
	t := append([]uint64(nil), p...)
	flow := make([]uint64, len(t))
	for range maxRounds {
		clear(flow)
		for i, row := range c {
			ti, flow := t[i], flow[:len(row)]
			for j, cij := range row {
				flow[j] += ti * cij
			}
		}
		var moved uint64
		for j := range t {
			next := ((unit-a)*(flow[j]/Mass) + a*p[j]) / unit
			moved += arith.Distance(next, t[j])
			t[j] = next
		}
		if moved <= uint64(len(t)) {
			break
		}
	}
	return t
}

// scaled returns v scaled to sum to Mass, or nil if v is all zeros.
func scaled(v []uint64) []uint64 {
	var sum uint64
	for _, x := range v {
		sum += x
	}
	if sum == 0 {
		return nil
	}
	out := make([]uint64, len(v))
	for i, x := range v {
		out[i] = arith.MulDiv(x, Mass, sum)
	}
	return out
}
