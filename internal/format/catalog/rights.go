package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrNoRight is wrapped, beside ErrRefused, when a working key signs what only another key may.
var ErrNoRight = errors.New("it has no right to")

// A signer checks a change's edits against the rights of the key that signed it.
type signer struct {
	// working is nil for the root, and for the signer of the first change.
	working *mesh.WorkingKey
	// retired has the shards of the stripes that the change deletes.
	retired map[mesh.ItemID]bool
}

func signerOf(h *Header, prev *Version) signer {
	if prev.charter != nil {
		if key, found := prev.charter.WorkingKey(h.Signer); found {
			return signer{&key, map[mesh.ItemID]bool{}}
		}
	}
	return signer{}
}

func (s signer) refusal(act string) error {
	return refuse("working key %q signed it, and %w %s", s.working.Name, ErrNoRight, act)
}

// checkMembers checks the charter and the providers' part of a change, which t has taken.
func (s signer) checkMembers(prev *Version, t *transition, part []byte) error {
	if s.working == nil {
		return nil
	}
	if t.charter != prev.charter && !prev.charter.AllowsWorkingKeyToSet(t.charter, len(t.providers)) {
		return s.refusal("change the charter")
	}
	for r, rest, ok := trie.CutRecord(part); ok; r, rest, ok = trie.CutRecord(rest) {
		if isRecord(r.Key) {
			if kind := recordKeyOf(r.Key).Kind; !s.working.Kinds.Has(kind) || OnlyRootEdits(kind) {
				return s.refusal("edit " + kindName(kind))
			}
			if err := s.checkStored(prev, recordKeyOf(r.Key), r.Value); err != nil {
				return err
			}
		} else if !s.working.Rights.Has(mesh.MayEnroll) && !s.inspects(prev, r) {
			return s.refusal("add or edit providers")
		} else if err := s.checkPenalties(prev, &t.providers[providerIDOf(r.Key)]); err != nil {
			return err
		}
	}
	return nil
}

// checkStored checks the edit of a record that says where coded items lie. Deleting a layout is
// like releasing a copy, and a stripe goes with its shards. Neither is ever changed.
func (s signer) checkStored(prev *Version, key RecordKey, value []byte) error {
	if key.Kind != StripeKind && key.Kind != LayoutKind {
		return nil
	}
	old, err := prev.Record(key)
	rights := s.working.Rights
	switch {
	case err != nil || bytes.Equal(old, value):
		return err
	case old == nil && key.Kind == StripeKind:
		return s.checkNewShards(prev, value)
	case old == nil:
		return nil
	case len(value) > 0:
		return s.refusal("change " + kindName(key.Kind))
	case rights.Has(mesh.MayDrop) || key.Kind == LayoutKind && rights.Has(mesh.MayRelease):
		return nil
	case key.Kind == StripeKind && rights.Has(mesh.MayRetire):
		for _, id := range shardsIn(old) {
			s.retired[id] = true
		}
		return nil
	}
	return s.refusal("delete " + kindName(key.Kind))
}

// checkNewShards refuses a stripe that names a listed item as its shard. Repair would keep only one copy
// of that item, and drop it with the stripe.
func (s signer) checkNewShards(prev *Version, stripe []byte) error {
	for _, id := range shardsIn(stripe) {
		if _, listed, err := prev.Item(id); err != nil {
			return err
		} else if listed {
			return s.refusal(fmt.Sprintf("make a shard of item %s, which is listed already", id))
		}
	}
	return nil
}

// shardsIn returns the IDs that a stripe's record ends in. The first one or two may be its other fields.
func shardsIn(stripe []byte) (ids []mesh.ItemID) {
	const size = len(mesh.ItemID{})
	for id := range slices.Chunk(stripe[len(stripe)%size:], size) {
		ids = append(ids, mesh.ItemID(id))
	}
	return ids
}

// inspects reports whether the signer may inspect, and a provider's new record differs only in its tagged fields.
func (s signer) inspects(prev *Version, r trie.Record) bool {
	p, err := decodeProvider(r.Key, r.Value)
	if err != nil || int(p.ID) >= len(prev.Providers()) {
		return false
	}
	old := prev.Providers()[p.ID]
	old.Fields = p.Fields
	return old == p && s.working.Rights.Has(mesh.MayInspect)
}

// checkItem checks the replacement of old by next. Either is nil if the item is not listed.
func (s signer) checkItem(old, next *Item) error {
	if s.working == nil {
		return nil
	}
	rights := s.working.Rights
	if next == nil {
		if !rights.Has(mesh.MayDrop) && (old == nil || !s.retired[old.ID]) {
			return s.refusal("drop items")
		}
		return nil
	}
	if !rights.Has(mesh.MayStore) {
		return s.refusal("list items or copies")
	}
	released := func(h Holder) bool { _, kept := next.Holder(h.Provider); return !kept }
	if old != nil && !rights.Has(mesh.MayRelease) && slices.ContainsFunc(old.Holders, released) {
		return s.refusal("release copies")
	}
	return nil
}

func kindName(kind uint8) string {
	if name, declared := kindNames.Load(kind); declared {
		return fmt.Sprintf("records of %s", name)
	}
	return fmt.Sprintf("records of kind %d", kind)
}
