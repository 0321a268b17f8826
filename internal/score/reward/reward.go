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
	// Convictions must be set before the first verdict is added.
	Convictions Convictions

	withheld    uint64 // part of unallocated
	first, last mesh.Epoch
	shares      map[string]uint64 // by payee, beside those in direct
	// direct adds up the shares in each provider's rows while its payee stays the same. A map would cost more than the rest of Add.
	direct      []credit
	unallocated uint64
	held        map[mesh.ProviderID]*account // part of unallocated
	jobs        map[mesh.ProviderID]*jobHold // likewise
	spread      spread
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

// Add counts the next verdict, which the caller has verified. A provider's share goes to the payee that it had in that epoch.
func (l *Ledger) Add(e *Epoch) error {
	if l.last != 0 && e.Number != l.last+1 {
		return fmt.Errorf("%w: the verdict of epoch %d does not follow that of epoch %d", ErrGap, e.Number, l.last)
	}
	if l.last != 0 && e.Number-l.first >= MaxEpochs {
		return fmt.Errorf("a range has at most %d epochs", MaxEpochs)
	}
	if err := e.check(); err != nil {
		return err
	}
	if l.last == 0 {
		l.begin(e.Number)
	}
	l.last = e.Number
	l.settleJobs(e.JobPay)
	l.count(e)
	l.settleAccounts(e.Charter, e.Rows, planUnknownIn(e.Charter, e.Rows))
	return nil
}

func (l *Ledger) begin(epoch mesh.Epoch) {
	l.first, l.shares, l.held, l.jobs = epoch, map[string]uint64{}, map[mesh.ProviderID]*account{}, map[mesh.ProviderID]*jobHold{}
}

// count enters the shares of one epoch.
func (l *Ledger) count(e *Epoch) {
	l.countHeld(e)
	l.direct = append(l.direct, make([]credit, max(0, len(e.Rows)-len(l.direct)))...)
	for i := range e.Rows {
		c := &l.direct[i]
		if to := payee(&e.Rows[i]); to != c.payee {
			c.addTo(l.shares)
			*c = credit{payee: to}
		}
		share, withheld := l.review(e, i)
		c.share += share
		l.withheld += withheld
		l.unallocated += e.Rows[i].Share - share // which may wrap until the epoch's own part is added
	}
	l.payFormerPayees(e)
	l.unallocated += e.Unallocated
	if e.Seen != nil {
		l.spread.count(e, l.Convictions)
	}
}

// countHeld enters the shares of an epoch that wait for later verdicts.
func (l *Ledger) countHeld(e *Epoch) {
	for i, share := range e.Held {
		if share > 0 {
			l.hold(mesh.ProviderID(i), debt{payee: payee(&e.Rows[i])}, share)
		}
	}
	for id, pay := range e.JobPay {
		if pay.Share == 0 {
			continue
		}
		if d := (debt{payee(&e.Rows[id]), l.jobHoldOf(id)}); e.Seen != nil {
			d.jobs.shares[d] += pay.Share
		} else {
			l.hold(id, d, pay.Share) // A verified row passes it on at once.
		}
	}
}

func (c credit) addTo(shares map[string]uint64) {
	if c.share > 0 {
		shares[c.payee] += c.share
	}
}

// paid returns the settled shares by payee, and how much of them in all was spread from unseen slots.
func (l *Ledger) paid() (shares map[string]uint64, spread uint64) {
	shares = maps.Clone(l.shares)
	for _, c := range l.direct {
		c.addTo(shares)
	}
	spread = l.spread.addTo(shares)
	maps.DeleteFunc(shares, func(_ string, share uint64) bool { return share == 0 })
	return shares, spread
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

func payee(row *verdict.ProviderRow) string { return cmp.Or(row.Payee, row.Name) }

// Waiting reports whether any share is still held. The caller should then go on
// through the verdicts after the range, in order, and give each to Settle.
func (l *Ledger) Waiting() bool { return len(l.held)+len(l.jobs) > 0 }

// Settle takes a verdict after the range. It reads only the rows, the charter and the job pay that is held.
func (l *Ledger) Settle(e *Epoch) {
	l.settleJobs(e.JobPay)
	l.settleAccounts(e.Charter, e.Rows, planUnknownIn(e.Charter, e.Rows))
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
	// Unallocated is what nobody earned, such as the part of a provider that failed,
	// or the part for jobs in an epoch that had none.
	Unallocated Amount `json:"unallocated"`
	// Held is the part of Unallocated that no verdict has settled yet. Once one
	// has, the same range pays it to those of the providers that passed.
	Held Amount `json:"held"`
	// Spread is the part of the payments that comes from the storage budget of slots that were not seen.
	Spread Amount `json:"spread"`
	// Withheld is the part of Unallocated that convicted providers would have got.
	Withheld Amount `json:"withheld"`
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
	shares, spread := l.paid()
	unallocated := l.unallocated - spread
	payees := slices.Sorted(maps.Keys(shares))
	claims := make([]uint64, len(payees), len(payees)+1)
	for i, payee := range payees {
		claims[i] = shares[payee]
	}
	parts := score.Apportion(budget.units, append(claims, unallocated))

	out := &Payout{From: l.first, To: l.last, Budget: budget, Payments: make([]Payment, len(payees))}
	for i, payee := range payees {
		out.Payments[i] = Payment{payee, Amount{parts[i], budget.decimals}}
	}
	held := l.unsettled()
	out.Unallocated = Amount{parts[len(payees)], budget.decimals}
	out.Held = Amount{score.Apportion(out.Unallocated.units, []uint64{held, unallocated - held})[0], budget.decimals}
	out.Spread, out.Withheld = partOf(budget, spread, l.first, l.last), partOf(budget, l.allWithheld(), l.first, l.last)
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

// IsZero reports whether the amount is nothing.
func (a Amount) IsZero() bool { return a.units == 0 }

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
