package place

import (
	"context"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// SweepSpool deletes the encrypted items that the folder has kept, and that are proved by the newest verdict and by their holders' answers.
func SweepSpool(ctx context.Context, a *archive.Archive, how transfer.Copying) error {
	if _, err := os.Stat(a.Path(spool.Dir)); err != nil {
		return archive.IgnoreAbsent(err)
	}
	if err := a.HoldNewest(); err != nil {
		return err
	}
	copies, err := UsualCopies(a)
	if err != nil {
		return err
	}
	return spool.Sweep(a, func(items []catalog.Item) ([]mesh.ItemID, error) {
		// The verdict comes first, so that no holder is asked for an item that stays anyway.
		grades, err := gradeAll(a, Newest(a, how), copies, items, nil)
		if items = provedAmong(items, grades); len(items) == 0 {
			return nil, err
		}
		grades, err = NewWitness().Grade(ctx, a, how, copies, items)
		var ids []mesh.ItemID
		for _, it := range provedAmong(items, grades) {
			ids = append(ids, it.ID)
		}
		return ids, err
	})
}

func provedAmong(items []catalog.Item, grades []health.Grade) (proved []catalog.Item) {
	for i, g := range grades {
		if g.Level == health.Proved {
			proved = append(proved, items[i])
		}
	}
	return proved
}
