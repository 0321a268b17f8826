package verdict

import (
	"cmp"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Two sections that give a number for each ProviderKey, and have no row where it
// is 0. Verdicts under rules 1 and 2 have neither.
const (
	HeldSection   SectionName = "held"   // Account.Held
	CopiesSection SectionName = "copies" // Account.Copies
)

// Account is what a verdict says of a provider beside its row.
type Account struct {
	// Held is what an unverified or disputed provider would have earned in this epoch, of Whole.
	// It is paid if the next row that is Verified passes. From rules 7 on it is 0.
	Held uint64 `json:"held"`
	// Copies counts its placements in the newest adopted catalog, due or not,
	// apart from that of the empty item.
	Copies uint64 `json:"copies"`
	// JobPay is nil unless its pay for jobs is held or forfeited.
	JobPay *JobPay `json:"job_pay,omitempty"`
	// Seen and Earned say how its share came about. They are nil before rules 7.
	Seen   *Seen   `json:"seen,omitempty"`
	Earned *Earned `json:"earned,omitempty"`
}

// NumberSection returns a section of numbers by provider ID.
func NumberSection(numbers []uint64) *merkle.Map { return NumberSectionLike(numbers, nil) }

// NumberSectionLike is NumberSection, and saves work by another verdict's section as merkle.Builder.MapLike does.
func NumberSectionLike(numbers []uint64, like *merkle.Map) *merkle.Map {
	var b merkle.Builder
	b.Grow(like.Len(), len(like.Bytes()))
	var value []byte
	for id, n := range numbers {
		if n > 0 {
			value = appendRow(value[:0], n)
			b.Add(ProviderKey(mesh.ProviderID(id)), value)
		}
	}
	return b.MapLike(like)
}

func decodeNumber(value []byte) (uint64, error) {
	r := wire.NewReader("provider's number", value)
	r.Version(rowVersion)
	n := r.Uint()
	return n, r.Close()
}

// HeldShares returns every provider's held share, by ID.
func (t *Table) HeldShares() ([]uint64, error) {
	numbers := make([]uint64, t.Commitment(Providers).Count)
	for key, value := range t.Section(HeldSection).All() {
		id, err := decodeProviderKey(key)
		if err != nil {
			return nil, err
		}
		if int(id) >= len(numbers) {
			return nil, fmt.Errorf("%w verdict: section %q has a number for provider %d, which has no row", wire.ErrMalformed, HeldSection, id)
		}
		if numbers[id], err = decodeNumber(value); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// HeldQuery returns the query for a provider's held share.
func HeldQuery(id mesh.ProviderID) Query { return Exact(HeldSection, ProviderKey(id)) }

// FindHeld returns a provider's held share.
func FindHeld(r Reader, id mesh.ProviderID) (uint64, error) { return findNumber(r, HeldQuery(id)) }

func findNumber(r Reader, q Query) (uint64, error) {
	n, err := findOne(r, q, decodeNumber)
	if n == nil {
		return 0, err
	}
	return *n, nil
}

func copiesQuery(id mesh.ProviderID) Query { return Exact(CopiesSection, ProviderKey(id)) }

// AccountQueries returns the queries for a provider's account.
func AccountQueries(id mesh.ProviderID) []Query {
	return []Query{HeldQuery(id), copiesQuery(id), JobPayQuery(id), SeenQuery(), EarnedQuery(id)}
}

// FindAccount returns a provider's account, or nil under rules 1 and 2. That of
// an unknown provider is all zeros.
func FindAccount(h *Header, r Reader, id mesh.ProviderID) (*Account, error) {
	if h.sectionIndex(CoverageSection) < 0 {
		return nil, nil
	}
	held, errHeld := FindHeld(r, id)
	copies, errCopies := findNumber(r, copiesQuery(id))
	jobPay, errJobPay := FindJobPay(r, id)
	seen, errSeen := FindSeen(r)
	earned, errEarned := FindEarned(r, id)
	if err := cmp.Or(errHeld, errCopies, errJobPay, errSeen, errEarned); err != nil {
		return nil, err
	}
	account := &Account{Held: held, Copies: copies, JobPay: jobPay, Seen: seen}
	if seen != nil {
		account.Earned = &earned
	}
	return account, nil
}
