package service

import (
	"cmp"
	"context"
	"maps"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A lookout counts what a thief would do: drops, new payees, and fewer copies. Somebody must notice those within a week.
type lookout struct {
	// seen is the newest change that it has counted, and providers are those of that version.
	seen      mesh.CatalogRef
	providers []catalog.Provider
	// public has the listed items that came into the catalog as parts of the published names. Publishing drops those that it replaces.
	// It also has the items that the names had replaced before the first look, as an upgrade leaves them.
	public map[mesh.ItemID]bool
}

// lookOut counts and logs the changes that the folder has gained since the last call. The first call counts none.
func (s *Service) lookOut(ctx context.Context, l *lookout, a *archive.Archive) error {
	if l.seen == a.Version.Ref() {
		return nil
	}
	wanted, err := settings.Read(a.Version)
	if err != nil {
		return err
	}
	s.metrics.wanted.Set(float64(wanted.Copies))
	replaced := l.replacedNames(a)
	if l.seen.Seq > 0 {
		shared, err := a.Store.LastShared(l.seen) // another chain may have displaced it
		if err != nil {
			return err
		}
		noteDrops := func(change archive.Summary) error { return s.noteDrops(a, change, replaced) }
		if err := a.EachSummary(ctx, max(shared.Seq, a.Genesis.Catalog.Seq), noteDrops); err != nil {
			return err
		}
		s.notePayees(l.providers, a.Version)
	}
	maps.DeleteFunc(l.public, func(id mesh.ItemID, _ bool) bool { return !lists(a.Version, id) })
	l.seen, l.providers = a.Version.Ref(), a.Version.Providers()
	return nil
}

// replacedNames takes up the items of the newest published names, and returns the earlier ones that those no longer need.
// An item that was listed before is never taken for names, or a thief could hide its drop by calling it a pack.
func (l *lookout) replacedNames(a *archive.Archive) map[mesh.ItemID]bool {
	items, read, err := names.PublicItems(a)
	if err != nil || !read {
		return nil // so every drop is reported
	}
	if l.public == nil {
		l.public = map[mesh.ItemID]bool{}
	}
	if l.seen.Seq == 0 {
		if leftovers, err := names.ReplacedItems(a); err == nil {
			for _, id := range leftovers {
				l.public[id] = true
			}
		}
	}
	replaced := maps.Clone(l.public)
	for _, p := range items {
		delete(replaced, p.ID)
		if !l.public[p.ID] && l.isNew(a, p.ID) {
			l.public[p.ID] = true
		}
	}
	return replaced
}

// isNew reports whether an item was not listed at the last look, or there has been none.
func (l *lookout) isNew(a *archive.Archive, id mesh.ItemID) bool {
	if l.seen.Seq == 0 {
		return true
	}
	before, err := a.Store.At(l.seen.Seq)
	return err == nil && before.Ref() == l.seen && !lists(before, id)
}

// lists also reports true if the catalog cannot be read.
func lists(v *catalog.Version, id mesh.ItemID) bool {
	_, listed, err := v.Item(id)
	return listed || err != nil
}

func (s *Service) noteDrops(a *archive.Archive, change archive.Summary, replaced map[mesh.ItemID]bool) error {
	if change.Dropped > 0 {
		withdrawn, err := withdrawal.ReadLog(a.Version) // the root's doing
		if err != nil {
			return err
		}
		before, _ := a.Store.At(change.Change - 1) // without it every drop is reported
		err = a.Store.ItemsEditedBy(change.Change, func(it catalog.Item, dropped bool) {
			if !dropped {
				return
			}
			if _, own := s.needless.LoadAndDelete(it.ID); own || replaced[it.ID] || withdrawn.Items[it.ID] || withdrawn.Shards[it.ID] || wasStandIn(before, it.ID) {
				change.Dropped--
			}
		})
		if err != nil {
			return err
		}
	}
	if change.Dropped > 0 {
		s.metrics.lastDrop.Store(&status.Drop{Change: change.Change, Key: change.Signer, Items: uint64(change.Dropped)})
		s.metrics.dropped.Add(float64(change.Dropped))
		s.Log.Warn("a change drops items; if it is not yours, run 'auditmesh archive undo' within a week",
			"change", change.Change, "key", change.Signer, "items", change.Dropped)
	}
	return nil
}

// wasStandIn reports whether a version lists an item only so that it can be dropped, as after a place that was killed. v may be nil.
func wasStandIn(v *catalog.Version, id mesh.ItemID) bool {
	if v == nil {
		return false
	}
	it, listed, _ := v.Item(id)
	return listed && len(it.Holders) == 0 && archive.IsStandIn(id, it.Size)
}

func (s *Service) notePayees(before []catalog.Provider, v *catalog.Version) {
	changed := 0
	for id, p := range v.Providers()[:min(len(before), len(v.Providers()))] {
		if cmp.Or(p.Payee, p.Name) != cmp.Or(before[id].Payee, before[id].Name) {
			changed++
		}
	}
	if changed > 0 {
		s.metrics.payees.Add(float64(changed))
		s.Log.Info("providers have new payees", "providers", changed, "change", v.Ref().Seq)
	}
}
