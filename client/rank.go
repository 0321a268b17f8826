package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
)

// Holders that are otherwise equal come first by chance, in proportion to a weight. Each
// percent that a score lacks costs a tenth of the weight, down to leastWeight. So a provider
// that passes again after an outage has over a third of its share at once.
const (
	weightPerScore = 10
	leastWeight    = 0.4
)

// drawWait returns an exponentially distributed number. Tests replace it.
var drawWait = rand.ExpFloat64

func weight(score uint32) float64 {
	return max(1-weightPerScore*(1-float64(score)/Unit), leastWeight)
}

// A ranking has what orders holders, beside the verdict.
type ranking struct {
	failures failures
	bulletin *Bulletin // or nil
}

// order returns holders in the order to try them, for reads and jobs alike: by their tier,
// then by the verdict and the bulletin, then by how long ago they failed this client, then by chance.
func (r ranking) order(holders []Holder) []Holder {
	wait := make(map[ProviderID]float64, len(holders))
	for _, h := range holders {
		wait[h.Provider.ID] = drawWait() / weight(h.Provider.Score)
	}
	return slices.SortedStableFunc(slices.Values(holders), func(a, b Holder) int {
		p, q := a.Provider.ID, b.Provider.ID
		return cmp.Or(
			cmp.Compare(r.tier(a), r.tier(b)), cmp.Compare(r.silence(a), r.silence(b)),
			r.failures.heldSince(p).Compare(r.failures.heldSince(q)), cmp.Compare(doubt(a), doubt(b)), cmp.Compare(wait[p], wait[q]),
		)
	})
}

// source returns a holder as a download needs it.
func (r ranking) source(h Holder) download.Holder {
	from := shards.ByVerdict(h)
	from.Tier = r.tier(h)
	return from
}

func (r ranking) tier(h Holder) download.Tier {
	p := h.Provider.ID
	_, slow := r.failures.Slow[p]
	switch {
	case h.Status != CopyPassing && h.Status != CopySuspect || r.bulletin.Reason(p).Suspends():
		return download.LastResort
	case !r.failures.heldSince(p).IsZero() || slow || h.Status == CopySuspect:
		return download.Backup
	}
	return download.Preferred
}

// silence orders holders by how sure auditors are that they will not serve the copy now.
func (r ranking) silence(h Holder) int {
	switch reason := r.bulletin.Reason(h.Provider.ID); {
	case h.Status == CopyLost || h.Status == CopyUnavailable:
		return 2
	case reason == Down || reason != Answering && (h.Status == CopyProviderFailed || h.Status == CopyNotDue):
		return 1
	}
	return 0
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
