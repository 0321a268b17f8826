// Package reward splits a budget among payees by their shares in a range of
// verdicts. It uses exact integers, so the parts always sum to the budget.
package reward

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// MaxEpochs is the longest range, at which shares still add up within 64 bits.
const MaxEpochs = 1 << 24

// ErrGap means that verdicts do not follow one another.
var ErrGap = errors.New("the range has a gap")

// A Ledger adds up consecutive verdicts. The zero Ledger is empty.
type Ledger struct {
	first, last mesh.Epoch
	shares      map[string]uint64 // by payee, beside those in direct
	// direct adds up the shares in each provider's rows while its payee stays the same. A map would cost more than the rest of Add.
	direct      []credit
	unallocated uint64
	held        map[mesh.ProviderID]*account // part of unallocated
	jobs        map[mesh.ProviderID]*jobHold // likewise
}

type credit struct {
	payee string
	share uint64
}

// A debt is whom a held share is for.
type debt struct {
	payee string
	jobs  *jobHold // that must be freed as well, or nil
}

// account is what is held for one provider.
type account struct {
	// Shares by payee: from the epochs up to the last in which more than f auditors
	// reported on it, and from those since.
	heard, unheard map[debt]uint64
	good           bool // those last reports spoke for it
	spared         bool // a row of silence has been passed over
}

// Add counts the next verdict, which the caller has verified. A provider's
// share goes to the payee that it had in that epoch. The shares that the verdict
// holds, by provider ID and for jobs, are part of unallocated until a later verdict settles them.
func (l *Ledger) Add(epoch mesh.Epoch, charter *mesh.Charter, rows []verdict.ProviderRow, held []uint64, jobs verdict.JobPays, unallocated uint64) error {
	if l.last != 0 && epoch != l.last+1 {
		return fmt.Errorf("%w: the verdict of epoch %d does not follow that of epoch %d", ErrGap, epoch, l.last)
	}
	if l.last != 0 && epoch-l.first >= MaxEpochs {
		return fmt.Errorf("a range has at most %d epochs", MaxEpochs)
	}
	total := min(unallocated, verdict.Whole+1)
	for i := range rows {
		total += min(rows[i].Share, verdict.Whole+1)
	}
	var waiting uint64
	for _, share := range held {
		waiting += min(share, verdict.Whole+1)
	}
	for id, pay := range jobs {
		if waiting += min(pay.Share, verdict.Whole+1); int(id) >= len(rows) {
			return fmt.Errorf("epoch %d holds job pay for provider %d, which has no row", epoch, id)
		}
	}
	if total != verdict.Whole || waiting > unallocated || len(held) > len(rows) {
		return fmt.Errorf("the shares of epoch %d do not sum to one whole", epoch)
	}
	if l.last == 0 {
		l.begin(epoch)
	}
	l.last = epoch
	l.settleJobs(jobs)
	l.count(rows, held, jobs, unallocated)
	l.settleAccounts(charter, rows, planUnknownIn(charter, rows))
	return nil
}

func (l *Ledger) begin(epoch mesh.Epoch) {
	l.first, l.shares, l.held, l.jobs = epoch, map[string]uint64{}, map[mesh.ProviderID]*account{}, map[mesh.ProviderID]*jobHold{}
}

// count enters the shares of one epoch.
func (l *Ledger) count(rows []verdict.ProviderRow, held []uint64, jobs verdict.JobPays, unallocated uint64) {
	for i, share := range held {
		if share > 0 {
			l.hold(mesh.ProviderID(i), debt{payee: payee(&rows[i])}, share)
		}
	}
	for id, pay := range jobs {
		if pay.Share > 0 {
			l.hold(id, debt{payee(&rows[id]), l.jobHoldOf(id)}, pay.Share) // a verified row passes it on at once
		}
	}
	l.direct = append(l.direct, make([]credit, max(0, len(rows)-len(l.direct)))...)
	for i := range rows {
		c := &l.direct[i]
		if to := payee(&rows[i]); to != c.payee {
			c.addTo(l.shares)
			*c = credit{payee: to}
		}
		c.share += rows[i].Share
	}
	l.unallocated += unallocated
}

func (c credit) addTo(shares map[string]uint64) {
	if c.share > 0 {
		shares[c.payee] += c.share
	}
}

// paid returns the settled shares by payee.
func (l *Ledger) paid() map[string]uint64 {
	shares := maps.Clone(l.shares)
	for _, c := range l.direct {
		c.addTo(shares)
	}
	return shares
}

// unsettled adds up the shares that are still held.
func (l *Ledger) unsettled() (held uint64) {
	for _, a := range l.held {
		held += sum(a.heard) + sum(a.unheard)
	}
	for _, h := range l.jobs {
		held += sum(h.shares)
	}
	return held
}

func (l *Ledger) hold(id mesh.ProviderID, d debt, share uint64) {
	if l.held[id] == nil {
		l.held[id] = &account{heard: map[debt]uint64{}, unheard: map[debt]uint64{}}
	}
	l.held[id].unheard[d] += share
}

func payee(row *verdict.ProviderRow) string { return cmp.Or(row.Payee, row.Name) }

// Waiting reports whether any share is still held. The caller should then go on
// through the verdicts after the range, in order, and give each to Settle.
func (l *Ledger) Waiting() bool { return len(l.held)+len(l.jobs) > 0 }

// Settle takes the rows of a verdict, its epoch's charter, and the job pay that it holds.
func (l *Ledger) Settle(charter *mesh.Charter, rows []verdict.ProviderRow, jobs verdict.JobPays) {
	l.settleJobs(jobs)
	l.settleAccounts(charter, rows, planUnknownIn(charter, rows))
}

// PlanUnknown reports whether a verdict's rows have too few reports to show that auditors follow its plan.
func PlanUnknown(charter *mesh.Charter, rows []verdict.ProviderRow) bool {
	return slices.ContainsFunc(rows, func(row verdict.ProviderRow) bool { return row.Runs > 0 }) &&
		!slices.ContainsFunc(rows, func(row verdict.ProviderRow) bool { return int(row.Reporters) > charter.Roster.Faulty() })
}

func planUnknownIn(charter *mesh.Charter, rows []verdict.ProviderRow) func() bool {
	return sync.OnceValue(func() bool { return PlanUnknown(charter, rows) })
}

// settleAccounts settles what waits for a provider to be verified. A verified
// row settles all that is held for its provider: that is paid if it passes, and
// otherwise stays unallocated for good.
//
// A provider that is retired or emptied gets no such row, so the last reports on it
// decide. They say nothing of the epochs after them, in which it may have been dead.
// Those wait for an emptied one's return, and are not paid to one that is retired. But under
// the revised rules they wait for as long as auditors that missed the retirement may report on it.
// It may return later than they do, so one row of mere silence is passed over, as a dispute does for others.
func (l *Ledger) settleAccounts(charter *mesh.Charter, rows []verdict.ProviderRow, planUnknown func() bool) {
	auditors := len(charter.Roster)
	for id, a := range l.held {
		if int(id) >= len(rows) {
			continue
		}
		row := &rows[id]
		retired := row.Standing == verdict.Retired
		verified := row.Verified() && !retired
		heard, forIt := score.Speaks(row, auditors)
		if heard && !forIt && retired && charter.Rules().HoldsLeaversPay && !a.spared && row.BadData == 0 && 2*row.Silences > row.Challenges {
			a.good, a.spared = false, true
			continue
		}
		if heard || verified {
			for d, share := range a.unheard {
				a.heard[d] += share
			}
			clear(a.unheard)
			a.good = verified && row.Standing.Passes() || !verified && forIt
		}
		if verified || retired || row.Runs == 0 {
			if a.good {
				l.pay(a.heard)
			}
			clear(a.heard)
			if len(a.unheard) == 0 || retired && (!charter.Rules().HoldsLeaversPay || row.Runs == 0 && !planUnknown()) {
				delete(l.held, id)
			}
		}
	}
}

// pay pays shares that no longer wait for a verified row, or leaves them with their hold on jobs.
func (l *Ledger) pay(shares map[debt]uint64) {
	for d, share := range shares {
		if d.jobs == nil || d.jobs.freed {
			l.shares[d.payee], l.unallocated = l.shares[d.payee]+share, l.unallocated-share
		} else {
			d.jobs.shares[d] += share
		}
	}
}

// sum adds up the shares that may yet be paid.
func sum(shares map[debt]uint64) (total uint64) {
	for d, share := range shares {
		if d.jobs == nil || !d.jobs.forfeited {
			total += share
		}
	}
	return total
}

// Payout is a budget, split. The payments and Unallocated sum to Budget.
type Payout struct {
	From     mesh.Epoch `json:"from"`
	To       mesh.Epoch `json:"to"`
	Budget   Amount     `json:"budget"`
	Payments []Payment  `json:"payments"` // by payee
	// Unallocated is what nobody earned, such as the part for jobs in an epoch
	// that had none.
	Unallocated Amount `json:"unallocated"`
	// Held is the part of Unallocated that no verdict has settled yet. Once one
	// has, the same range pays it to those of the providers that passed.
	Held Amount `json:"held"`
}

// Payment is one payee's part.
type Payment struct {
	Payee  string `json:"payee"`
	Amount Amount `json:"amount"`
}

// Split weighs every epoch alike. It rounds once, over the whole range: each
// part is rounded down, and the units left go to the largest remainders.
func (l *Ledger) Split(budget Amount) (*Payout, error) {
	if l.last == 0 {
		return nil, errors.New("the range has no epochs")
	}
	shares := l.paid()
	payees := slices.Sorted(maps.Keys(shares))
	claims := make([]uint64, len(payees), len(payees)+1)
	for i, payee := range payees {
		claims[i] = shares[payee]
	}
	parts := score.Apportion(budget.units, append(claims, l.unallocated))

	out := &Payout{From: l.first, To: l.last, Budget: budget, Payments: make([]Payment, len(payees))}
	for i, payee := range payees {
		out.Payments[i] = Payment{payee, Amount{parts[i], budget.decimals}}
	}
	held := l.unsettled()
	out.Unallocated = Amount{parts[len(payees)], budget.decimals}
	out.Held = Amount{score.Apportion(out.Unallocated.units, []uint64{held, l.unallocated - held})[0], budget.decimals}
	return out, nil
}

// Amount is a sum of money in any currency, with a fixed number of decimals.
type Amount struct {
	units    uint64
	decimals int
}

var amountForm = regexp.MustCompile(`^(\d{1,40})(?:\.(\d{1,30}))?$`)

// ParseAmount reads a number such as 2500.00. The decimals given set the
// smallest unit that is paid.
func ParseAmount(text string) (Amount, error) {
	m := amountForm.FindStringSubmatch(text)
	if m == nil {
		return Amount{}, fmt.Errorf("amount %.80q must be digits with at most one decimal point, such as 2500.00", text)
	}
	units, err := strconv.ParseUint(m[1]+m[2], 10, 64)
	if err != nil {
		return Amount{}, fmt.Errorf("amount %s has more than 19 digits; give fewer decimals", text)
	}
	return Amount{units, len(m[2])}, nil
}

// String returns the amount with all its decimals.
func (a Amount) String() string {
	digits := strconv.FormatUint(a.units, 10)
	if a.decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, a.decimals+1-len(digits))) + digits
	return digits[:len(digits)-a.decimals] + "." + digits[len(digits)-a.decimals:]
}

// MarshalText returns String, so that JSON readers do not round the amount.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }
