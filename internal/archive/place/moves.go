package place

import (
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// MoveLater records in the settings that a provider is to give up some items, or all that
// it holds if there are no IDs. Repair, and so the service, then does the work.
func MoveLater(a *archive.Archive, from string, ids []mesh.ItemID) error {
	p, err := a.EachHeld(from, ids, func(catalog.Item) error { return nil })
	if err == nil {
		err = beginLeaving(a, p)
	}
	if err != nil {
		return err
	}
	return recordMoves(a, p, ids)
}

func recordMoves(a *archive.Archive, from mesh.ProviderID, ids []mesh.ItemID) error {
	return editSettings(a, func(s *settings.Settings) error {
		if len(ids) == 0 {
			s.Moves[settings.Move{From: from}] = true
		}
		for _, id := range ids {
			s.Moves[settings.MoveOf(from, id)] = true
		}
		return nil
	})
}

// CancelMove takes back the recorded moves of some items, or all from a provider if there are no IDs. The copies that they have added stay.
func CancelMove(a *archive.Archive, from string, ids []mesh.ItemID) error {
	p, err := a.Provider(from)
	if err != nil {
		return err
	} else if len(ids) == 0 {
		return cancelMoves(a, func(id mesh.ProviderID) bool { return id == p.ID })
	}
	return editSettings(a, func(s *settings.Settings) error {
		if s.Moves[settings.Move{From: p.ID}] {
			return fmt.Errorf("%q is to give up all that it holds, and only --all takes that back", from)
		}
		for _, id := range ids {
			delete(s.Moves, settings.MoveOf(p.ID, id))
		}
		return nil
	})
}

func cancelMoves(a *archive.Archive, suits func(mesh.ProviderID) bool) error {
	return editSettings(a, func(s *settings.Settings) error {
		maps.DeleteFunc(s.Moves, func(m settings.Move, _ bool) bool { return suits(m.From) })
		return nil
	})
}

// recordUnfinished leaves to repair what a move has not released. Repair chooses its own targets,
// so of a move to a named provider it gets only the items that have arrived.
func recordUnfinished(a *archive.Archive, g goal, from mesh.ProviderID, all bool) error {
	if err := a.HoldNewest(); err != nil {
		return err
	}
	var left []mesh.ItemID
	err := g.each(func(it catalog.Item) error {
		arrived := func(h catalog.Holder) bool { return h.Provider != from && g.aim.at(h.Provider) }
		if g.aim.at == nil || slices.ContainsFunc(it.Holders, arrived) {
			left = append(left, it.ID)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case len(left) == 0:
		return forgetFinishedMoves(a)
	case all && g.aim.at == nil:
		left = nil
	}
	return recordMoves(a, from, left)
}

// EachMoving visits the copies that recorded moves are still to take away.
func EachMoving(v *catalog.Version, s *settings.Settings, visit func(mesh.ProviderID, mesh.ItemID)) error {
	seen := map[mesh.ProviderID]bool{}
	for m := range s.Moves {
		if seen[m.From] || int(m.From) >= len(v.Providers()) {
			continue
		}
		seen[m.From] = true
		err := v.HeldBy(m.From, func(held catalog.Placement) error {
			if s.Leaves(m.From, held.Item) {
				visit(m.From, held.Item)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// forgetFinishedMoves removes the recorded moves that have no copy left to take away.
func forgetFinishedMoves(a *archive.Archive) error {
	if s, err := settings.Read(a.Version); err != nil || len(s.Moves) == 0 {
		return err
	}
	return editSettings(a, func(s *settings.Settings) error {
		open := map[settings.Move]bool{}
		err := EachMoving(a.Version, s, func(p mesh.ProviderID, id mesh.ItemID) {
			open[settings.Move{From: p}], open[settings.MoveOf(p, id)] = true, true
		})
		finished := map[mesh.ProviderID]bool{}
		for m := range s.Moves {
			if !open[m] {
				finished[m.From] = true
				delete(s.Moves, m)
			}
		}
		for p := range finished {
			if err == nil {
				err = noteLeaving(a, p) // so that it is not filled again before it is retired
			}
		}
		return err
	})
}
