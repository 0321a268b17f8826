package status

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Counts has items, or files, by how safe they are.
type Counts struct {
	Sound int64 `json:"sound"`
	// Repairing are short of copies, or lie in a stripe that is to be rebuilt.
	Repairing int64 `json:"repairing"`
	// Placing have yet to get their first copies, and have lost none.
	Placing int64 `json:"being_placed"`
	// AtRisk cannot be read if one more holder goes down.
	AtRisk     int64 `json:"at_risk"`
	Unreadable int64 `json:"unreadable"`
}

// of returns the count that a level belongs to.
func (c *Counts) of(level health.Level) *int64 {
	return [...]*int64{
		health.Unplaced: &c.Placing, health.Unreadable: &c.Unreadable, health.AtRisk: &c.AtRisk, health.Placing: &c.Placing,
		health.Repairing: &c.Repairing, health.Stored: &c.Sound, health.Proved: &c.Sound,
	}[level]
}

func (c *Counts) add(other Counts) {
	for level := health.Unreadable; level <= health.Stored; level++ {
		*c.of(level) += *other.of(level)
	}
}

// All returns their sum.
func (c Counts) All() int64 { return c.Sound + c.Repairing + c.Placing + c.AtRisk + c.Unreadable }

// countItems returns the level of each item that is not stored.
func (s *Status) countItems(a *archive.Archive, judge *health.Judge) (map[mesh.ItemID]health.Level, error) {
	storage, err := place.StorageOf(a, judge)
	if err != nil {
		return nil, err
	}
	stripes, err := storage.Survey()
	if err != nil {
		return nil, err
	}
	s.Stripes, s.StripesToRebuild = stripes.Stripes, stripes.ToRebuild
	troubled, unplaced := map[mesh.ItemID]health.Level{}, map[mesh.ItemID]bool{}
	err = a.Version.Items(func(it catalog.Item) error {
		grade, err := storage.Of(it)
		if grade.Exempt || err != nil {
			return err
		}
		if *s.Items.of(grade.Level)++; grade.Level < health.Stored {
			troubled[it.ID] = grade.Level
		}
		if grade.Level == health.Unplaced {
			unplaced[it.ID] = true
		} else {
			s.Stored += it.Size
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	released, err := onceHeld(a, unplaced)
	for _, id := range released {
		troubled[id], s.Items.Placing, s.Items.Unreadable = health.Unreadable, s.Items.Placing-1, s.Items.Unreadable+1
	}
	return troubled, err
}

// onceHeld returns those of some items with no holder that have had one since they were last dropped. It empties items.
// It reads the changes from the newest back, and only a few if no copy has been released since the items were listed.
func onceHeld(a *archive.Archive, items map[mesh.ItemID]bool) (held []mesh.ItemID, err error) {
	var lastRelease uint64
	for _, p := range a.Version.Providers() {
		lastRelease = max(lastRelease, a.Version.LastRelease(p.ID))
	}
	for seq := a.Version.Ref().Seq; seq > 0 && lastRelease > 0 && len(items) > 0 && err == nil; seq-- {
		err = a.Store.ItemsEditedBy(seq, func(it catalog.Item, dropped bool) {
			if items[it.ID] && len(it.Holders) > 0 {
				held = append(held, it.ID)
			}
			if dropped || len(it.Holders) > 0 || seq > lastRelease {
				delete(items, it.ID)
			}
		})
	}
	return held, err
}
