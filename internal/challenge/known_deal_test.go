package challenge_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The provider works out the deal with seeds of its own, and refuses each tiny item once its dealt reads
// are over. No auditor lies. See journal/dealing-copies.md.
//
// Known issue (harm): Anyone can work out which copies each auditor is dealt. A provider that acts on that can refuse
// about a tenth of clients' reads, and about half or more of those of its tiny items, and still pass.
func TestKnownBugAProviderThatKnowsTheDealRefusesTinyItemsAndPasses(t *testing.T) {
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
	knownbug.Expect(t, failed == 0 && 3*refused > len(reads), "of %d each, it fails %d challenges and refuses %d reads by clients", len(reads), failed, refused)
}
