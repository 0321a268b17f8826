package archive

import (
	"cmp"
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// ListHashed lists items whose sizes hashing has proved, and counts those that were
// missing or had another size, such as an inventory may give. The same change makes the drops and records of d.
// The caller holds the folder.
func (a *Archive) ListHashed(ctx context.Context, items *inventory.Sorter, d catalog.Draft) (count uint64, err error) {
	var resized []settings.OwedItem
	var wrong catalog.Draft // no single change may alter a size
	err = a.commitStream(d, func(add func(catalog.Item) error) error {
		return items.Items(func(it catalog.Item, _ int) error {
			old, listed, err := a.Version.Item(it.ID)
			if err != nil || listed && old.Size == it.Size {
				return err
			}
			if count++; listed {
				old.Size, wrong.Drop = it.Size, append(wrong.Drop, it.ID)
				resized = append(resized, settings.OwedItem{Item: old, Dropped: true})
				return nil
			}
			return cmp.Or(ctx.Err(), add(catalog.Item{ID: it.ID, Size: it.Size}))
		})
	})
	if err != nil && !errors.Is(err, ErrNoChange) {
		return count, err
	}
	return count, a.unlistBriefly(wrong, resized, a.Earliest())
}
