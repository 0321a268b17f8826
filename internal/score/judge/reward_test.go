package judge

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

func TestSharesSumToExactlyOne(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 4))
		providers := make([]verdict.ProviderRow, r.IntN(20))
		for i := range providers {
			if p := &providers[i]; r.IntN(3) > 0 && seed%5 > 0 {
				p.Standing, p.Score, p.PassingBytes = verdict.Passing, r.Uint32N(unit+1), r.Uint64()>>r.IntN(64)
			}
			providers[i].Jobs = r.Uint32N(3)
		}
		rows := &epoch.Rows{Providers: providers}
		payOrHold(rows, make([]epoch.Finding, len(rows.Providers)), r.Uint64N(101))
		storage, jobs := rows.StorageShare, rows.JobShare
		sum := verdict.Whole - storage - jobs
		if storage+jobs > verdict.Whole {
			t.Fatalf("seed %d: %d and %d are paid", seed, storage, jobs)
		}
		if seed%5 == 0 && sum != verdict.Whole {
			t.Fatalf("seed %d: nobody passes, yet %d is unallocated", seed, sum)
		}
		for _, p := range providers {
			if sum += p.Share; p.Share > verdict.Whole || p.Share > 0 && !p.Standing.Passes() {
				t.Fatalf("seed %d: a provider has the row %+v", seed, p)
			}
		}
		if sum != verdict.Whole {
			t.Fatalf("seed %d: shares sum to %d", seed, sum)
		}
	}
}

func TestSplittingGainsNothing(t *testing.T) {
	const pieces = 100
	providers := make([]verdict.ProviderRow, 1+pieces)
	for i := range providers {
		providers[i] = verdict.ProviderRow{Standing: verdict.Passing, Score: 987_654, PassingBytes: 1_234_567, Jobs: 3}
	}
	providers[0].PassingBytes, providers[0].Jobs = pieces*1_234_567, pieces*3
	payOrHold(&epoch.Rows{Providers: providers}, make([]epoch.Finding, len(providers)), 20)
	if whole := providers[0].Share; whole < verdict.Whole/2-pieces {
		t.Errorf("one provider gets %d, and its equal in %d pieces gets the rest", whole, pieces)
	}
}
