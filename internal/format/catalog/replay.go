package catalog

import (
	"cmp"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Replay tells v of the providers and typed records in one change, and calls item for each item that the change
// lists or drops. A dropped item has only its ID. The item's Holders are overwritten after each call.
func (s *Store) Replay(seq uint64, v Visitor, item func(it Item, dropped bool)) error {
	var malformed error
	var it Item
	err := s.readChange(seq, v, func(id mesh.ItemID, value []byte) {
		if len(value) == 0 {
			item(Item{ID: id}, true)
		} else if malformed = cmp.Or(malformed, it.decode(id, value)); malformed == nil {
			item(it, false)
		}
	})
	if err := cmp.Or(err, malformed); err != nil {
		return fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
	}
	return nil
}
