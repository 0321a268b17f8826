package undo

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A Theft says that nothing which some keys signed after a change can be trusted.
type Theft struct {
	After uint64
	Keys  []keys.SignKey
	Root  keys.SignKey
	// Earlier has the thefts that have been undone.
	Earlier []mesh.Undo
}

// covers reports whether a change is to be undone. So are the first changes of an undo that was interrupted; see run.prepare.
func (t Theft) covers(h *catalog.Header) bool {
	finished := slices.ContainsFunc(t.Earlier, func(u mesh.Undo) bool { return h.Seq < u.Change })
	return h.Seq > t.After && (slices.Contains(t.Keys, h.Signer) || h.Signer == t.Root && h.NotBefore == catalog.Eventually && !finished)
}

// undoneIn returns the change of the first earlier undo that has undone a change, or 0.
func (t Theft) undoneIn(h *catalog.Header) uint64 {
	if i := slices.IndexFunc(t.Earlier, func(u mesh.Undo) bool { return h.Seq > u.After && slices.Contains(u.Keys, h.Signer) }); i >= 0 {
		return t.Earlier[i].Change
	}
	return 0
}

// partOf returns the last change of the earlier undo that a change is a part of, or 0.
func (t Theft) partOf(h *catalog.Header) uint64 {
	i := slices.IndexFunc(t.Earlier, func(u mesh.Undo) bool { return h.Seq <= u.Change })
	if i >= 0 && (h.Seq == t.Earlier[i].Change || h.Signer == t.Root && h.NotBefore == catalog.Eventually) {
		return t.Earlier[i].Change
	}
	return 0
}

// ofNames returns the theft for the names, given its first change. An undo since then has trusted the thief's edits, and may
// have put one back. So it is not trusted either, and its work is done again, from where its own theft began.
func (t Theft) ofNames(store *catalog.Store, first uint64) names.Theft {
	after, again := t.After, Theft{Root: t.Root}
	for i, u := range slices.Backward(t.Earlier) {
		if first != 0 && u.Change > first {
			after, again.Earlier = min(after, u.After), t.Earlier[i:]
			first = after + 1
		}
	}
	return names.Theft{After: after, Signed: func(seq uint64) bool {
		h, err := store.Header(seq)
		return err != nil || t.covers(h) || again.undoneIn(h) != 0 || again.partOf(h) != 0
	}}
}

// Restored counts what an undo does.
type Restored struct {
	// Changes counts those that the stolen keys signed.
	Changes int `json:"changes"`
	// These count what is put back.
	Items     int `json:"items"`
	Copies    int `json:"copies"`
	Providers int `json:"providers"`
	Records   int `json:"records"`
	// Unproved counts the copies that the stolen keys listed, and those that are back after another key released them.
	Unproved int `json:"unproved_copies"`
	// WithdrawnShards counts the shards with withdrawn bytes that are back, since their stripes' other items may need them.
	WithdrawnShards int `json:"withdrawn_shards"`
	// Listed has the providers that they listed.
	Listed []mesh.ProviderID `json:"listed_providers"`
	// Recalled has the providers that another key has retired, and that are in service again.
	Recalled []mesh.ProviderID `json:"recalled_providers"`
	names.Leftovers
}

// A repair is the change that undoes a theft.
type repair struct {
	catalog.Draft
	Restored
	// misListed has the items that a thief listed again with a wrong size. A change before this one must drop them.
	misListed []mesh.ItemID
	// stretches has the changes in which providers had a stolen key's payee, by rising provider.
	stretches []mesh.Stretch
	// ofNames says that a stolen key has edited the names, which package names puts back.
	ofNames bool
	// first is the first change of a stolen key, or 0.
	first uint64
}

// repair returns the change that follows v, the newest version, and can take force from an epoch on.
// It uses the history up, since a thief may have edited millions of items.
func (h *history) repair(v *catalog.Version, earliest mesh.Epoch) (*repair, error) {
	r := &repair{Restored: Restored{Changes: h.changes}, first: h.takings.first}
	h.takings = nil
	for key, t := range h.records {
		if names.IsRecord(key.Kind) {
			r.ofNames = true
			continue
		}
		if value := t.undone(key); !bytes.Equal(value, t.now) {
			r.SetRecord(key, value)
			r.Restored.Records++
		}
	}
	withdrawn, err := withdrawal.ReadLog(v)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(h.items, func(id mesh.ItemID, t *itemTrail) bool {
		droppedByOthers := !t.listed && !t.dropped
		return droppedByOthers || withdrawn.Items[id] || !t.listed && len(t.removed) == 0 && archive.IsStandIn(id, t.size)
	})
	providers := r.restoreProviders(v.Providers(), h)
	for _, id := range r.Recalled {
		if err := settings.Recall(&r.Draft, v, id); err != nil {
			return nil, err
		}
	}
	var items []catalog.Item
	for id, t := range h.items {
		delete(h.items, id)
		if withdrawn.Shards[id] && !t.listed {
			r.WithdrawnShards++
		}
		it := catalog.Item{ID: id, Size: t.size, Holders: t.restored(providers)}
		if r.restoreItem(it, t, earliest, earliest+mesh.Epoch(v.Charter().Params.CopyEpochs)) {
			items = append(items, it)
		}
		ofThief := slices.DeleteFunc(providersOf(it.Holders), func(p mesh.ProviderID) bool { return h.providers[p] == nil || !h.providers[p].listedByThief })
		if err := r.doubt(v, it, slices.Concat(t.unproved, ofThief)); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(items, func(x, y catalog.Item) int { return catalog.CompareIDs(x.ID, y.ID) })
	r.Draft.Items = slices.Values(items)
	return r, nil
}

// restoreItem reports whether the change must list an item. Copies that were only assigned get no more time than a new one.
func (r *repair) restoreItem(it catalog.Item, t *itemTrail, earliest, latestDue mesh.Epoch) bool {
	misListed := t.listed && t.listedSize != t.size
	back := len(without(it.Holders, t.holders))
	if t.listed && !misListed && back == 0 {
		return false
	}
	for i := range it.Holders {
		if h := &it.Holders[i]; h.Due > 0 {
			h.Due, r.NotBefore = min(h.Due, latestDue), earliest
		}
	}
	if misListed {
		r.misListed = append(r.misListed, it.ID)
	}
	if misListed || !t.listed {
		r.Restored.Items++
	}
	r.Copies += back
	return true
}

// doubt marks some of an item's holders as unproved, beside those of an earlier theft.
func (r *repair) doubt(v *catalog.Version, it catalog.Item, unproved []mesh.ProviderID) error {
	if len(unproved) == 0 {
		return nil
	}
	earlier, err := settings.FindUnproved(v, &r.Draft, it.ID)
	if err != nil {
		return err
	}
	u := settings.Unproved{Item: it.ID, Since: v.Ref().Seq + 1}
	for _, h := range it.Holders {
		if slices.Contains(unproved, h.Provider) || slices.Contains(earlier.Holders, h.Provider) {
			u.Holders = append(u.Holders, h.Provider)
		}
	}
	settings.PutUnproved(&r.Draft, u)
	r.Unproved += len(u.Holders)
	return nil
}

// restoreProviders returns all providers as the change leaves them. Of two that would have one name, the older gets it.
func (r *repair) restoreProviders(now []catalog.Provider, h *history) []catalog.Provider {
	all, taken := slices.Clone(now), map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(h.providers)) {
		if all[id] = h.providers[id].restored(); h.providers[id].listedByThief {
			r.Listed = append(r.Listed, id)
		}
		r.stretches = append(r.stretches, h.providers[id].stretches...)
	}
	r.Recalled = h.toRecall(all)
	for _, id := range r.Recalled {
		all[id].Retired = false
	}
	for id := range all {
		p := &all[id]
		for name, try := p.Name, 0; taken[p.Name]; try++ {
			const room = 24 // for the two numbers
			p.Name = fmt.Sprintf("%s-%d-%d", strings.ToValidUTF8(name[:min(len(name), mesh.MaxName-room)], ""), p.ID, try)
		}
		taken[p.Name] = true
		if *p != now[id] {
			r.Draft.Providers = append(r.Draft.Providers, *p)
		}
	}
	r.Restored.Providers = len(r.Draft.Providers)
	return all
}

// toRecall returns the providers whose retirement by another key ends: those that may have the only true copy of an item,
// those that left on the thief's word, and those that the thief has put back in service, which may hold copies by now.
func (h *history) toRecall(providers []catalog.Provider) []mesh.ProviderID {
	recall := map[mesh.ProviderID]bool{}
	for _, t := range h.items {
		for _, id := range t.needsRetired(providers) {
			recall[id] = true
		}
	}
	for key, t := range h.records {
		if id, _ := settings.RequestedBy(key); settings.HasLeft(key, t.now) && !settings.HasLeft(key, t.undone(key)) && int(id) < len(providers) && providers[id].Retired {
			recall[id] = true
		}
	}
	for id, t := range h.providers {
		if t.trusted.Retired && !t.now.Retired {
			recall[id] = true
		}
	}
	return slices.Sorted(maps.Keys(recall))
}
