package place

import (
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A daemon's capacity leaves out the files that it has hashed and serves in place. The archive knows
// those as the copies that an inventory brought, and that it has neither released nor rewritten since.
// See journal/bugs/archive/capacity-moves-hashed-copies.md.

// inPlaceFile is a cache, and so is each provider's list of such items. Without them the whole chain is read.
const inPlaceFile = "in-place.json"

func inPlaceList(p mesh.ProviderID) string { return fmt.Sprintf("in-place-%d.json", p) }

// An inPlaceNote holds until the next inventory.
type inPlaceNote[T any] struct {
	Catalog mesh.CatalogRef `json:"catalog"`
	Found   T               `json:"found"`
}

// readInPlace reports false if a note is missing or damaged, is of another chain, or is older than one of the inventories.
func readInPlace[T any](a *archive.Archive, name string, inventories map[uint64]bool) (none T, current bool) {
	var note inPlaceNote[T]
	found, _ := a.ReadNote(name, &note)
	for seq := range inventories {
		found = found && seq <= note.Catalog.Seq
	}
	if !found || a.Store.Expect(note.Catalog) != nil {
		return none, false
	}
	return note.Found, true
}

// An inPlaceCount has the bytes that one provider serves in place, and what it held when they were counted.
type inPlaceCount struct {
	Bytes       uint64           `json:"bytes"`
	Held        catalog.Holdings `json:"held"`
	LastRelease uint64           `json:"last_release"`
	Rewritten   int              `json:"rewritten"`
}

// inPlace is what daemons serve in place, by one version of the catalog.
type inPlace struct {
	archive     *archive.Archive
	readOnly    bool
	inventories map[uint64]bool
	// counts has nil for a provider that serves nothing in place.
	counts    map[mesh.ProviderID]*inPlaceCount
	lists     map[mesh.ProviderID][]mesh.ItemID
	rewritten map[mesh.ProviderID][]mesh.ItemID
	// uncounted has the providers whose counts are missing or out of date, because of failure.
	uncounted []mesh.ProviderID
	failure   error
}

// findInPlace counts for the daemons that have a capacity. In a large catalog it reads the chain only for those that seem to be over it.
func findInPlace(a *archive.Archive, readOnly bool) (_ *inPlace, err error) {
	v := a.Version
	s := &inPlace{archive: a, readOnly: readOnly, counts: map[mesh.ProviderID]*inPlaceCount{}, lists: map[mesh.ProviderID][]mesh.ItemID{}}
	if s.inventories, err = settings.Inventories(v); err != nil {
		return nil, err
	}
	noted, _ := readInPlace[map[mesh.ProviderID]*inPlaceCount](a, inPlaceFile, s.inventories)
	maps.Copy(s.counts, noted)
	s.readRewritten()
	stale := map[mesh.ProviderID]*inPlaceCount{}
	for _, p := range v.Providers() {
		if p.Kind != catalog.Daemon || p.Capacity == 0 {
			continue
		}
		held, err := v.Holdings(p.ID, catalog.Eventually)
		if err != nil {
			return nil, err
		}
		count, known := s.counts[p.ID]
		matters := held.Bytes > p.Capacity || held.Bytes > 0 && v.Totals().Items <= smallCatalog
		now := inPlaceCount{Held: held, LastRelease: v.LastRelease(p.ID), Rewritten: len(s.rewritten[p.ID])}
		if !known && matters || count != nil && (count.Held != held || count.LastRelease != now.LastRelease || count.Rewritten != now.Rewritten) {
			stale[p.ID] = new(now)
		}
	}
	if len(stale) == 0 {
		return s, nil
	}
	if s.failure = s.recount(stale); s.failure != nil { // a damaged old change must not stop a repair
		s.uncounted = slices.Collect(maps.Keys(stale))
	}
	return s, nil
}

// readRewritten takes up the notes of rewritten copies. It removes those on copies that are no longer listed.
func (s *inPlace) readRewritten() {
	s.rewritten = map[mesh.ProviderID][]mesh.ItemID{}
	if !s.readOnly {
		removeUnlistedNotes(s.archive, transfer.RewriteNotes)
	}
	for c := range transfer.RewriteNotes.List(s.archive) {
		s.rewritten[c.Provider] = append(s.rewritten[c.Provider], c.Item)
	}
}

// recount fills in the bytes of some counts, and keeps them.
func (s *inPlace) recount(counts map[mesh.ProviderID]*inPlaceCount) error {
	if err := s.loadLists(slices.Collect(maps.Keys(counts))...); err != nil {
		return err
	}
	for p, count := range counts {
		var still []mesh.ItemID
		rewritten := health.Distinct(s.rewritten[p])
		err := s.archive.Version.Find(s.lists[p], func(_ int, it catalog.Item) {
			_, stored := slices.BinarySearchFunc(rewritten, it.ID, catalog.CompareIDs)
			if _, holds := it.Holder(p); holds && !stored {
				still, count.Bytes = append(still, it.ID), count.Bytes+it.Size
			}
		})
		if err != nil {
			return err
		}
		if len(still) < len(s.lists[p]) { // a released copy may be uploaded there later
			s.lists[p] = health.Distinct(still)
			s.save(inPlaceList(p), s.lists[p])
		}
		if s.counts[p] = count; len(s.lists[p]) == 0 {
			s.counts[p] = nil
		}
	}
	s.save(inPlaceFile, s.counts)
	return nil
}

func (s *inPlace) save(name string, found any) {
	if !s.readOnly {
		_ = s.archive.WriteNote(name, inPlaceNote[any]{s.archive.Version.Ref(), found})
	}
}

// used returns how many of the bytes that a provider holds count against its capacity.
func (s *inPlace) used(p mesh.ProviderID, held catalog.Holdings) uint64 {
	if count := s.counts[p]; count != nil {
		return held.Bytes - min(count.Bytes, held.Bytes)
	}
	return held.Bytes
}

// items returns the sorted items that a provider serves in place.
func (s *inPlace) items(p mesh.ProviderID) ([]mesh.ItemID, error) {
	if s.counts[p] == nil {
		return nil, nil
	}
	err := s.loadLists(p)
	return s.lists[p], err
}

func (s *inPlace) loadLists(providers ...mesh.ProviderID) error {
	var unknown []mesh.ProviderID
	for _, p := range providers {
		_, known := s.lists[p]
		if !known {
			s.lists[p], known = readInPlace[[]mesh.ItemID](s.archive, inPlaceList(p), s.inventories)
		}
		if !known {
			unknown = append(unknown, p)
		}
	}
	lists, err := broughtByInventories(s.archive, s.inventories, unknown)
	for p, ids := range lists {
		s.lists[p] = health.Distinct(ids)
		s.save(inPlaceList(p), s.lists[p])
	}
	return err
}

// broughtByInventories returns those of some providers' items that last came to them by an inventory. It reads the whole chain.
//
// Earlier releases did not mark an inventory's change, but only an inventory brings an item into the catalog with a holder.
// One that has several providers and the stored names is an export, from which the archive has started again. So is the first with several
// providers in an archive that has brought its names along. An export does not count.
func broughtByInventories(a *archive.Archive, marked map[uint64]bool, providers []mesh.ProviderID) (map[mesh.ProviderID][]mesh.ItemID, error) {
	// These say whether the changes so far list each of the items and copies that are sought.
	items, copies := map[mesh.ItemID]bool{}, map[health.Placed]bool{}
	holders := map[mesh.ItemID][]mesh.ProviderID{}
	for _, p := range providers {
		if err := a.Version.HeldBy(p, func(held catalog.Placement) error { holders[held.Item] = append(holders[held.Item], p); return nil }); err != nil {
			return nil, err
		}
	}
	byInventory := map[health.Placed]bool{}
	awaitsExport, err := names.StartedAgain(a)
	if err != nil {
		return nil, err
	}
	for seq := uint64(1); seq <= a.Version.Ref().Seq && len(holders) > 0; seq++ {
		var added []health.Placed
		inventory, hasNames, named := marked[seq], false, map[mesh.ProviderID]bool{}
		err := a.Store.ItemsEditedBy(seq, func(it catalog.Item, dropped bool) {
			hasNames = hasNames || sealed.MayBeHead(it)
			for i := 0; i < len(it.Holders) && len(named) < 2; i++ {
				named[it.Holders[i].Provider] = true
			}
			if holders[it.ID] == nil {
				return
			}
			inventory = inventory || !items[it.ID] && len(it.Holders) > 0
			items[it.ID] = !dropped
			for _, p := range holders[it.ID] {
				placed := health.Placed{Item: it.ID, Provider: p}
				_, holds := it.Holder(p)
				if holds && !copies[placed] {
					added = append(added, placed)
				}
				copies[placed] = holds
			}
		})
		if err != nil {
			return nil, err
		}
		export := (hasNames || awaitsExport && inventory) && len(named) > 1
		awaitsExport = awaitsExport && !export
		for _, placed := range added {
			byInventory[placed] = inventory && !export
		}
	}
	brought := map[mesh.ProviderID][]mesh.ItemID{}
	for placed, inventoried := range byInventory {
		if inventoried {
			brought[placed.Provider] = append(brought[placed.Provider], placed.Item)
		}
	}
	return brought, nil
}
