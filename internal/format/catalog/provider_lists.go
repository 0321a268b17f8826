package catalog

import (
	"errors"
	"maps"
	"weak"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A providerList is most of the time and memory that a version costs: 100 bytes a provider, beside its strings.
// So versions with the same providers share one, and lists share their strings.
type providerList struct{ all []Provider }

// providersOf returns a list that some version still uses, or else reads it. The caller holds s.mu.
func (s *Store) providersOf(v *Version) (*providerList, error) {
	// Every provider's key begins with four zero bits, and no record's does.
	tree, err := trie.Child(v.trees, v.tree.Providers, 0)
	if err != nil {
		return nil, err
	}
	if list := s.lists[tree.Hash].Value(); list != nil {
		return list, nil
	}
	var similar []Provider
	if len(s.recent) > 0 {
		similar = s.recent[0].Providers()
	}
	list := &providerList{make([]Provider, 0, min(v.index.Providers, MaxProviders))}
	cursor := trie.Scan(v.trees, tree)
	for r, ok := cursor.Next(); ok && !isRecord(r.Key); r, ok = cursor.Next() {
		var p Provider
		if id := len(list.all); id < len(similar) {
			p = similar[id]
		}
		if err := p.decode(r.Key, r.Value); errors.Is(err, wire.ErrTooNew) { // a later release stored it, and its checksum holds
			return nil, err
		} else if err != nil {
			return nil, damaged(err)
		}
		list.all = append(list.all, p)
	}
	if err := cursor.Err(); err != nil {
		return nil, err
	}
	if s.lists == nil {
		s.lists = map[mesh.Hash]weak.Pointer[providerList]{}
	}
	maps.DeleteFunc(s.lists, func(_ mesh.Hash, old weak.Pointer[providerList]) bool { return old.Value() == nil })
	s.lists[tree.Hash] = weak.Make(list)
	return list, nil
}
