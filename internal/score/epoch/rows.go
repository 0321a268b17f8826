package epoch

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Finding is what the catalog and the rechecks say about one provider.
type Finding struct {
	Retired     bool
	Leaving     bool            // from rules 6 on, in place of Retired while it is still audited
	Emptied     bool            // all that was due from it is released
	ShutOut     bool            // more than f auditors were shut out
	Undrawn     bool            // every copy that is due from it is lost or unavailable
	IntactBytes uint64          // due, and not confirmed lost
	JobPay      *verdict.JobPay // nil unless its pay for jobs is held or forfeited; it lacks the Share
}

// Rows is a verdict's rows. Grading reads the last epoch's state from them and
// overwrites it with this epoch's.
type Rows struct {
	Providers []verdict.ProviderRow // by ID; Jobs and BarredUntil are already this epoch's
	Auditors  []verdict.AuditorRow  // by seat; Doubt is already Forked, Idle or NoDoubt
	AfterThin bool                  // the last verdict was thin
	// The parts of verdict.Whole.
	StorageShare, JobShare, Unallocated uint64

	Held      []uint64        // by provider ID; part of Unallocated
	JobPays   verdict.JobPays // likewise, beside Held
	JobShares []uint64        // by provider ID: the part of its Share or Held that is for jobs
	Coverage  verdict.Coverage

	// From rules 7 on, these are set and Held is all zeros.
	Seen   *verdict.Seen
	Earned []verdict.Earned // by provider ID
}

// NoteDeduction enters in Earned, under the rules that have it, an amount that was taken out of a provider's pay for storage.
func (r *Rows) NoteDeduction(p mesh.ProviderID, amount uint64) {
	if r.Earned != nil {
		r.Earned[p].Deducted += amount
	}
}

// AuditorRows returns a row for each seat, with its last trust and what is
// proved against it. A newcomer starts with full trust, which gives it no more
// weight than anyone else.
func (e *Epoch) AuditorRows(settled *docket.Findings) ([]verdict.AuditorRow, error) {
	rows := make([]verdict.AuditorRow, len(e.Charter.Roster))
	for seat, a := range e.Charter.Roster {
		row := verdict.AuditorRow{ID: a.ID, Name: a.Name, Trust: verdict.Unit}
		old, err := verdict.FindAuditor(e.Prev, a.ID)
		if err != nil {
			return nil, err
		}
		if old != nil {
			row.Trust, row.ForkedAt = old.Trust, old.ForkedAt
		}
		if e.Set.Fork(a.ID) != nil {
			row.Doubt, row.ForkedAt = verdict.Forked, e.Set.Epoch
		} else if settled.Idle[seat] {
			row.Doubt = verdict.Idle
		}
		rows[seat] = row
	}
	return rows, nil
}
