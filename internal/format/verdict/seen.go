package verdict

import (
	"fmt"
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Two sections that say how the shares came about. Verdicts have them from rules 7 on.
const (
	// SeenSection has one row, whose key is the section's name and whose value is the Seen.
	SeenSection SectionName = "seen"
	// EarnedSection has an Earned for each ProviderKey, and no row where that is all zeros.
	EarnedSection SectionName = "earned"
)

// Seen says how much of its epoch a verdict pays storage for. A slot is seen if over three-fifths of the auditors had no break in it.
type Seen struct {
	// Slots has a bit for each slot that was seen, the lowest for slot 0.
	Slots uint64 `json:"slots"`
	// Budget is the part of Whole that is for storage in the slots that were seen.
	Budget uint64 `json:"budget"`
	// Unseen is the part that is for storage in the other slots. The header's Unallocated
	// includes it, and a range of epochs pays each provider a part of its slice of it.
	Unseen uint64 `json:"unseen"`
	// Bytes is the sum of all rows' SliceBytes, by which Budget and Unseen are cut into slices.
	Bytes uint64 `json:"bytes"`
}

// Count returns how many slots were seen.
func (s *Seen) Count() int { return bits.OnesCount64(s.Slots) }

// Has reports whether a slot was seen.
func (s *Seen) Has(slot mesh.Slot) bool { return s.Slots>>slot&1 != 0 }

// Section returns s as a SeenSection.
func (s *Seen) Section() *merkle.Map {
	var w wire.Writer
	for _, v := range [...]uint64{rowVersion, s.Slots, s.Budget, s.Unseen, s.Bytes} {
		w.Uint(v)
	}
	return SeenSection.only(w.Buf)
}

func decodeSeen(value []byte) (Seen, error) {
	r := wire.NewReader("seen slots", value)
	r.Version(rowVersion)
	s := Seen{Slots: r.UintUpTo(1<<mesh.MaxSlots - 1), Budget: r.UintUpTo(Whole)}
	s.Unseen, s.Bytes = r.UintUpTo(Whole-s.Budget), r.Uint()
	return s, r.Close()
}

// SeenQuery returns the query for a verdict's Seen.
func SeenQuery() Query { return Exact(SeenSection, []byte(SeenSection)) }

// FindSeen returns a verdict's Seen, or nil before rules 7.
func FindSeen(r Reader) (*Seen, error) { return findOne(r, SeenQuery(), decodeSeen) }

// Earned says how a provider's Share came about.
type Earned struct {
	// Served is the trimmed mean of the auditors' shares of right answers, of Unit.
	// It is 0 in a row that is Verified, whose pay goes by its standing and score, and if no slot was seen.
	Served uint32 `json:"served"`
	// JobShare is the part of the Share that is for jobs. The rest is for storage.
	JobShare uint64 `json:"job_share"`
	// Deducted is earlier pay for jobs that was taken back out of its pay for storage. The Share lacks it.
	Deducted uint64 `json:"deducted"`
	// FailedBytes is what a row that the auditors give no PassingBytes has its slice for all the same.
	FailedBytes uint64 `json:"failed_bytes"`
}

// SliceBytes returns the bytes by which a row with this Earned has its slice of the storage budget.
func (e Earned) SliceBytes(row *ProviderRow) uint64 {
	return max(e.FailedBytes, row.PassingBytes, row.Inspection.AuditPassingBytes)
}

// Storage returns what a row with this Earned and the given Share earned for storage, before any deduction.
func (e Earned) Storage(share uint64) uint64 { return share - min(e.JobShare, share) + e.Deducted }

// Earnings is the rows of an EarnedSection.
type Earnings map[mesh.ProviderID]Earned

// EarnedSectionOf returns the EarnedSection for rows by provider ID. It saves work by another one as merkle.Builder.MapLike does.
func EarnedSectionOf(all []Earned, like *merkle.Map) *merkle.Map {
	const usualRowBytes = 18
	rows := 0
	for i := range all {
		if all[i] != (Earned{}) {
			rows++
		}
	}
	var b merkle.Builder
	b.Grow(rows, rows*usualRowBytes)
	var value []byte
	for id, e := range all {
		if e != (Earned{}) {
			value = appendRow(value[:0], uint64(e.Served), e.JobShare, e.Deducted, e.FailedBytes)
			b.Add(ProviderKey(mesh.ProviderID(id)), value)
		}
	}
	return b.MapLike(like)
}

func decodeEarned(value []byte) (Earned, error) {
	r := wire.NewReader("earned pay", value)
	r.Version(rowVersion)
	e := Earned{Served: uint32(r.UintUpTo(Unit)), JobShare: r.UintUpTo(Whole), Deducted: r.UintUpTo(Whole), FailedBytes: r.Uint()}
	return e, r.Close()
}

// EarnedQuery returns the query for a provider's Earned.
func EarnedQuery(id mesh.ProviderID) Query { return Exact(EarnedSection, ProviderKey(id)) }

// FindEarned returns a provider's Earned. It is all zeros before rules 7.
func FindEarned(r Reader, id mesh.ProviderID) (Earned, error) {
	e, err := findOne(r, EarnedQuery(id), decodeEarned)
	if e == nil {
		return Earned{}, err
	}
	return *e, nil
}

// Earnings returns every row of the verdict's EarnedSection.
func (t *Table) Earnings() (Earnings, error) {
	all := make(Earnings, t.Section(EarnedSection).Len())
	for key, value := range t.Section(EarnedSection).All() {
		id, err := decodeProviderKey(key)
		if err != nil {
			return nil, err
		}
		if int(id) >= t.Section(Providers).Len() {
			return nil, fmt.Errorf("%w verdict: section %q has a row for provider %d, which has none", wire.ErrMalformed, EarnedSection, id)
		}
		if all[id], err = decodeEarned(value); err != nil {
			return nil, err
		}
	}
	return all, nil
}
