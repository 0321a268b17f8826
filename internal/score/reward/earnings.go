package reward

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// Earnings is one provider's part in the reward of a range of epochs.
// Shares add up over the epochs, and each epoch has verdict.Whole.
type Earnings struct {
	Provider mesh.ProviderID `json:"provider"`
	From     mesh.Epoch      `json:"from"`
	To       mesh.Epoch      `json:"to"`
	// Paid has the settled shares, by the payee that the provider had when it earned them.
	Paid map[string]uint64 `json:"paid"`
	// Held is what no verdict has settled yet.
	Held uint64 `json:"held"`
	// Spread is the part of Paid that comes from the storage budget of the range's unseen slots.
	Spread uint64 `json:"spread"`
	// Withheld is what the provider would have got as well, if it were not convicted.
	Withheld uint64 `json:"withheld"`
	// Basis is what Spread goes by, for a caller that joins several ranges.
	Basis Basis `json:"basis"`
}

// A Book is a Ledger for one provider, which needs only its own entries.
type Book struct {
	earnings Earnings
	ledger   Ledger // in which the provider has the ID 0
}

// NewBook returns the empty book of a provider for a range of at most MaxEpochs.
func NewBook(p mesh.ProviderID, from, to mesh.Epoch) *Book {
	b := &Book{earnings: Earnings{Provider: p, From: from, To: to}}
	b.ledger.begin(from)
	return b
}

// SetConvictions says how the provider stands in the latest verdict. It must come before the first entry.
func (b *Book) SetConvictions(c Convictions) { b.ledger.Convictions = c }

// Enter takes the entry of each epoch in turn: those of the range, and then later ones while the book is Waiting.
// It calls planUnknown, for that verdict's PlanUnknown, only if a retired provider's held pay depends on it.
func (b *Book) Enter(e *proof.Entry, charter *mesh.Charter, planUnknown func() (bool, error)) (err error) {
	own := &Epoch{Number: e.Header.Epoch, Unallocated: verdict.Whole, Seen: e.Seen, JobPay: verdict.JobPays{}}
	if e.Provider != nil {
		own.Rows, own.Held, own.Earned = []verdict.ProviderRow{*e.Provider}, []uint64{e.Held}, verdict.Earnings{0: e.Earned}
		own.Unallocated -= e.Provider.Share
	}
	if e.Provider != nil && e.JobPay != nil {
		own.JobPay[0] = *e.JobPay
	}
	for _, former := range e.FormerPayees {
		former.Provider = 0
		own.FormerPayees = append(own.FormerPayees, former)
	}
	if err := own.checkFormerPayees(); err != nil {
		return err
	}
	b.ledger.settleJobs(own.JobPay)
	if e.Header.Epoch <= b.earnings.To {
		b.ledger.count(own)
	}
	b.ledger.settleAccounts(charter, own.Rows, func() (unknown bool) {
		unknown, err = planUnknown()
		return unknown
	})
	return err
}

// Waiting reports whether any share is still held.
func (b *Book) Waiting() bool { return b.ledger.Waiting() }

// Earnings returns the sums so far.
func (b *Book) Earnings() *Earnings {
	e := b.earnings
	e.Paid, e.Spread = b.ledger.paid()
	e.Held, e.Withheld = b.ledger.unsettled(), b.ledger.allWithheld()
	if own := b.ledger.spread.providers; len(own) > 0 {
		e.Basis = own[0].basis()
	}
	return &e
}

// Slip is Earnings as parts of a budget.
type Slip struct {
	Provider mesh.ProviderID `json:"provider"`
	From     mesh.Epoch      `json:"from"`
	To       mesh.Epoch      `json:"to"`
	Budget   Amount          `json:"budget"`
	Payments []Payment       `json:"payments"` // by payee
	Held     Amount          `json:"held"`
	Spread   Amount          `json:"spread"` // part of the payments
	Withheld Amount          `json:"withheld"`
}

// SlipOf rounds each part down. Ledger.Split may add one unit, since it also hands out the remainders.
func SlipOf(e *Earnings, budget Amount) *Slip {
	part := func(share uint64) Amount { return partOf(budget, share, e.From, e.To) }
	s := &Slip{Provider: e.Provider, From: e.From, To: e.To, Budget: budget, Payments: []Payment{}, Held: part(e.Held), Spread: part(e.Spread)}
	s.Withheld = part(e.Withheld)
	for _, payee := range slices.Sorted(maps.Keys(e.Paid)) {
		s.Payments = append(s.Payments, Payment{payee, part(e.Paid[payee])})
	}
	return s
}

// partOf returns what a share is worth of the budget for a range of epochs, rounded down.
func partOf(budget Amount, share uint64, from, to mesh.Epoch) Amount {
	whole := uint64(to-from+1) * verdict.Whole
	return Amount{arith.MulDiv(budget.units, min(share, whole), whole), budget.decimals}
}
