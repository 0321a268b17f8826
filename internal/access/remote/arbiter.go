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
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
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
		key, next := f.Charters[i].Archive, handover.Next
		first := next.Catalog.Seq
		if f.Charters[i+1].Archive != key { // any change since the last verdict may have brought the new key
			first = min(handover.Terms.Catalog.Seq+1, first)
		}
		for seq := first; seq <= next.Catalog.Seq; seq++ {
			signer := key
			var err error
			key, err = Race(ctx, p, Small, func(ctx context.Context, s Server) (keys.SignKey, error) {
				return s.keyAfter(ctx, seq, func(h *catalog.Header) bool {
					return h.Seq == seq && h.Signer == signer && (seq < next.Catalog.Seq || h.Charter == next.Charter)
				})
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// keyAfter reads the start of a change whose header must fit, and returns the archive's key from then on.
func (s Server) keyAfter(ctx context.Context, seq uint64, fits func(*catalog.Header) bool) (none keys.SignKey, _ error) {
	body, err := s.Stream(ctx, layout.Change(seq))
	if err != nil {
		return none, err
	}
	defer body.Close()
	h, err := catalog.ReadHeader(body)
	switch {
	case err != nil:
		return none, err
	case !fits(h):
		return none, errUnappointed
	case h.CharterBytes == 0:
		return h.Signer, nil
	}
	data, err := io.ReadAll(io.LimitReader(body, int64(min(h.CharterBytes, verdict.MaxCharterBytes))))
	if err != nil {
		return none, err
	}
	charter, err := mesh.DecodeCharter(data)
	if err != nil || charter.Hash() != h.Charter {
		return none, errUnappointed
	}
	return charter.Archive, nil
}
