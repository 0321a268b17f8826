package catalog

// ItemsEditedBy calls visit for each item that one change lists or drops. A dropped item has only its ID.
// The item's Holders are overwritten after each call.
func (s *Store) ItemsEditedBy(seq uint64, visit func(it Item, dropped bool)) error {
	return s.Replay(seq, Visitor{}, visit)
}
