package catalog

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Dropped returns, for those of the items that some change up to seq has dropped, the
// number of the last such change. It reads back from seq until it has found them all.
func (s *Store) Dropped(seq uint64, items []mesh.ItemID) (map[mesh.ItemID]uint64, error) {
	sought, dropped := make(map[mesh.ItemID]bool, len(items)), map[mesh.ItemID]uint64{}
	for _, id := range items {
		sought[id] = true
	}
	for ; seq > 0 && len(sought) > 0; seq-- {
		if err := s.edits(seq, func(id mesh.ItemID, value []byte) {
			if len(value) == 0 && sought[id] {
				dropped[id] = seq
				delete(sought, id)
			}
		}); err != nil {
			return nil, fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
		}
	}
	return dropped, nil
}

// EditedSince calls visit for each item that a change after seq lists or drops, once for each such change.
func (s *Store) EditedSince(seq uint64, visit func(mesh.ItemID)) error {
	for seq++; seq <= s.Head().Seq; seq++ {
		if err := s.EditedBy(seq, visit); err != nil {
			return err
		}
	}
	return nil
}

// EditedBy calls visit for each item that one change lists or drops.
func (s *Store) EditedBy(seq uint64, visit func(mesh.ItemID)) error {
	if err := s.edits(seq, func(id mesh.ItemID, _ []byte) { visit(id) }); err != nil {
		return fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
	}
	return nil
}

// leastLookBack is the fewest changes that HeldSince searches for an item's earlier record.
const leastLookBack = 64

// HeldSince returns those of some items' holders that version seq and all later ones list alike.
//
// An item that has been edited since needs its record from before. The search for that goes back
// only as many changes as follow seq, and an item whose record is older gets no holders.
func (s *Store) HeldSince(seq uint64, items []Item) (map[mesh.ItemID][]Holder, error) {
	held, sought := make(map[mesh.ItemID][]Holder, len(items)), map[mesh.ItemID]bool{}
	for _, it := range items {
		held[it.ID] = slices.Clone(it.Holders)
	}
	// narrow keeps only the holders that a change lists too.
	narrow := func(change uint64) error {
		var malformed error
		err := s.edits(change, func(id mesh.ItemID, value []byte) {
			if len(held[id]) == 0 || change <= seq && !sought[id] {
				return
			}
			var it Item
			if len(value) > 0 {
				malformed = cmp.Or(malformed, it.decode(id, value))
			}
			held[id] = slices.DeleteFunc(held[id], func(h Holder) bool { return !slices.Contains(it.Holders, h) })
			if change > seq && len(held[id]) > 0 {
				sought[id] = true
			} else {
				delete(sought, id)
			}
		})
		if err := cmp.Or(err, malformed); err != nil {
			return fmt.Errorf("change %d in %s: %w", change, s.dir, err)
		}
		return nil
	}
	head := max(s.Head().Seq, seq)
	for change := seq + 1; change <= head; change++ {
		if err := narrow(change); err != nil {
			return nil, err
		}
	}
	for change := seq; change > 0 && len(sought) > 0 && seq-change < max(head-seq, leastLookBack); change-- {
		if err := narrow(change); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(held, func(id mesh.ItemID, _ []Holder) bool { return sought[id] })
	return held, nil
}

// An Arrival is an item as it was when it entered the catalog, and the change that listed it.
type Arrival struct {
	Item
	Seq uint64
}

// Arrivals returns the arrival of each of the items that version seq has. If an item was
// dropped and listed again, that is its last arrival.
// It reads back from seq until it has met a drop of each, so often to the first change.
func (s *Store) Arrivals(seq uint64, items []mesh.ItemID) (map[mesh.ItemID]Arrival, error) {
	sought, first := make(map[mesh.ItemID]bool, len(items)), map[mesh.ItemID]Arrival{}
	for _, id := range items {
		sought[id] = true
	}
	for ; seq > 0 && len(sought) > 0; seq-- {
		var malformed error
		err := s.edits(seq, func(id mesh.ItemID, value []byte) {
			switch {
			case !sought[id]:
			case len(value) == 0:
				delete(sought, id)
			default:
				var it Item
				malformed = cmp.Or(malformed, it.decode(id, value))
				first[id] = Arrival{it, seq}
			}
		})
		if err := cmp.Or(err, malformed); err != nil {
			return nil, fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
		}
	}
	return first, nil
}

// edits calls visit with the record of each item in a change. A drop's is empty.
func (s *Store) edits(seq uint64, visit func(id mesh.ItemID, value []byte)) error {
	return s.readChange(seq, Visitor{}, visit)
}

// RecordsEditedBy calls visit for each typed record that one change writes, or deletes with an empty value.
func (s *Store) RecordsEditedBy(seq uint64, visit func(RecordKey, []byte)) error {
	if err := s.readChange(seq, Visitor{Record: visit}, func(mesh.ItemID, []byte) {}); err != nil {
		return fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
	}
	return nil
}

func (s *Store) readChange(seq uint64, others Visitor, item func(id mesh.ItemID, value []byte)) error {
	h, err := s.Header(seq)
	if err != nil {
		return err
	}
	file, err := osfile.Open(s.path(changesDir, seq))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readRecords(h, io.NewSectionReader(file, int64(HeaderSize), h.bodySize()), others, item)
	return err
}

// A Visitor is told what a change edits. Any of its functions may be nil.
type Visitor struct {
	Provider func(Provider)
	Record   func(key RecordKey, value []byte) // an empty value deletes
	Item     func(id mesh.ItemID, drops bool)
}

// visit takes one entry of the providers' part.
func (v Visitor) visit(key *trie.Key, value []byte) {
	switch {
	case isRecord(key) && v.Record != nil:
		v.Record(recordKeyOf(key), slices.Clone(value))
	case !isRecord(key) && v.Provider != nil:
		if p, malformed := decodeProvider(key, value); malformed == nil {
			v.Provider(p)
		}
	}
}

// ReadChange reads the body of a change, and tells v of each edit. It returns the change's charter, or nil
// if it has none. Only a nil error shows that the body, and so what v was told, is the one that h signs.
func ReadChange(h *Header, body io.Reader, v Visitor) (*mesh.Charter, error) {
	return readRecords(h, body, v, func(id mesh.ItemID, value []byte) {
		if v.Item != nil {
			v.Item(id, len(value) == 0)
		}
	})
}

// ReadEdits is ReadChange for a reader of providers and items alone.
func ReadEdits(h *Header, body io.Reader, provider func(Provider), visit func(id mesh.ItemID, drops bool)) (*mesh.Charter, error) {
	return ReadChange(h, body, Visitor{Provider: provider, Item: visit})
}

func readRecords(h *Header, body io.Reader, others Visitor, visit func(id mesh.ItemID, value []byte)) (*mesh.Charter, error) {
	hash := sha256.New()
	body = io.TeeReader(body, hash)
	charter, err := io.ReadAll(io.LimitReader(body, int64(h.CharterBytes)))
	if err == nil {
		err = scanRecords(body, h.ProviderBytes, others.visit)
	}
	if err == nil {
		err = scanRecords(body, h.ItemBytes, func(key *trie.Key, value []byte) { visit(mesh.ItemID(*key), value) })
	}
	switch {
	case err != nil:
		return nil, err
	case mesh.Hash(hash.Sum(nil)) != h.Body:
		return nil, refuse("its body is not the one that was signed")
	case len(charter) == 0:
		return nil, nil
	}
	return mesh.DecodeCharter(charter)
}

// scanRecords calls visit with each record in the next size bytes of body.
func scanRecords(body io.Reader, size uint64, visit func(key *trie.Key, value []byte)) error {
	records := bufio.NewScanner(io.LimitReader(body, int64(size)))
	records.Split(func(data []byte, _ bool) (int, []byte, error) {
		r, rest, whole := trie.CutRecord(data)
		if !whole {
			return 0, nil, nil
		}
		visit(r.Key, r.Value)
		return len(data) - len(rest), data[:0], nil
	})
	for records.Scan() { //nolint:revive // splitting does the work
	}
	return records.Err()
}
