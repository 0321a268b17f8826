package repack

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

const (
	// A stripe is repacked once one part in deadShare is of no use.
	deadShare = 4
	// A stripe is short if it needs under one part in shortShare of the capacity.
	shortShare = 4
	// Short stripes are joined once that makes the longest of them half as long again, so each byte
	// is rewritten only a few times however often small deposits come. Below cheapToJoin bytes they always are.
	cheapToJoin = 64 << 20
)

// isWasteful reports whether a stripe is to be written anew without its dead bytes. With every, any are too many.
func (u *use) isWasteful(every bool) bool {
	return u.needed > 0 && !u.part && u.hasDead() && (every || u.tainted() || u.named || u.overdue || (u.all-u.needed)*deadShare >= u.all)
}

// codeFor returns the code with which the stripe is to be written anew, on so many homes. That is its own, if it fits or if nothing else will do.
//
// Dead bytes must go even from a mesh that has shrunk. The new stripe then keeps the number of spare shards, and has fewer data
// shards, if that takes at most twice the space. Otherwise a withdrawn stripe gets the code that the archive has stated.
func (u *use) codeFor(homes int, stated stripe.Code) stripe.Code {
	own := u.code
	fewer := stripe.Code{K: own.K - (own.N - homes), N: homes}
	switch {
	case own.N <= homes || !u.hasDead():
	case fewer.K >= 1 && fewer.N*own.K <= 2*own.N*fewer.K:
		return fewer
	case u.withdrawn && stated.N > 0 && stated.N <= homes:
		return stated
	}
	return own
}

func (u *use) isShort(capacity uint64) bool {
	return u.needed > 0 && !u.part && !u.copied && u.needed*shortShare < capacity
}

// toJoin returns the short stripes of one code that are to become one, or none. The new stripe has more
// live bytes than any of them, so it is the best for all their items.
func toJoin(short []*use, capacity uint64) (join []*use) {
	short = slices.SortedFunc(slices.Values(short), func(x, y *use) int { return cmp.Or(cmp.Compare(x.needed, y.needed), x.id.Compare(y.id)) })
	var sum, longest uint64
	var items int
	for i, u := range short {
		sum, longest, items = sum+u.needed, max(longest, u.live), items+u.items
		if !fits(capacity, items, sum) || i == stripesPerRound {
			break
		}
		if sum > longest && (2*sum >= 3*longest || sum <= cheapToJoin) {
			join = short[:i+1]
		}
	}
	return join
}

// fits reports whether so many items surely fit one stripe. An entry of the table takes 64 bytes, and padding at most a third more than the items.
func fits(capacity uint64, items int, bytes uint64) bool {
	return items <= stripe.MaxEntries && bytes+bytes/3+64*uint64(items)+2*stripe.CellSize <= capacity
}
