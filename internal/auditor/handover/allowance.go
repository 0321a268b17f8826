package handover

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ErrOverLimit means that a change would take its working key past a daily limit.
var ErrOverLimit = errors.New("over its daily limit")

// Spending adds up what each key has signed in a stretch of the chain. It reads each change
// once, however often it is asked. The zero value is ready, and it is for one goroutine.
type Spending struct {
	changes []spent // rising, with no gap
}

type spent struct {
	ref     mesh.CatalogRef
	signer  keys.SignKey
	amounts catalog.Amounts
}

// A Day is what has been signed in a stretch of the chain, by one working key and by all.
type Day struct{ Own, All catalog.Amounts }

// Between returns the amounts of a store's changes after seq, and up to last. root is the key whose changes do not count.
func (s *Spending) Between(store *catalog.Store, seq, last uint64, key, root keys.SignKey) (sum Day, err error) {
	if n := len(s.changes); n > 0 && (s.changes[0].ref.Seq > seq+1 || store.Expect(s.changes[n-1].ref) != nil) {
		s.changes = nil
	}
	for len(s.changes) > 0 && s.changes[0].ref.Seq <= seq {
		s.changes = s.changes[1:]
	}
	for next := seq + uint64(len(s.changes)) + 1; next <= last; next++ {
		h, amounts, err := store.Amounts(next)
		if err != nil {
			return sum, err
		}
		s.changes = append(s.changes, spent{h.Ref(), h.Signer, amounts})
	}
	for _, c := range s.changes {
		if c.ref.Seq > last || c.signer == root {
			continue
		}
		if sum.All = sum.All.Plus(c.amounts); c.signer == key {
			sum.Own = sum.Own.Plus(c.amounts)
		}
	}
	return sum, nil
}

// CheckLimits returns ErrOverLimit if the amounts of a key's day are more than it may sign.
func CheckLimits(key mesh.WorkingKey, day catalog.Amounts) error {
	const remedy = "wait, or have the root raise the limit with 'auditmesh archive keys limit'"
	switch {
	case day.Bytes > key.DailyBytes:
		return fmt.Errorf("working key %q would be %w of %d bytes of changes; %s", key.Name, ErrOverLimit, key.DailyBytes, remedy)
	case day.Providers > key.DailyProviders:
		return fmt.Errorf("working key %q would be %w of %d providers added or edited; %s", key.Name, ErrOverLimit, key.DailyProviders, remedy)
	}
	return nil
}

// CheckPenalties returns ErrOverLimit if a change's penalties, with those of its key's day so far, are more than a
// catalog with these providers allows. A change with none passes, even if the catalog has shrunk meanwhile.
func CheckPenalties(key mesh.WorkingKey, providers []catalog.Provider, spent Day, change catalog.Amounts) error {
	if change.Convictions+change.DownloadLimits == 0 {
		return nil
	}
	const remedy = "wait, or have the root sign it"
	convictions, limits := catalog.DailyPenalties(providers, spent.All)
	day := spent.Own.Plus(change)
	switch {
	case change.Convictions > 0 && day.Convictions > convictions:
		return fmt.Errorf("working key %q would be %w of %d convictions; %s", key.Name, ErrOverLimit, convictions, remedy)
	case change.DownloadLimits > 0 && day.DownloadLimits > limits:
		return fmt.Errorf("working key %q would be %w of %d limits on downloads; %s", key.Name, ErrOverLimit, limits, remedy)
	}
	return nil
}
