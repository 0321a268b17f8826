package proof

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Answer is what a verified proof shows. A field that the question asks for
// and that is nil or empty is proved absent.
type Answer struct {
	Question    Question              `json:"question"`
	Provider    *verdict.ProviderRow  `json:"provider,omitempty"`
	Auditor     *verdict.AuditorRow   `json:"auditor,omitempty"`
	Item        *ItemVerdict          `json:"item,omitempty"`
	Stripe      *StripeVerdict        `json:"stripe,omitempty"`
	WrongJobs   []verdict.WrongJobRow `json:"wrong_jobs,omitempty"`
	CountedJobs []uint64              `json:"counted_jobs,omitempty"` // the first eight bytes of each ID, rising
	Totals      *verdict.Totals       `json:"totals,omitempty"`
	Coverage    *verdict.Coverage     `json:"coverage,omitempty"`
	Account     *verdict.Account      `json:"account,omitempty"`
	Postponed   verdict.Postponed     `json:"-"` // comes with an account
	Nearest     mesh.ItemID           `json:"-"` // comes with an item, listed or not: see catalog.NearestItem
	Report      *Report               `json:"report,omitempty"`
	Record      RecordValue           `json:"record,omitempty"`
	// RecordProof comes with a record, present or not: see catalog.RecordProofs.
	RecordProof []byte `json:"-"`
}

// Absent reports whether what the question asks for is proved absent.
func (a *Answer) Absent() bool {
	if a.Question.Kind == Observation {
		return a.Provider == nil || a.Report == nil
	}
	return a.Provider == nil && a.Auditor == nil && a.Item == nil && a.Stripe == nil && a.Totals == nil &&
		a.Coverage == nil && a.Account == nil && a.Report == nil && len(a.WrongJobs) == 0 && len(a.CountedJobs) == 0 && a.Record == nil
}

// RecordValue is the value of a typed record.
type RecordValue []byte

// MarshalText returns lower-case hex.
func (v RecordValue) MarshalText() ([]byte, error) { return wire.Hex(v) }

// ItemVerdict is an item with the verdict on each of its copies.
type ItemVerdict struct {
	ID      mesh.ItemID `json:"id"`
	Size    uint64      `json:"size"`
	Holders []Holder    `json:"holders"` // of whole copies, by provider ID
	// Layouts says where the item lies in stripes, and Stripes has those stripes. An Item question proves neither.
	Layouts []stripe.Layout  `json:"layouts,omitempty"`
	Stripes []*StripeVerdict `json:"stripes,omitempty"`
	// Direct is only in the answer to a Read question, for a small item. It is the stripe of the
	// first layout, in which only the shards that have the item's bytes are given their holders.
	Direct *StripeVerdict `json:"-"`
}

// Holder is the verdict on one copy.
type Holder struct {
	Status   CopyStatus          `json:"status"`
	Provider verdict.ProviderRow `json:"provider"`
	Due      mesh.Epoch          `json:"due"` // the first epoch in which the copy is audited
	// Finding is the range in question, if the copy is lost or unavailable, or is claimed to be.
	Finding *verdict.PlacementRow `json:"finding,omitempty"`
	// LargeLoss is the epoch since which all of the provider's copies are suspect, or 0.
	LargeLoss mesh.Epoch `json:"large_loss,omitzero"`
}

// CopyStatus says whether clients should read a copy, and if not, why.
type CopyStatus string

// The statuses. A copy has the first that applies.
const (
	Lost           CopyStatus = "lost"            // more than f auditors confirmed it, or its provider owned up
	Unavailable    CopyStatus = "unavailable"     // confirmed likewise, but it met only silence
	Disputed       CopyStatus = "disputed"        // its provider failed on the word of f auditors or fewer
	ProviderFailed CopyStatus = "provider-failed" // its provider failed the audit
	Copying        CopyStatus = "copying"         // it is not due yet
	Unproven       CopyStatus = "unproven"        // its provider has neither passed nor failed
	Suspect        CopyStatus = "suspect"         // it passes, but is claimed lost, or its provider has lost many others
	Passing        CopyStatus = "passing"
)

// Passes reports whether clients may read the copy.
func (s CopyStatus) Passes() bool { return s == Passing || s == Suspect || s == Disputed }

func (h *Holder) status(epoch mesh.Epoch) CopyStatus {
	switch {
	case h.Finding != nil && h.Finding.Lost:
		return Lost
	case h.Finding != nil && h.Finding.Unavailable:
		return Unavailable
	case h.Provider.Disputed:
		return Disputed
	case h.Provider.Standing.Failed():
		return ProviderFailed
	case h.Due > epoch:
		return Copying
	case !h.Provider.Standing.Passes():
		return Unproven
	case h.suspect():
		return Suspect
	}
	return Passing
}

func (h *Holder) suspect() bool { return h.Finding != nil || h.LargeLoss != 0 }

// Doubt ranks the copies that clients may read: those with less go first.
func (h *Holder) Doubt() (n int) {
	for _, doubt := range [...]bool{h.Status == Disputed, h.suspect(), h.Provider.Unverified} {
		if n *= 2; doubt {
			n++
		}
	}
	return n
}

// Passing returns the holders that clients may read from, best first: those
// that are not disputed, then copies above suspicion, then providers verified in
// this epoch, then by score.
func (it *ItemVerdict) Passing() []Holder {
	passing := slices.DeleteFunc(slices.Clone(it.Holders), func(h Holder) bool { return !h.Status.Passes() })
	slices.SortStableFunc(passing, func(a, b Holder) int {
		return cmp.Or(cmp.Compare(a.Doubt(), b.Doubt()), cmp.Compare(b.Provider.Score, a.Provider.Score))
	})
	return passing
}

// Report is what the input set has from one auditor for one slot.
type Report struct {
	Auditor mesh.AuditorID `json:"auditor"`
	Slot    mesh.Slot      `json:"slot"`
	// Forked means that the auditor signed two versions of a slot. None of its
	// reports count in the epoch, and the fields below are empty.
	Forked  bool      `json:"forked"`
	Batch   mesh.Hash `json:"batch,omitzero"`
	Catalog uint64    `json:"catalog"` // the version that it drew its challenges from
	// OtherPlan means that this is not the version that most auditors used. The
	// provider's row then does not say which runs are its own, and Runs is empty.
	OtherPlan bool        `json:"other_plan"`
	Runs      []RunResult `json:"runs"`
}

// RunResult is one run's observations in a slot: attempts 0 to Passes-1 passed,
// and the next met End.
type RunResult struct {
	Run    uint32       `json:"run"`
	Passes uint8        `json:"passes"`
	End    mesh.Outcome `json:"end"`
}
