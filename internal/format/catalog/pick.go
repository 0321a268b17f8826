package catalog

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/holdings"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// PicksAtOnce is how many picks wait for memory together. Their nodes fit the
// processor's first cache.
const PicksAtOnce = 32

// A Pick asks for one of the placements that a provider must hold in an epoch,
// which are in the order (due epoch, item ID).
type Pick struct {
	Provider mesh.ProviderID
	// At is the placement's number, from 0. With ByBytes it is an offset into all
	// their items laid end to end, and becomes the offset within the one that covers it.
	At      uint64
	ByBytes bool
	Placement
}

// Pick fills in each pick's placement. In a catalog larger than the processor's
// cache, many at once are faster than one by one.
func (v *Version) Pick(epoch mesh.Epoch, picks []Pick) (err error) {
	for some := range slices.Chunk(picks, PicksAtOnce) {
		if err := v.pick(epoch, some); err != nil {
			return err
		}
	}
	return nil
}

func (v *Version) pick(epoch mesh.Epoch, picks []Pick) (err error) {
	indexes, trees := v.indexes.Stepper(), v.trees.Stepper()
	defer indexes.Release()
	defer trees.Release()
	var room [PicksAtOnce]holdings.Search
	searches := room[:len(picks)]
	for i := range picks {
		if searches[i], err = v.directory.Row(uint32(picks[i].Provider)).Search(picks[i].At, picks[i].ByBytes); err != nil {
			return err
		}
		v.indexes.Warm(searches[i].Next)
	}
	// Each search takes a step in turn, so its next node arrives while the others take theirs.
	for left := len(searches); left > 0; {
		for i := range searches {
			s := &searches[i]
			if s.Next == 0 {
				continue
			}
			if err := s.Step(indexes); err != nil {
				return err
			} else if s.Next != 0 {
				v.indexes.Warm(s.Next)
			} else {
				v.trees.Warm(s.Item.Bucket())
				left--
			}
		}
	}
	for i := range searches {
		s, p := &searches[i], &picks[i]
		if s.Due > uint64(epoch) {
			return ErrPastEnd
		}
		p.At, p.Size, p.Due = s.Left, s.Size, mesh.Epoch(s.Due)
		if p.Item, err = trie.KeyAt(trees, s.Item); err != nil {
			return err
		}
	}
	return nil
}

// Find is Item for many IDs, whose waits for memory overlap as in Pick. It calls
// found in order for those that are listed, and then overwrites the item's Holders.
func (v *Version) Find(ids []mesh.ItemID, found func(i int, it Item)) error {
	trees := v.trees.Stepper()
	defer trees.Release()
	var room [PicksAtOnce]trie.Search
	var it Item
	for first := 0; first < len(ids); first += PicksAtOnce {
		searches := room[:min(PicksAtOnce, len(ids)-first)]
		for i := range searches {
			searches[i] = trie.Search{Next: v.tree.Items.Ref, Key: (*trie.Key)(&ids[first+i])}
		}
		for going := true; going; {
			going = false
			for i := range searches {
				if s := &searches[i]; s.Next != 0 {
					if err := s.Step(trees); err != nil {
						return err
					}
					s.Value = slices.Clone(s.Value) // the next step overwrites it
					v.trees.Warm(s.Next)
					going = true
				}
			}
		}
		for i, s := range searches {
			if s.Value == nil {
				continue
			}
			if err := it.decode(ids[first+i], s.Value); err != nil {
				return damaged(err)
			}
			found(first+i, it)
		}
	}
	return nil
}

// Nth is Pick for one placement, by its number.
func (v *Version) Nth(p mesh.ProviderID, epoch mesh.Epoch, k uint64) (Placement, error) {
	pick := [1]Pick{{Provider: p, At: k}}
	if err := v.Pick(epoch, pick[:]); err != nil {
		return Placement{}, err
	}
	return pick[0].Placement, nil
}

// AtByte is Pick for one placement, by an offset. It also returns the offset within the item.
func (v *Version) AtByte(p mesh.ProviderID, epoch mesh.Epoch, offset uint64) (Placement, uint64, error) {
	pick := [1]Pick{{Provider: p, At: offset, ByBytes: true}}
	if err := v.Pick(epoch, pick[:]); err != nil {
		return Placement{}, 0, err
	}
	return pick[0].Placement, pick[0].At, nil
}
