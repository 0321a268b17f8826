package catalog

import (
	"cmp"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ItemsEditedBy calls visit for each item that one change lists or drops. A dropped item has only its ID.
// The item's Holders are overwritten after each call.
func (s *Store) ItemsEditedBy(seq uint64, visit func(it Item, dropped bool)) error {
	var malformed error
	var it Item
	err := s.edits(seq, func(id mesh.ItemID, value []byte) {
		if len(value) == 0 {
			visit(Item{ID: id}, true)
		} else if malformed = cmp.Or(malformed, it.decode(id, value)); malformed == nil {
			visit(it, false)
		}
	})
	if err := cmp.Or(err, malformed); err != nil {
		return fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
	}
	return nil
}
