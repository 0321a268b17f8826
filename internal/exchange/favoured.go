package exchange

import (
	"bytes"
	"cmp"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Favoured returns the newest change that more than f seats have named in a seal or its
// amendment, or zero. So an honest auditor can adopt it. The root breaks a tie, so that
// auditors who have the same seals favour the same chain.
func (p *Pool) Favoured() (best mesh.CatalogRef) {
	named := map[mesh.CatalogRef]int{}
	for _, s := range p.seals {
		if s != nil {
			if named[s.Adopt]++; s.amended != nil {
				named[s.amended.Adopt]++
			}
		}
	}
	for ref, seats := range named {
		if ref.Seq > 0 && seats > p.Charter.Roster.Faulty() && cmp.Or(cmp.Compare(ref.Seq, best.Seq), bytes.Compare(ref.Root[:], best.Root[:])) > 0 {
			best = ref
		}
	}
	return best
}
