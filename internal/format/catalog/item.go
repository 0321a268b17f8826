package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// EmptyItem is the ID of the item with no bytes. It can be listed and placed,
// but it has nothing to challenge, so it is in no provider's Holdings.
var EmptyItem = mesh.ItemID(blake3.Sum256(nil))

// Item is a stored object and the providers that hold it.
type Item struct {
	ID      mesh.ItemID `json:"id"`
	Size    uint64      `json:"size"`
	Holders []Holder    `json:"holders"` // by rising provider ID
}

// Holder is one placement of an item.
type Holder struct {
	Provider mesh.ProviderID `json:"provider"`
	// Due is the first epoch in which the copy is audited and paid for. It is 0
	// for a copy that is known to be complete.
	Due mesh.Epoch `json:"due"`
}

// Holder returns the item's placement on provider p.
func (it Item) Holder(p mesh.ProviderID) (Holder, bool) {
	for _, h := range it.Holders {
		if h.Provider == p {
			return h, true
		}
	}
	return Holder{}, false
}

func byProvider(a, b Holder) int { return cmp.Compare(a.Provider, b.Provider) }

// appendValue appends the item's value in the trie.
func (it Item) appendValue(b []byte) []byte {
	holders := it.Holders
	if !slices.IsSortedFunc(holders, byProvider) {
		holders = slices.SortedFunc(slices.Values(holders), byProvider)
	}
	w := wire.Writer{Buf: b}
	w.Uint(it.Size)
	w.Count(len(holders))
	for _, h := range holders {
		w.Uint(uint64(h.Provider))
		w.Uint(uint64(h.Due))
	}
	return w.Buf
}

// decode is the inverse of appendValue. It reuses it.Holders.
func (it *Item) decode(id mesh.ItemID, value []byte) error {
	r := wire.NewReader("record", value)
	it.ID, it.Size, it.Holders = id, r.UintUpTo(MaxItemSize), it.Holders[:0]
	holders := r.Count(MaxHolders)
	it.Holders = slices.Grow(it.Holders, holders)
	for i := range holders {
		h := Holder{mesh.ProviderID(r.UintUpTo(MaxProviders - 1)), mesh.Epoch(r.UintUpTo(maxEpoch))}
		if i > 0 && h.Provider <= it.Holders[i-1].Provider {
			r.Failf("provider %d is repeated or out of order", h.Provider)
		}
		it.Holders = append(it.Holders, h)
	}
	if err := r.Close(); err != nil {
		return fmt.Errorf("item %s: %w", id, err)
	}
	return nil
}

// Check returns the reason, if any, why no catalog could list the item.
func (it Item) Check() error {
	switch {
	case it.Size > MaxItemSize:
		return CheckSize(it.Size)
	case (it.Size == 0) != (it.ID == EmptyItem):
		return errors.New("the size must be 0 for the hash of no bytes, and for no other")
	case len(it.Holders) > MaxHolders:
		return fmt.Errorf("%d holders are over the limit of %d", len(it.Holders), MaxHolders)
	}
	return nil
}

// CheckSize returns an error if no item can have a size.
func CheckSize(size uint64) error {
	if size > MaxItemSize {
		return fmt.Errorf("size %d is over the limit of %d bytes", size, uint64(MaxItemSize))
	}
	return nil
}
