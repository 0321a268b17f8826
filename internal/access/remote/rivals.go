package remote

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrTwoHistories means that one roster has certified two different handovers. A quorum
// of its keys is then in the wrong hands, and nothing shows which history is the mesh's.
var ErrTwoHistories = errors.New("one roster has signed two histories")

// notice is how many epochs ahead a verdict names the charter.
const notice = 2

// Outdated reports whether a roster that trusted does not announce may have taken over by
// now. Whoever has the keys of the one that it names could then sign a history of their own.
func (p *Pool) Outdated(trusted *verdict.Header) bool { return p.Due() > trusted.Epoch+notice }

// signedUnder returns the header that says which charter signs epoch e, which is no later than f's own.
func (f *Found) signedUnder(e mesh.Epoch) *verdict.Header {
	if i, _ := slices.BinarySearchFunc(f.Handovers, e, func(h *verdict.Head, e mesh.Epoch) int { return cmp.Compare(h.Epoch, e) }); i < len(f.Handovers) {
		return &f.Handovers[i].Header
	}
	return &f.Head.Header
}

// disputes reports whether h and f disagree on the charter of an epoch that both have reached.
func (f *Found) disputes(h *verdict.Header) bool {
	return h.Terms.CharterSince <= f.Head.Epoch && !sameCharter(h, f.signedUnder(min(h.Epoch, f.Head.Epoch)))
}

func sameCharter(a, b *verdict.Header) bool {
	return a.Terms.Charter == b.Terms.Charter && a.Terms.CharterSince == b.Terms.CharterSince
}

// outstays reports whether f is signed under a charter that, by other, had handed over before it.
func (f *Found) outstays(other *Found) bool {
	last := other.signedUnder(f.Head.Terms.CharterSince)
	return last != &other.Head.Header && sameCharter(last, &f.Head.Header) && last.Epoch < f.Head.Epoch
}

// choose returns the newest of some answers, which were all followed from one header.
//
// A roster that signs on past its own handover has signed two histories, so it is not the
// mesh's present one, and such an answer is left out. Any others that disagree are refused.
func choose(answers []*Found) (*Found, error) {
	left := slices.DeleteFunc(slices.Clone(answers), func(f *Found) bool { return slices.ContainsFunc(answers, f.outstays) })
	if len(left) == 0 {
		return nil, ErrTwoHistories
	}
	best := slices.MaxFunc(left, func(a, b *Found) int { return cmp.Compare(a.Head.Epoch, b.Head.Epoch) })
	for _, f := range left {
		if best.disputes(&f.Head.Header) {
			return nil, fmt.Errorf("%w, which lead to verdicts %d and %d; name only servers that are known to be the mesh's", ErrTwoHistories, f.Head.Epoch, best.Head.Epoch)
		}
	}
	return best, nil
}
