package docket

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Locator looks up an epoch's claims of loss in the catalog before cutoff, so that settling
// them need not. It changes only the time taken. A nil Locator has looked up nothing.
// It is not safe for concurrent use.
type Locator struct {
	filings []Filing
	plan    *challenge.Plan
	done    int                      // filings that were looked up under plan
	found   map[mesh.Hash]*owedSizes // for those, by Filing.Batch
}

// owedSizes is what the catalog says of some claims of one filing.
type owedSizes struct {
	claims uint32
	sizes  [batch.MaxClaims]uint64 // of each claim's item, or 0 if its provider does not owe the range
}

// NewLocator returns the Locator for the epoch after the one that left prev.
func NewLocator(prev *State) *Locator {
	return &Locator{filings: append([]Filing(nil), prev.Filings...)}
}

// Hear takes a batch of the epoch.
func (l *Locator) Hear(b *batch.Batch) {
	if len(b.Claims) > 0 {
		l.filings = append(l.filings, Filing{Batch: b.ID(), Claims: b.Claims, Open: 1<<len(b.Claims) - 1})
	}
}

// Advance looks up at most so many more filings. It starts over if the plan is not that of the last call.
func (l *Locator) Advance(plan *challenge.Plan, filings int) {
	if plan != l.plan {
		l.plan, l.done, l.found = plan, 0, map[mesh.Hash]*owedSizes{}
	}
	for end := min(l.done+filings, len(l.filings)); l.done < end; l.done++ {
		f, losses := &l.filings[l.done], uint32(0)
		for i := range Members(f.Open) {
			if f.Claims[i].Kind == batch.Lost {
				losses |= 1 << i
			}
		}
		// Locate meets an error again, and reports it.
		if found, err := findSizes(plan, f, losses); err == nil {
			l.found[f.Batch] = found
		}
	}
}

// Locate is LocateAll for the claims of f that are in a mask. It gives owed their numbers in f.
func (l *Locator) Locate(plan *challenge.Plan, f *Filing, claims uint32, owed func(i int, t batch.Target)) (err error) {
	var found *owedSizes
	if l != nil && l.plan == plan {
		found = l.found[f.Batch]
	}
	if found == nil || claims&^found.claims != 0 {
		if found, err = findSizes(plan, f, claims); err != nil {
			return err
		}
	}
	for i := range Members(claims) {
		if size := found.sizes[i]; size > 0 {
			owed(i, claimedRange(&f.Claims[i], size))
		}
	}
	return nil
}

func findSizes(plan *challenge.Plan, f *Filing, claims uint32) (*owedSizes, error) {
	chosen, numbers := make([]batch.Claim, 0, batch.MaxClaims), make([]int, 0, batch.MaxClaims)
	for i := range Members(claims) {
		chosen, numbers = append(chosen, f.Claims[i]), append(numbers, i)
	}
	found := &owedSizes{claims: claims}
	err := LocateAll(plan, chosen, func(n int, t batch.Target) { found.sizes[numbers[n]] = t.Size })
	return found, err
}
