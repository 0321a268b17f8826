package catalog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Dropped returns those of the items that some change up to seq has dropped,
// newest drop first. It reads changes back from seq until it has found them all.
func (s *Store) Dropped(seq uint64, items []mesh.ItemID) (dropped []mesh.ItemID, err error) {
	sought := make(map[mesh.ItemID]bool, len(items))
	for _, id := range items {
		sought[id] = true
	}
	for ; seq > 0 && len(sought) > 0; seq-- {
		if err := s.itemEdits(seq, func(r trie.Record) {
			if id := mesh.ItemID(*r.Key); len(r.Value) == 0 && sought[id] {
				dropped = append(dropped, id)
				delete(sought, id)
			}
		}); err != nil {
			return nil, fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
		}
	}
	return dropped, nil
}

// itemEdits calls visit with each item record of a stored change.
func (s *Store) itemEdits(seq uint64, visit func(trie.Record)) error {
	h, err := s.Header(seq)
	if err != nil {
		return err
	}
	file, err := os.Open(s.path(changesDir, seq))
	if err != nil {
		return err
	}
	defer file.Close()
	records := bufio.NewScanner(io.NewSectionReader(file, int64(HeaderSize)+int64(h.CharterBytes+h.ProviderBytes), int64(h.ItemBytes)))
	records.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		if r, rest, whole := trie.CutRecord(data); whole {
			visit(r)
			return len(data) - len(rest), data[:0], nil
		} else if atEnd && len(data) > 0 {
			return 0, nil, damaged(errors.New("a record is cut short"))
		}
		return 0, nil, nil
	})
	for records.Scan() { //nolint:revive // splitting does the work
	}
	return records.Err()
}
