package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/download"
)

// scoreMargin is how far apart two scores may be for either holder to come first.
// Without it, one dropped challenge would send all of an item's work elsewhere.
const scoreMargin = Unit / 100

// drawMargin returns a number below scoreMargin. Tests replace it.
var drawMargin = func() uint32 { return rand.Uint32N(scoreMargin) }

// ranked returns holders in the order to try them, for reads and jobs alike.
func (c *Client) ranked(holders []Holder) []Holder { return c.loadFailures().rank(holders) }

// rank orders holders by their tier, then by how long ago they failed this
// client, then by the verdict. Close scores are ordered by chance.
func (f failures) rank(holders []Holder) []Holder {
	score := make(map[ProviderID]uint32, len(holders))
	for _, h := range holders {
		score[h.Provider.ID] = h.Provider.Score + drawMargin()
	}
	return slices.SortedStableFunc(slices.Values(holders), func(a, b Holder) int {
		p, q := a.Provider.ID, b.Provider.ID
		return cmp.Or(cmp.Compare(f.tier(a), f.tier(b)), f.Last[p].Compare(f.Last[q]), cmp.Compare(doubt(a), doubt(b)), cmp.Compare(score[q], score[p]))
	})
}

func (f failures) tier(h Holder) download.Tier {
	_, failed := f.Last[h.Provider.ID]
	_, slow := f.Slow[h.Provider.ID]
	switch {
	case h.Status != CopyPassing && h.Status != CopySuspect:
		return download.LastResort
	case failed || slow || h.Status == CopySuspect:
		return download.Backup
	}
	return download.Preferred
}

// likeliest has the statuses in the order that their copies are likely to be served.
var likeliest = []CopyStatus{CopyPassing, CopySuspect, CopyDisputed, CopyUnproven, CopyProviderFailed, CopyNotDue, CopyUnavailable, CopyLost}

// doubt orders by status, and within one puts verified standings first.
func doubt(h Holder) int {
	n := 2 * slices.Index(likeliest, h.Status)
	if h.Provider.Unverified {
		n++
	}
	return n
}
