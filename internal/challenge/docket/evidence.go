package docket

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Input is all that an epoch's findings depend on.
type Input struct {
	Mesh    mesh.Hash
	Charter *mesh.Charter
	// NextCharter is that of the following epoch, or nil if it is the same. Only rules 6 ask.
	NextCharter *mesh.Charter
	// Plan is the epoch's plan under the newest adopted catalog version, so
	// that nothing released is held against a provider.
	Plan *challenge.Plan
	// The version of the epoch's terms,
	// those from it on, and the postponements that outlast the epoch.
	InForce   challenge.Catalog
	Versions  Versions
	Postponed verdict.Postponed
	// Passed reports whether the last verdict verified a provider's pass. Only rules 4 ask.
	Passed func(mesh.ProviderID) bool
	// AfterThin says that the last verdict was thin.
	AfterThin bool
	// Drawn has the plan of each version that a batch names. Its author knew no other.
	Drawn map[uint64]*challenge.Plan
	Prev  *State
	// Batches are those that count, in any order: at most one for an author
	// and slot, and none by an author that signed two.
	Batches []*batch.Batch
	// These may be nil, and change only the time taken.
	Vouchers *Vouchers
	Ballots  *BallotBox
	Locator  *Locator
}

// Findings are what an epoch's evidence shows.
type Findings struct {
	State     *State
	Providers []ProviderFindings // by ID
	Idle      []bool             // by seat: shown to have reported work that it did not do
	Counted   []CountedJob       // by rising ID
}

// CountedJob is a job that the epoch counts.
type CountedJob struct {
	ShortID  uint64
	Provider mesh.ProviderID
	Ran      mesh.Epoch

	id *mesh.Hash
}

// ProviderFindings sums up the evidence on one provider.
type ProviderFindings struct {
	ShutOut     bool   // by more than f auditors
	Expired     bool   // a claim of loss ran out of time undecided; from rules 5 on
	ShutOutBy   uint32 // auditors that report it
	Lost        uint32 // copies
	Suspect     uint32 // copies, with the unavailable
	Unavailable uint32 // copies
	Jobs        uint32 // recorded in this epoch
	LostBytes   uint64 // with those unavailable, or on trial
	// JobPay is nil unless its pay for jobs is held or forfeited. Scoring works out the Share.
	JobPay   *verdict.JobPay
	OutUntil mesh.Epoch // the last epoch without jobs, or 0 if it may have them in the next
}

// Evidence is what an epoch's batches say, counted and not yet decided.
type Evidence struct {
	Findings             // with no State, and of each provider only its jobs and who it shut out
	Ballots    []*Ballot // the filings that are open in the epoch, oldest first
	Admissions []Carried // those that count
	Paid       Paid      // the lists for the new verdict

	carriers []carrier // by author and slot
}

// Carried is a signed admission or withdrawal, with the catalog version that its batch names.
type Carried struct {
	batch.Admission
	Under challenge.Catalog
}

// Count counts an epoch's evidence. It leaves out entries that are forged or over their author's caps.
func Count(in Input) *Evidence {
	in.Batches = slices.Clone(in.Batches)
	slices.SortFunc(in.Batches, func(a, b *batch.Batch) int {
		return cmp.Or(cmp.Compare(a.Author, b.Author), cmp.Compare(a.Slot, b.Slot))
	})
	authors := byAuthor(in.Charter.Roster, in.Batches)
	e := &Evidence{Findings: Findings{Providers: make([]ProviderFindings, in.Plan.Providers()), Idle: findIdle(in, authors)}}
	countShutOuts(authors, e.Providers)
	e.Paid = e.countJobs(in, authors)
	e.Ballots = hold(in, authors)
	e.Admissions = countAdmissions(in, authors)
	return e
}

// byAuthor splits batches, sorted by author, by seat.
func byAuthor(roster mesh.Roster, batches []*batch.Batch) [][]*batch.Batch {
	authors := make([][]*batch.Batch, len(roster))
	for _, b := range batches {
		if seat, ok := roster.Seat(b.Author); ok {
			authors[seat] = append(authors[seat], b)
		}
	}
	return authors
}

// Versions gives versions of the catalog by number.
type Versions interface {
	At(seq uint64) (*catalog.Version, error)
}
