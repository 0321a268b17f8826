package challenge_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The provider works out the deal of rules 5 with seeds of its own, and refuses each tiny item once its
// dealt reads are over. Half of the challenges are drawn by copies, so it must fail about half as many as it refuses clients.
func TestPromise4AProviderCannotTellWhichCopiesWillBeAskedFor(t *testing.T) {
	items, r := catalogtest.Items(1500, 1, 1), rand.New(rand.NewPCG(1, 0))
	for i := range items {
		items[i].Size = 1
	}
	large, tiny := &items[0], items[1:]
	large.Size = 1 << 30
	p := plan(t, catalogtest.New(t, 7, catalogtest.Providers(1), items), 1)
	toCome := map[mesh.ItemID]int{}
	for _, guess := range plannedReads(t, p, r) {
		if guess.dealt {
			toCome[guess.Item]++
		}
	}
	reads := plannedReads(t, p, r)
	slices.SortStableFunc(reads, func(a, b plannedRead) int { return a.slot - b.slot })
	var failed, refused int
	for _, read := range reads { // A client reads a tiny item beside each challenge.
		if toCome[tiny[r.IntN(len(tiny))].ID] <= 0 {
			refused++
		}
		if read.Item != large.ID && toCome[read.Item] <= 0 {
			failed++
		}
		toCome[read.Item]--
	}
	if refused == 0 || 100*failed < 45*refused {
		t.Errorf("of %d each, it fails %d challenges and refuses %d reads by clients", len(reads), failed, refused)
	}
}
