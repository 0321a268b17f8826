package service

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Upkeep drops items too: replaced packs of the names, the shards of needless stripes, and the stand-ins of stray shards.
// An alarm that rang for those would soon be ignored. Any folder may do that work, and the service may be down meanwhile, so only the chain can tell.

// takenOut is what one change takes out of the catalog.
type takenOut struct {
	archive *archive.Archive
	seq     uint64
	// items has the dropped ones for which no reason is known yet, by rising ID.
	items []mesh.ItemID
	// stripes and strays have the deleted records of those, and layouts the starts of the IDs of the items that lose a layout.
	stripes map[catalog.RecordKey]bool
	strays  map[catalog.RecordID]bool
	layouts map[string]bool
	// bare has the items that it lists with no holder: new ones, and those whose last copy it releases.
	bare []mesh.ItemID
}

// itemsGivenUp counts the items that a change drops other than for upkeep, and those whose last copy or stripe it takes away.
func (s *Service) itemsGivenUp(a *archive.Archive, change archive.Summary) (int, error) {
	if change.Dropped+change.Records+change.Listed == 0 {
		return 0, nil
	}
	t, err := readTakenOut(a, change.Change)
	if err != nil {
		return 0, err
	}
	t.excuse(func(id mesh.ItemID) bool { _, own := s.needless.LoadAndDelete(id); return own })
	if change.Dropped > 0 && len(t.items) == 0 { // the service's own work, which spares reading the chain
		return 0, nil
	}
	for _, excuse := range []func() error{t.excuseWithdrawn, t.excuseListedAgain, t.excuseShards, t.excuseStandIns, t.excuseNames} {
		if len(t.items) == 0 {
			break
		} else if unread := excuse(); unread != nil { // a thief may have garbled what it reads, so the drop is reported
			s.Log.Warn("cannot tell whether a drop is only upkeep", "change", t.seq, "error", unread)
		}
	}
	stranded, err := t.stranded()
	return len(t.items) + stranded, err
}

func readTakenOut(a *archive.Archive, seq uint64) (*takenOut, error) {
	t := &takenOut{archive: a, seq: seq, stripes: map[catalog.RecordKey]bool{}, strays: map[catalog.RecordID]bool{}, layouts: map[string]bool{}}
	return t, a.Store.Replay(seq, catalog.Visitor{Record: func(key catalog.RecordKey, value []byte) {
		switch {
		case len(value) > 0:
		case key.Kind == catalog.StripeKind:
			t.stripes[key] = true
		case key.Kind == catalog.LayoutKind:
			t.layouts[string(stripe.ItemPrefix(key))] = true
		case settings.IsStray(key.Kind):
			t.strays[key.ID] = true
		}
	}}, func(it catalog.Item, dropped bool) {
		if dropped {
			t.items = append(t.items, it.ID)
		} else if len(it.Holders) == 0 {
			t.bare = append(t.bare, it.ID)
		}
	})
}

func (t *takenOut) excuse(isUpkeep func(mesh.ItemID) bool) {
	t.items = slices.DeleteFunc(t.items, isUpkeep)
}

// excuseWithdrawn passes over what the root has taken down.
func (t *takenOut) excuseWithdrawn() error {
	withdrawn, err := withdrawal.ReadLog(t.archive.Version)
	t.excuse(func(id mesh.ItemID) bool { return withdrawn.Items[id] || withdrawn.Shards[id] })
	return err
}

// excuseListedAgain passes over the items whose size is being corrected. A change that is never due drops those, and the next lists them.
func (t *takenOut) excuseListedAgain() error {
	h, err := t.archive.Store.Header(t.seq)
	if err != nil || h.NotBefore != catalog.Eventually {
		return err
	}
	listed := map[mesh.ItemID]bool{}
	err = t.archive.Store.ItemsEditedBy(t.seq+1, func(it catalog.Item, dropped bool) { listed[it.ID] = !dropped })
	t.excuse(func(id mesh.ItemID) bool { return listed[id] })
	return err
}

// excuseShards passes over the shards of the stripes that the change deletes. What counts is whether any item needed those; see stranded.
func (t *takenOut) excuseShards() error {
	const idSize = len(mesh.ItemID{})
	sought, shards := maps.Clone(t.stripes), map[mesh.ItemID]bool{}
	for seq := t.seq - 1; seq > 0 && len(sought) > 0; seq-- {
		err := t.archive.Store.RecordsEditedBy(seq, func(key catalog.RecordKey, value []byte) {
			for rest := value; sought[key] && len(rest) >= idSize; rest = rest[:len(rest)-idSize] { // the value ends in the shards' IDs
				shards[mesh.ItemID(rest[len(rest)-idSize:])] = true
			}
			delete(sought, key)
		})
		if err != nil {
			return err
		}
	}
	// A thief that knows a future file's ID can call that a shard. Names that are unread are no reason for an alarm.
	_ = names.FilesOf(t.archive, slices.Collect(maps.Keys(shards)), func(f names.File) error { delete(shards, f.ID); return nil })
	t.excuse(func(id mesh.ItemID) bool { return shards[id] })
	return nil
}

// excuseStandIns passes over the items that were listed only to be dropped, as after a place that was killed.
func (t *takenOut) excuseStandIns() error {
	strays := slices.DeleteFunc(slices.Clone(t.items), func(id mesh.ItemID) bool { return !t.strays[catalog.HashID(id)] })
	arrivals, err := t.archive.Store.Arrivals(t.seq-1, strays)
	t.excuse(func(id mesh.ItemID) bool {
		return len(arrivals[id].Holders) == 0 && archive.IsStandIn(id, arrivals[id].Size)
	})
	return err
}

// excuseNames passes over the items of the names that later ones have replaced.
func (t *takenOut) excuseNames() error {
	replaced, err := names.ReplacedAt(t.archive, t.seq, t.items)
	t.excuse(func(id mesh.ItemID) bool { return slices.Contains(replaced, id) })
	return err
}

// stranded counts the listed items that lose a copy, a layout or a stripe by the change, and have neither a copy nor another stripe.
func (t *takenOut) stranded() (count int, err error) {
	v, concerned := t.archive.Version, maps.Clone(t.layouts)
	if len(t.stripes) > 0 {
		gone := map[stripe.ID]bool{}
		for key := range t.stripes {
			gone[stripe.ID(key.ID[:])] = true
		}
		err = stripe.EachExtent(v, func(key catalog.RecordKey, e stripe.Extent) error {
			if gone[e.Stripe] {
				concerned[string(stripe.ItemPrefix(key))] = true
			}
			return nil
		})
	}
	listed := map[stripe.ID]bool{}
	isGone := func(e stripe.Extent) bool {
		if _, asked := listed[e.Stripe]; !asked {
			_, listed[e.Stripe], _ = stripe.Get(v, e.Stripe) // one that cannot be read is gone
		}
		return !listed[e.Stripe]
	}
	found := map[mesh.ItemID]bool{}
	check := func(it catalog.Item) error {
		if len(it.Holders) > 0 {
			return nil
		}
		layouts, err := stripe.Layouts(v, it.ID, it.Size)
		if !slices.ContainsFunc(layouts, func(l stripe.Layout) bool { return !slices.ContainsFunc(l, isGone) }) {
			found[it.ID] = true
		}
		return err
	}
	for prefix := range concerned {
		err = cmp.Or(err, v.ItemsWithPrefix([]byte(prefix), check))
	}
	count, found = len(found), map[mesh.ItemID]bool{}
	for _, id := range t.bare {
		if !concerned[string(stripe.PrefixOf(id))] {
			err = cmp.Or(err, v.ItemsWithPrefix(id[:], check))
		}
	}
	released, unread := t.heldBefore(found)
	return count + released, cmp.Or(err, unread)
}

// heldBefore counts those of some items that had a holder before the change. It reads the chain back to a version that the folder still has.
func (t *takenOut) heldBefore(sought map[mesh.ItemID]bool) (count int, err error) {
	take := func(it catalog.Item, _ bool) {
		if sought[it.ID] && len(it.Holders) > 0 {
			count++
		}
		delete(sought, it.ID)
	}
	for seq := t.seq - 1; seq > 0 && len(sought) > 0 && err == nil; seq-- {
		v, pruned := t.archive.Store.At(seq)
		if pruned != nil {
			err = t.archive.Store.ItemsEditedBy(seq, take)
			continue
		}
		for _, id := range slices.SortedFunc(maps.Keys(sought), catalog.CompareIDs) {
			err = cmp.Or(err, v.ItemsWithPrefix(id[:], func(it catalog.Item) error { take(it, false); return nil }))
		}
		break
	}
	return count, err
}
