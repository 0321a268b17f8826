package handover

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Tally says how many seats hold each version of one change. Every
// version must be signed by the archive and follow our change before it.
type Tally struct {
	Ours    mesh.Hash
	Holders map[mesh.Hash]int // our own seat included
	// Answers also counts the seats that hold none of these.
	Answers int
}

// Rival returns the change for which an auditor should give up its own chain, or zero. It has the changes up to head.
// count is called once if more than f seats have them all, and otherwise about log2(head-adopted) times more.
//
// A chain that more than f seats hold is kept. Otherwise most holders win, and then the higher root, so auditors
// that count alike choose alike. Liars can sway the choice, but only among changes that the archive has signed.
func Rival(roster mesh.Roster, adopted, head uint64, count func(seq uint64) Tally) (best mesh.CatalogRef) {
	tallies := map[uint64]Tally{}
	weak := func(seq uint64) bool {
		if _, counted := tallies[seq]; !counted {
			tallies[seq] = count(seq)
		}
		return tallies[seq].Holders[tallies[seq].Ours] <= roster.Faulty()
	}
	if head <= adopted || !weak(head) {
		return best
	}
	best.Seq = adopted + 1 + uint64(sort.Search(int(head-adopted), func(i int) bool { return weak(adopted + 1 + uint64(i)) }))
	t := tallies[best.Seq]
	best.Root = t.Ours
	for root, holders := range t.Holders {
		if cmp.Or(cmp.Compare(holders, t.Holders[best.Root]), bytes.Compare(root[:], best.Root[:])) > 0 {
			best.Root = root
		}
	}
	if best.Root == t.Ours || t.Answers < roster.Quorum() {
		return mesh.CatalogRef{}
	}
	return best
}
