package verdict

import (
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// TotalsSection has one row, whose key is the section's name.
const TotalsSection SectionName = "totals"

// ScoreBins is the number of equal ranges that Totals counts scores in.
const ScoreBins = 20

// Totals sums up a verdict, so that an overview needs one proof and not the table.
type Totals struct {
	Standings [Retired + 1]uint64 `json:"standings"` // providers, by Standing
	// These count the providers with the two later standings. They are encoded last, and only if there are any.
	FailedInspection uint64 `json:"failed_inspection,omitzero"`
	FailedDownloads  uint64 `json:"failed_downloads,omitzero"`

	Disputed uint64 `json:"disputed"`
	// Contested is set by decoding, to the same as Disputed.
	//
	// Deprecated: Use Disputed.
	Contested     uint64 `json:"contested"`
	Copies        uint64 `json:"copies"`         // placements that are due
	PassingCopies uint64 `json:"passing_copies"` // on passing providers, and not lost
	Lost          uint64 `json:"lost"`
	Suspect       uint64 `json:"suspect"`
	PassingBytes  uint64 `json:"passing_bytes"`
	Challenges    uint64 `json:"challenges"`
	Failures      uint64 `json:"failures"`
	Jobs          uint64 `json:"jobs"`
	// The two parts of the reward as paid. With the unallocated part they sum to Whole.
	StorageShare uint64            `json:"storage_share"`
	JobShare     uint64            `json:"job_share"`
	Scores       [ScoreBins]uint64 `json:"scores"` // providers that are neither unproven nor retired
}

// Add counts a provider that has the given number of placements due.
func (t *Totals) Add(p *ProviderRow, copies uint64) {
	switch p.Standing {
	case FailedInspection:
		t.FailedInspection++
	case FailedDownloads:
		t.FailedDownloads++
	default:
		t.Standings[p.Standing]++
	}
	if p.Disputed {
		t.Disputed++
	}
	if p.Standing.Passes() {
		t.PassingCopies += copies - min(uint64(p.Lost), copies)
		t.PassingBytes += p.PassingBytes
	}
	if p.Standing != Unproven && p.Standing != Retired {
		t.Scores[min(p.Score/(Unit/ScoreBins), ScoreBins-1)]++
	}
	t.Copies += copies
	t.Lost += uint64(p.Lost)
	t.Suspect += uint64(p.Suspect)
	t.Challenges += p.Challenges
	t.Failures += p.Silences + p.BadData
	t.Jobs += uint64(p.Jobs)
}

// numbers lists the fields between the two lists, in their encoded order.
func (t *Totals) numbers() []*uint64 {
	return []*uint64{
		&t.Disputed, &t.Copies, &t.PassingCopies, &t.Lost, &t.Suspect, &t.PassingBytes,
		&t.Challenges, &t.Failures, &t.Jobs, &t.StorageShare, &t.JobShare,
	}
}

// Encode returns the row's canonical bytes.
func (t *Totals) Encode() []byte {
	var w wire.Writer
	list := func(counts []uint64) {
		w.Count(len(counts))
		for _, n := range counts {
			w.Uint(n)
		}
	}
	w.Uint(rowVersion)
	list(t.Standings[:])
	for _, n := range t.numbers() {
		w.Uint(*n)
	}
	list(t.Scores[:])
	if t.FailedInspection != 0 || t.FailedDownloads != 0 {
		w.Uint(t.FailedInspection)
		w.Uint(t.FailedDownloads)
	}
	return w.Buf
}

// DecodeTotals is the inverse of Totals.Encode.
func DecodeTotals(value []byte) (t Totals, err error) {
	r := wire.NewReader("totals", value)
	list := func(counts []uint64) {
		if n := r.Uint(); n != uint64(len(counts)) {
			r.Failf("a list of %d counts should have %d", n, len(counts))
		}
		for i := range counts {
			counts[i] = r.Uint()
		}
	}
	r.Version(rowVersion)
	list(t.Standings[:])
	for _, n := range t.numbers() {
		*n = r.Uint()
	}
	list(t.Scores[:])
	if r.Left() > 0 {
		if t.FailedInspection, t.FailedDownloads = r.Uint(), r.Uint(); t.FailedInspection == 0 && t.FailedDownloads == 0 {
			r.Failf("two counts of 0 must be left out")
		}
	}
	t.Contested = t.Disputed
	return t, r.Close()
}

// Section returns the totals as a table's TotalsSection.
func (t *Totals) Section() *merkle.Map { return TotalsSection.only(t.Encode()) }
