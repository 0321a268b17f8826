package client

import (
	"context"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Summary identifies a certified verdict.
type Summary struct {
	Epoch Epoch `json:"epoch"`
	Root  Hash  `json:"root"`
	// Cutoff is when the epoch's evidence closed. It comes from the genesis
	// schedule, so no server can make a verdict look younger.
	Cutoff        time.Time `json:"cutoff"`
	Signers       int       `json:"signers"` // of the roster
	RosterSize    int       `json:"roster_size"`
	ProviderCount int       `json:"provider_count"`
	// Thin means that under half of the audited providers are verified, as when
	// the auditors were split. Most standings are then older than the verdict.
	Thin bool `json:"thin"`
}

func summarize(g *Genesis, head *verdict.Head, charter *mesh.Charter) Summary {
	return Summary{
		Epoch: head.Epoch, Root: head.Certificate.Root, Cutoff: g.Schedule.Cutoff(head.Epoch).UTC(),
		Signers: len(head.Certificate.Seats()), RosterSize: len(charter.Roster), ProviderCount: head.Commitment(verdict.Providers).Count,
		Thin: head.Thin(),
	}
}

// Verdict is one epoch's certified verdict. Its methods fetch entries and
// check them against Root, so answers from one Verdict never mix epochs.
type Verdict struct {
	Summary
	// Unconfirmed, if not nil, says why no server confirmed this verdict as the
	// latest. It then comes from the client's own record.
	Unconfirmed error `json:"-"`

	client  *Client
	head    *verdict.Head
	charter *mesh.Charter
	seen    time.Time // when this client got it, by the monotonic clock
	hint    bool      // no search has confirmed it, so it may only route a read by ID
}

func (c *Client) newVerdict(head *verdict.Head, charter *mesh.Charter) *Verdict {
	return &Verdict{Summary: summarize(c.genesis, head, charter), client: c, head: head, charter: charter, seen: time.Now()}
}

// Age returns the time since the verdict's cutoff.
func (v *Verdict) Age() time.Duration { return v.client.options.Now().Sub(v.Cutoff) }

// Late reports whether the verdict's standings may be out of date, because it is
// Thin or the next is Overdue.
func (v *Verdict) Late() bool { return v.Thin || v.Overdue() }

// Overdue reports whether the next verdict should have come: a slot ago, or ten
// seconds if that is longer. The mesh may lack a quorum, or the client may be
// cut off from it. If the verdict came before its time, the client's clock is
// slow, and the servers' clocks decide.
func (v *Verdict) Overdue() bool {
	age, schedule := v.Age(), v.client.genesis.Schedule
	if age < -closingTime {
		age = max(age, v.client.clocks.now().Sub(v.Cutoff))
	}
	return age > schedule.EpochLength()+max(schedule.SlotLength(), closingTime)
}

// NextPossible reports whether a newer verdict may exist: its cutoff has passed, by the client's clock
// or the servers', or the client's clock is too slow to tell, since this one came before its time.
func (v *Verdict) NextPossible() bool {
	leastAge := time.Since(v.seen)
	return max(v.Age(), leastAge, v.client.clocks.now().Sub(v.Cutoff)) >= v.client.genesis.Schedule.EpochLength() || v.Age() < leastAge-closingTime
}

// Ask returns the proved answer to any question.
func (v *Verdict) Ask(ctx context.Context, q Question) (*Answer, error) {
	answered, err := v.client.pool.Ask(ctx, &v.head.Header, v.charter, q)
	return answered.Answer, err
}

// find picks one field from the answer to q, and makes its absence an error.
func find[T any](ctx context.Context, v *Verdict, q Question, what string, field func(*Answer) *T) (*T, error) {
	answer, err := v.Ask(ctx, q)
	if err != nil {
		return nil, err
	}
	if answer.Absent() {
		return nil, v.notFound(what)
	}
	return field(answer), nil
}

func (v *Verdict) notFound(what string) error {
	return fmt.Errorf("%s is %w of epoch %d", what, ErrNotFound, v.Epoch)
}

// Provider returns a provider's row, or ErrNotFound.
func (v *Verdict) Provider(ctx context.Context, id ProviderID) (*Provider, error) {
	return find(ctx, v, Question{Kind: AskProvider, Provider: id}, fmt.Sprint("provider ", id), func(a *Answer) *Provider { return a.Provider })
}

// ProviderNamed returns the row of the provider with a name, or ErrNotFound.
func (v *Verdict) ProviderNamed(ctx context.Context, name string) (*Provider, error) {
	if err := mesh.CheckName(name); err != nil {
		return nil, err
	}
	return find(ctx, v, Question{Kind: AskName, Name: name}, fmt.Sprintf("provider %q", name), func(a *Answer) *Provider { return a.Provider })
}

// Auditor returns an auditor's row, or ErrNotFound.
func (v *Verdict) Auditor(ctx context.Context, id AuditorID) (*Auditor, error) {
	return find(ctx, v, Question{Kind: AskAuditor, Auditor: id}, fmt.Sprint("auditor ", id), func(a *Answer) *Auditor { return a.Auditor })
}

// AuditorNamed returns the ID of the auditor with a name on the epoch's
// roster, or ErrNotFound.
func (v *Verdict) AuditorNamed(name string) (AuditorID, error) {
	for _, a := range v.charter.Roster {
		if a.Name == name {
			return a.ID, nil
		}
	}
	return 0, v.notFound(fmt.Sprintf("auditor %q", name))
}

// Item returns an item's size, and the verdict on each copy and on each shard of its stripes, or ErrNotFound.
// Callers share those stripes, and must not change them.
func (v *Verdict) Item(ctx context.Context, id ItemID) (*Item, error) {
	item, err := v.client.proved.prove(ctx, v, id)
	if err != nil {
		return nil, err
	}
	return v.withStripes(ctx, item)
}

// Totals returns the sums over all providers, without the whole table.
func (v *Verdict) Totals(ctx context.Context) (*Totals, error) {
	return find(ctx, v, Question{Kind: AskTotals}, "a row of totals", func(a *Answer) *Totals { return a.Totals })
}

// Coverage returns how much of its epoch's plan the verdict rests on. It returns
// nil under rules 1 and 2, which do not say.
func (v *Verdict) Coverage(ctx context.Context) (*Coverage, error) {
	answer, err := v.Ask(ctx, Question{Kind: AskCoverage})
	if err != nil {
		return nil, err
	}
	return answer.Coverage, nil
}

// Account returns a provider's held share and its number of copies. It returns nil
// under rules 1 and 2, which have neither.
func (v *Verdict) Account(ctx context.Context, id ProviderID) (*Account, error) {
	answer, err := v.Ask(ctx, Question{Kind: AskAccount, Provider: id})
	if err != nil {
		return nil, err
	}
	return answer.Account, nil
}

// Observation returns what an auditor reported of a provider in one slot, or
// ErrNotFound if there is no such provider, or no report by that auditor for that slot.
func (v *Verdict) Observation(ctx context.Context, auditor AuditorID, slot Slot, provider ProviderID) (*Report, error) {
	q := Question{Kind: AskObservation, Auditor: auditor, Slot: slot, Provider: provider}
	return find(ctx, v, q, fmt.Sprintf("a report on provider %d by auditor %d for slot %d", provider, auditor, slot), func(a *Answer) *Report { return a.Report })
}

// Table is a whole verdict.
type Table struct {
	Summary
	Providers   []Provider `json:"providers"` // a row's index is its ID
	Auditors    []Auditor  `json:"auditors"`
	Findings    []Finding  `json:"findings"` // by item; any other copy passes if its provider does
	WrongJobs   []WrongJob `json:"wrong_jobs"`
	Unallocated uint64     `json:"unallocated"` // of Whole: the reward that nobody has earned yet
	// Seen and Earned say how the shares came about. They are empty before rules 7.
	Seen   *Seen                 `json:"seen,omitempty"`
	Earned map[ProviderID]Earned `json:"earned,omitempty"`
	// Held is, by provider ID, the part of Unallocated that waits for a later verdict. It is 0 from rules 7 on.
	Held []uint64 `json:"held"`
	// Passed is, by provider ID, for how many epochs it has been seen to pass. It is 0 before rules 5.
	Passed []uint64 `json:"passed"`
	// JobPay is a further part of it: the pay for jobs that waits until an input is served.
	JobPay JobPays `json:"job_pay,omitempty"`
	// FormerPayees get the parts of providers' shares, or of their JobPay, that are for jobs from before a change of payee.
	FormerPayees []FormerPayee `json:"former_payees,omitempty"`
	// Postponed has the due epochs that are later than the catalog lists them.
	Postponed Postponed `json:"postponed,omitempty"`
	// LargeLosses has the providers all of whose copies are suspect, with the epoch since when.
	LargeLosses map[ProviderID]Epoch `json:"large_losses,omitempty"`
	// Absences has the copies that are unavailable or lately were, with the sum of their absences.
	Absences []Absence `json:"absences,omitempty"`
}

// Table downloads and checks all rows of the verdict, about 200 bytes a provider.
func (v *Verdict) Table(ctx context.Context) (*Table, error) {
	t := new(Table)
	if err := v.ReadTable(ctx, t); err != nil {
		return nil, err
	}
	return t, nil
}

// ReadTable is Table for a caller that reads many. It overwrites t, also if it fails, and reuses its memory.
func (v *Verdict) ReadTable(ctx context.Context, t *Table) error {
	whole, err := v.client.pool.Sections(ctx, v.Epoch, v.Root, func(name verdict.SectionName) bool {
		return name != verdict.Names && name != verdict.CopiesSection && name != verdict.PaidSection && name != verdict.CountedJobsSection
	})
	if err != nil {
		return err
	}
	state, err := docket.Load(whole)
	if err != nil {
		return err
	}
	*t = Table{
		Summary: v.Summary, Providers: t.Providers, Unallocated: whole.Unallocated, Postponed: state.Postponed,
		Findings: append([]Finding{}, state.Findings()...), Absences: state.Absences, WrongJobs: append([]WrongJob{}, state.WrongJobs...),
	}
	if t.Providers, err = whole.ProviderRowsOver(t.Providers); err != nil {
		return err
	}
	if t.Held, err = whole.HeldShares(); err != nil {
		return err
	}
	if t.Seen, err = verdict.FindSeen(whole); err != nil {
		return err
	}
	if t.Earned, err = whole.Earnings(); err != nil {
		return err
	}
	if t.Passed, err = whole.PassedEpochs(); err != nil {
		return err
	}
	if t.LargeLosses, err = verdict.FindLargeLosses(whole, verdict.AllLargeLosses); err != nil {
		return err
	}
	if t.JobPay, err = whole.JobPays(); err != nil {
		return err
	}
	if t.FormerPayees, err = whole.FormerPayees(); err != nil {
		return err
	}
	t.Auditors, err = whole.AuditorRows()
	return err
}
