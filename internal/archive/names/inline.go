package names

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Stock servers take no uploads. While an archive has no other providers, the change that lists
// a snapshot also has the bytes of its items, as settings. The auditors then keep the names.

// MaxInline bounds the bytes of a snapshot that is kept in the catalog, since every 18 take an entry. Tests lower it.
var MaxInline uint64 = 32 << 20

func onlyStock(a *archive.Archive) bool {
	has := func(kind catalog.Kind) bool {
		return slices.ContainsFunc(a.Version.Providers(), func(p catalog.Provider) bool { return p.Kind == kind && !p.Retired })
	}
	return !has(catalog.Daemon) && has(catalog.Stock)
}

// unplaceable returns the items of a head that have no holder, if no provider can be given them.
func unplaceable(a *archive.Archive, h *head) nametree.Packs {
	if !onlyStock(a) {
		return nil
	}
	return slices.DeleteFunc(h.items(), func(p nametree.Pack) bool { return Holders(a, p.ID) > 0 })
}

// InSettings returns the items of the names that the catalog's settings describe, each with whether they have its bytes.
func InSettings(a *archive.Archive) (inline map[mesh.ItemID]bool, err error) {
	items, err := settings.NamesItems(a.Version)
	inline = map[mesh.ItemID]bool{}
	for _, it := range items {
		inline[it.ID] = it.Inline
	}
	return inline, err
}

// awaitsSettings reports whether the signed head was listed before the archive had only stock servers, or by an earlier release.
func (s *state) awaitsSettings() (bool, error) {
	described, err := InSettings(s.archive)
	lacked := func(p nametree.Pack) bool { _, found := described[p.ID]; return !found }
	return len(s.unread) == 0 && slices.ContainsFunc(unplaceable(s.archive, s.signed), lacked), err
}

// goesInline reports whether the edit's change has the bytes of all that its head needs.
func (e *Edit) goesInline() bool { return onlyStock(e.archive) && e.next.items().Size() <= MaxInline }

// listInSettings has the change describe the unplaceable items of the new head, and no items that are
// dropped or have a holder. It counts the entries that it lists. The caller holds the folder.
func (e *Edit) listInSettings() (count uint64, err error) {
	a, inline, dropped := e.archive, e.goesInline(), e.drop
	old, err := settings.NamesItems(a.Version)
	if err != nil {
		return 0, err
	}
	news := unplaceable(a, &e.next)
	for number, it := range old {
		now, listed, err := a.Version.Item(it.ID)
		if err != nil {
			return 0, err
		}
		if listed && len(now.Holders) == 0 && !slices.Contains(dropped, it.ID) && (it.Inline || !inline) {
			news = slices.DeleteFunc(news, func(p nametree.Pack) bool { return p.ID == it.ID })
			continue
		}
		entries, err := settings.ListedNamesEntries(a.Version, number)
		if err != nil {
			return 0, err
		}
		e.drop = append(e.drop, entries...)
	}
	list := func(entry catalog.Item) error {
		count++
		return e.list.Add(inventory.Row{ID: entry.ID, Size: entry.Size}, 0)
	}
	for number := uint32(0); len(news) > 0 && err == nil; number++ {
		if _, taken := old[number]; !taken {
			err, news = newEntries(a, number, news[0], inline, list), news[1:]
		}
	}
	return count, err
}

// newEntries visits the settings that describe an item of the cache.
func newEntries(a *archive.Archive, number uint32, p nametree.Pack, inline bool, visit func(catalog.Item) error) (err error) {
	var data []byte
	if inline {
		if data, err = readCached(a, p.ID); err != nil {
			return err
		}
	}
	return settings.NewNamesEntries(number, settings.NamesItem{ID: p.ID, Size: p.Size, Inline: inline}, data, visit)
}

// Unplaceable reports whether the signed snapshot has items that no provider can be given.
// It then fails unless the catalog stands in for the providers.
func Unplaceable(a *archive.Archive) (found bool, err error) {
	err = with(a, func(s *state) error {
		items := unplaceable(a, s.signed)
		inline, err := InSettings(a)
		if found = len(items) > 0; !found || err != nil {
			return err
		}
		if slices.ContainsFunc(items, func(p nametree.Pack) bool { return !inline[p.ID] }) {
			return fmt.Errorf("stock servers take no uploads, and the catalog keeps at most %d MiB of names; add a provider daemon", MaxInline>>20)
		}
		if seen, err := s.pointsAt(s.signed.public); seen || err != nil {
			return err
		}
		return errors.New("stock servers take no uploads, so readers cannot get the published names; add a provider daemon")
	})
	return found, err
}
