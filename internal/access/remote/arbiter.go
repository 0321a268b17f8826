package remote

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// arbitrationTime bounds the check of rival histories against the archive's signatures.
const arbitrationTime = 6 * patience

// arbitrate returns the true one of some answers that disagree on a handover, or nil if it cannot tell.
//
// Retired auditors can sign any handover, but only the archive appoints a roster. So an answer is true
// if the archive appointed its signers, and those of each rival were never appointed, or were replaced by them.
func (p *Pool) arbitrate(ctx context.Context, answers []*Found) *Found {
	ctx, cancel := context.WithTimeout(ctx, arbitrationTime)
	defer cancel()
	appointed := slices.DeleteFunc(slices.Clone(answers), func(f *Found) bool { return p.checkAppointed(ctx, f) != nil })
	left := slices.DeleteFunc(slices.Clone(appointed), func(f *Found) bool { return slices.ContainsFunc(appointed, f.replacedIn) })
	best, err := choose(left)
	// The servers may only have failed to give the archive's signature on the roster that replaced best's.
	if err != nil || ctx.Err() != nil || slices.ContainsFunc(answers, best.replacedIn) {
		return nil
	}
	return best
}

// replacedIn reports whether another history has left f's charter for a roster that need not vouch for f.
func (f *Found) replacedIn(other *Found) bool {
	return !f.vouchedBy(other.Charter().Roster) &&
		slices.ContainsFunc(other.Handovers, func(h *verdict.Head) bool { return h.Terms.Charter == f.Head.Terms.Charter })
}

var errUnappointed = errors.New("the archive has not signed that change")

// checkAppointed checks that the archive has signed each charter that an answer's handovers lead to.
func (p *Pool) checkAppointed(ctx context.Context, f *Found) error {
	for i, handover := range f.Handovers {
		charter, next := f.Charters[i], handover.Next
		first := next.Catalog.Seq
		// Any change since the last verdict may have brought a new key, and a working key may sign the last.
		if _, divided := charter.Authority(); divided || f.Charters[i+1].Root() != charter.Root() {
			first = min(handover.Terms.Catalog.Seq+1, first)
		}
		for seq := first; seq <= next.Catalog.Seq; seq++ {
			before := charter
			var err error
			charter, err = Race(ctx, p, Small, func(ctx context.Context, s Server) (*mesh.Charter, error) {
				return s.charterAfter(ctx, seq, before, func(h *catalog.Header) bool { return seq < next.Catalog.Seq || h.Charter == next.Charter })
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// charterAfter reads the start of a change whose header must fit, and returns the charter that says who signs from then on.
func (s Server) charterAfter(ctx context.Context, seq uint64, before *mesh.Charter, fits func(*catalog.Header) bool) (*mesh.Charter, error) {
	body, err := s.Stream(ctx, layout.Change(seq))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	h, err := catalog.ReadHeader(body)
	if err != nil {
		return nil, err
	}
	byRoot := h.Signer == before.Root()
	switch {
	case h.Seq != seq || !before.MaySign(h.Signer) || !fits(h):
		return nil, errUnappointed
	case h.CharterBytes == 0 && (byRoot || h.Charter == before.Hash()):
		return before, nil
	}
	data, err := io.ReadAll(io.LimitReader(body, int64(min(h.CharterBytes, verdict.MaxCharterBytes))))
	if err != nil {
		return nil, err
	}
	charter, err := mesh.DecodeCharter(data)
	if err != nil || charter.Hash() != h.Charter || !byRoot && !charter.EqualButForParams(before) {
		return nil, errUnappointed
	}
	return charter, nil
}
