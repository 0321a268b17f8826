package judge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestEachCopyKeepsItsBestRow(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 1))
		rows := make([]verdict.PlacementRow, r.IntN(60))
		for i := range rows {
			row, kind := &rows[i], r.IntN(3)
			row.Item, row.Provider = mesh.ItemID{0: byte(r.IntN(4) << 6), 20: byte(r.IntN(2))}, mesh.ProviderID(r.IntN(2))
			row.Lost, row.Unavailable, row.Confirmers = kind == 1, kind == 2, uint32(i)
		}
		earlier := r.IntN(len(rows) + 1)
		if got, want := bestOfEach(rows, earlier), bestSlowly(rows[:earlier], rows[earlier:]); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func bestSlowly(own, earlier []verdict.PlacementRow) (best []verdict.PlacementRow) {
	failing := slices.DeleteFunc(slices.Clone(own), func(row verdict.PlacementRow) bool { return !row.Fails() })
	for _, row := range slices.Concat(earlier, failing, own) {
		sameCopy := func(other verdict.PlacementRow) bool { return other.Target == row.Target }
		if row.Unavailable && slices.ContainsFunc(own, func(other verdict.PlacementRow) bool { return sameCopy(other) && other.Lost }) {
			row.Lost, row.Unavailable = true, false
		}
		if !slices.ContainsFunc(best, sameCopy) {
			best = append(best, row)
		}
	}
	slices.SortFunc(best, func(a, b verdict.PlacementRow) int { return docket.ComparePlacements(&a.Target, &b.Target) })
	return best
}
