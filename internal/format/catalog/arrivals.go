package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ArrivedHeldOrListedBy reports, for each of some sorted items, whether it had a holder when it entered
// version seq, or one of some changes has listed it since. A drop ends both. It reads every change up to seq.
func (s *Store) ArrivedHeldOrListedBy(seq uint64, changes map[uint64]bool, items []mesh.ItemID) ([]bool, error) {
	listed, found := make([]bool, len(items)), make([]bool, len(items))
	for change := uint64(1); change <= seq && len(items) > 0; change++ {
		var malformed error
		var it Item
		err := s.edits(change, func(id mesh.ItemID, value []byte) {
			i, sought := slices.BinarySearchFunc(items, id, CompareIDs)
			if !sought {
				return
			}
			switch {
			case len(value) == 0:
				found[i] = false
			case changes[change]:
				found[i] = true
			case !listed[i]:
				malformed = cmp.Or(malformed, it.decode(id, value))
				found[i] = len(it.Holders) > 0
			}
			listed[i] = len(value) > 0
		})
		if err := cmp.Or(err, malformed); err != nil {
			return nil, fmt.Errorf("change %d in %s: %w", change, s.dir, err)
		}
	}
	return found, nil
}
