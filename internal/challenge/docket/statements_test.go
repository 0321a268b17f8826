package docket_test

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func carrying(author int, parts []batch.StatementPart) *batch.Batch {
	b := new(batch.Batch)
	b.Author = mesh.AuditorID(author)
	b.SetStatements(parts)
	return b
}

func partOf(p int) batch.StatementPart {
	return batch.NewStatementParts(mesh.ProviderID(p), 1, []uint64{0})[0]
}

func TestAPartCountsExactlyIfMoreThanFSeatedAuthorsCarryIt(t *testing.T) {
	roster := meshtest.New(10).Genesis.Charter.Roster
	for seed := range uint64(500) {
		r, authors := rand.New(rand.NewPCG(seed, 0)), map[int]map[int]bool{}
		var batches []*batch.Batch
		for author := range len(roster) + 1 {
			for range r.IntN(3) {
				var parts []batch.StatementPart
				for range r.IntN(12) {
					p := r.IntN(16)
					if parts = append(parts, partOf(p)); authors[p] == nil {
						authors[p] = map[int]bool{}
					}
					if author < len(roster) {
						authors[p][author] = true
					}
				}
				batches = append(batches, carrying(author, parts))
			}
		}
		maps.DeleteFunc(authors, func(_ int, carriers map[int]bool) bool { return len(carriers) <= roster.Faulty() })
		var got []int
		for _, part := range docket.CountStatements(roster, batches) {
			got = append(got, int(part.Provider))
		}
		if slices.Sort(got); !slices.Equal(got, slices.Sorted(maps.Keys(authors))) {
			t.Fatalf("seed %d: %v are counted, and over f carry %v", seed, got, authors)
		}
	}
}

func TestLiarsThatFillTheirBatchesWithPartsCostNoMoreThanThoseBytes(t *testing.T) {
	roster, size := meshtest.New(10).Genesis.Charter.Roster, uint64(0)
	var batches []*batch.Batch
	for author := range roster {
		parts := []batch.StatementPart{partOf(0)}
		for i := 0; author < roster.Faulty() && i < 100_000; i++ {
			parts = append(parts, partOf(1+author<<17+i))
		}
		if author == len(roster)-1 { // a part that only the liars can still make count
			parts = append(parts, partOf(1))
		}
		batches = append(batches, carrying(author, parts))
		size += uint64(batches[author].Fields.Size())
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	counted := docket.CountStatements(roster, batches)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; len(counted) != 1 || took > 6*size {
		t.Errorf("%d parts count, and %d bytes of batches took %d", len(counted), size, took)
	}
}
