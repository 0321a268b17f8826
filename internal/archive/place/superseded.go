package place

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Verdicts that the archive has not seen may fail the provider that it copies to, and pass
// the one that it copies from. So by a late verdict copies are added and none is released.
// The folder notes which have been replaced, so that they are not replaced a second time.
// The note only saves work: without it, an item ends with one copy more.
const supersededFile = "superseded.json"

const awaitsVerdict = "the latest verdict is late, thin or out of reach, so the old copy stays listed; run this again after the next"

// superseded has, for each copy that stays listed though it was replaced, the holder of the new one.
type superseded map[health.Placed]mesh.ProviderID

type supersededRow struct {
	Item     mesh.ItemID     `json:"item"`
	Provider mesh.ProviderID `json:"provider"`
	By       mesh.ProviderID `json:"by"`
}

func loadSuperseded(a *archive.Archive) superseded {
	var rows []supersededRow
	_, _ = a.ReadNote(supersededFile, &rows) // a damaged note must not stop a repair
	s := superseded{}
	for _, row := range rows {
		s[health.Placed{Item: row.Item, Provider: row.Provider}] = row.By
	}
	return s
}

// saveSuperseded replaces the note. The caller holds the folder.
func saveSuperseded(a *archive.Archive, s superseded) error {
	if len(s) == 0 {
		return archive.IgnoreAbsent(a.RemoveNote(supersededFile))
	}
	rows := make([]supersededRow, 0, len(s))
	for old, by := range s {
		rows = append(rows, supersededRow{old.Item, old.Provider, by})
	}
	return a.WriteNote(supersededFile, rows)
}

// has reports whether an item lists both a provider's copy and one that replaced it.
func (s superseded) has(it catalog.Item, p mesh.ProviderID) bool {
	by, noted := s[health.Placed{Item: it.ID, Provider: p}]
	_, old := it.Holder(p)
	_, replacement := it.Holder(by)
	return noted && old && replacement
}

// unjudged reports whether a copy is superseded, and a thin verdict has nothing to say of its
// replacement. The first verdict after an outage is often like that.
func (s superseded) unjudged(h *health.Health, it catalog.Item, p mesh.ProviderID) bool {
	by := s[health.Placed{Item: it.ID, Provider: p}]
	return s.has(it, p) && h.Missed(by) && h.Usable(by)
}

// addOnly returns the part of a task that a late verdict allows.
func (s superseded) addOnly(t task) task {
	if t.need <= 0 || len(t.replace) == 0 {
		return t
	}
	left := slices.DeleteFunc(slices.Clone(t.replace), func(p mesh.ProviderID) bool { return s.has(t.item, p) })
	made := max(len(t.replace)-len(left)-t.surplus, 0)
	t.replace, t.keepOld = left, true
	if need := min(t.need-made, catalog.MaxHolders-len(t.item.Holders)); need > 0 {
		t.need = need
	} else {
		t.awaitsVerdict = true
	}
	return t
}

// releaseSuperseded releases the superseded copies that a goal is still to replace, as far
// as a verdict that is not late can spare them. Others that serve count as copies again.
func (c *copier) releaseSuperseded(g goal) error {
	a, h := c.archive, c.health
	if err := a.Begin(); err != nil {
		return err
	}
	s, ids := loadSuperseded(a), map[mesh.ItemID]bool{}
	for old := range s {
		ids[old.Item] = true
	}
	var changed []catalog.Item
	var released uint64
	waiting := superseded{}
	for id := range ids {
		it, _, err := a.Version.Item(id)
		if err != nil {
			return err
		}
		var goes []mesh.ProviderID
		replace := g.plan(h, it).replace
		for _, p := range archive.HolderIDs(it) {
			switch old := (health.Placed{Item: id, Provider: p}); {
			case !s.has(it, p):
			case slices.Contains(replace, p) && h.CanSpare(it, append(goes, p)...):
				goes = append(goes, p)
			case h.Lost[old] || !h.Serves(old) || s.unjudged(h, it, p):
				waiting[old] = s[old]
			}
		}
		if len(goes) > 0 {
			it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return slices.Contains(goes, h.Provider) })
			changed, released = append(changed, it), released+uint64(len(goes))
		}
	}
	if len(changed) > 0 {
		if err := a.Commit(catalog.Draft{Items: catalog.Sorted(changed...)}); err != nil {
			return err
		}
	}
	c.report.Released += released
	return saveSuperseded(a, waiting)
}
