package judge

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// Votes can mark under 1% of a provider's copies in an epoch, so they take many epochs over a
// lost disk. Nobody knows which other copies were on it. So while losses are confirmed at about
// that pace, all of the provider's copies are suspect. That takes no further reads, and one row.
// Only confirmed losses can begin it, so liars alone cannot. See docs/concepts/losses.md.
const (
	// recentEpochs is for how many verdicts a confirmed loss counts as recent.
	recentEpochs = 3
	// A loss is large once leastLargeLoss copies were recently confirmed, and one in beginsAtOneIn.
	leastLargeLoss = 8
	beginsAtOneIn  = 250
	// It ends when that falls below one in endsAtOneIn. A huge provider is never without some rot.
	endsAtOneIn = 2000
)

// lossSigns is what a verdict's findings say about further losses at one provider.
type lossSigns struct {
	recent uint32 // copies that votes confirmed lost or unavailable. A daemon that owns up has checked the rest.
	fresh  bool   // some of them in this epoch
	open   bool   // more were claimed lost, and the votes did not get to them
}

func lossSignsOf(settled *docket.Findings, epoch mesh.Epoch) []lossSigns {
	findings, signs := settled.State.Placements, make([]lossSigns, len(settled.Providers))
	for p := range signs {
		signs[p].open = settled.Providers[p].Expired
	}
	for i := range findings {
		switch row, s := &findings[i], &signs[findings[i].Provider]; {
		case !row.Fails():
			s.open = true
		case row.Confirmers > 0 && row.Since+recentEpochs > epoch:
			s.recent++
			s.fresh = s.fresh || row.Since == epoch
		}
	}
	return signs
}

// begin takes how many of the open claims are surely an honest auditor's; see crowdedOut.
func (s lossSigns) begin(copies, crowded uint64) bool {
	return s.open && s.recent > 0 && uint64(s.recent)+crowded >= max(leastLargeLoss, copies/beginsAtOneIn)
}

func (s lossSigns) goOn(copies uint64) bool {
	return (s.open || s.fresh) && uint64(s.recent) >= max(1, copies/endsAtOneIn)
}

// markLargeLosses returns the section of large losses. It also counts the copies
// of those providers as suspect in their rows, which must be graded already.
func (e *scoring) markLargeLosses(rows []verdict.ProviderRow, settled *docket.Findings) (*merkle.Map, error) {
	last, err := verdict.FindLargeLosses(e.Prev, verdict.AllLargeLosses)
	if err != nil {
		return nil, err
	}
	since := make([]uint64, len(rows))
	var crowded map[mesh.ProviderID]uint64
	if e.Charter.Rules().CountsCrowdedClaims {
		crowded = crowdedOut(settled.State, e.Charter.Roster.Faulty())
	}
	for p, signs := range lossSignsOf(settled, e.Header.Epoch) {
		row := &rows[p]
		began, unlisted := last[row.ID], settled.State.Unlisted[row.ID] != 0
		if began == 0 && signs.recent == 0 && !unlisted || e.Newest.RunsOf(row.ID) == 0 {
			continue
		}
		due, err := owed(e.Newest, settled.State.Postponed, row.ID)
		if err != nil {
			return nil, err
		}
		// Finding no more losses means something only in an epoch that the provider was seen to pass.
		passed := row.Verified() && row.Standing.Passes()
		switch {
		case began != 0 && (!passed || unlisted || signs.goOn(due.Placements)):
			since[p] = uint64(began)
		case unlisted || signs.begin(due.Placements, crowded[row.ID]):
			since[p] = uint64(e.Header.Epoch)
		default:
			continue
		}
		row.Suspect = uint32(less(due.Placements, uint64(row.Lost)))
	}
	return verdict.NumberSection(since), nil
}
