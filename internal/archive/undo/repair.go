package undo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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
}

// covers reports whether a change is to be undone. So are the first changes of an undo that was interrupted; see run.prepare.
func (t Theft) covers(h *catalog.Header) bool {
	return h.Seq > t.After && (slices.Contains(t.Keys, h.Signer) || h.Signer == t.Root && h.NotBefore == catalog.Eventually)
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
	// Unproved counts the copies that the stolen keys listed.
	Unproved int `json:"unproved_copies"`
	// WithdrawnShards counts the shards with withdrawn bytes that are back, since their stripes' other items may need them.
	WithdrawnShards int `json:"withdrawn_shards"`
	// Listed has the providers that they listed.
	Listed []mesh.ProviderID `json:"listed_providers"`
	names.Leftovers
}

// A repair is the change that undoes a theft.
type repair struct {
	catalog.Draft
	Restored
	// misListed has the items that a thief listed again with a wrong size. A change before this one must drop them.
	misListed []mesh.ItemID
	// ofNames says that a stolen key has edited the names, which package names puts back.
	ofNames bool
}

// history has the trail of each entry that a stolen key has edited.
type history struct {
	changes   int
	items     map[mesh.ItemID]*itemTrail
	providers map[mesh.ProviderID]*providerTrail
	records   map[catalog.RecordKey]*recordTrail
}

// watch gives a trail to each entry that a change edits. Of another key's change it takes only the items, stripes and layouts.
func (h *history) watch(store *catalog.Store, seq uint64, stolen bool) error {
	return store.Replay(seq, catalog.Visitor{
		Provider: func(p catalog.Provider) {
			if stolen {
				h.providers[p.ID] = new(providerTrail)
			}
		},
		Record: func(key catalog.RecordKey, _ []byte) {
			if stolen || isOfStripes(key) {
				h.records[key] = new(recordTrail)
			}
		},
	}, func(it catalog.Item, _ bool) { h.items[it.ID] = new(itemTrail) })
}

// trace reads the stolen keys' changes to find what they edited, and then the whole chain for those entries.
// So it needs no old version of the catalog, and its memory depends only on the theft.
func trace(ctx context.Context, store *catalog.Store, theft Theft) (*history, error) {
	h := &history{items: map[mesh.ItemID]*itemTrail{}, providers: map[mesh.ProviderID]*providerTrail{}, records: map[catalog.RecordKey]*recordTrail{}}
	misled, taken := map[uint64]bool{}, takings{items: map[string]bool{}}
	err := eachHeader(ctx, store, theft.After, func(header *catalog.Header) (err error) {
		if theft.covers(header) {
			h.changes++
			return cmp.Or(taken.add(store, header.Seq), h.watch(store, header.Seq, true))
		}
		if misled[header.Seq], err = taken.misled(store, header.Seq); err != nil || !misled[header.Seq] {
			return err
		}
		return h.watch(store, header.Seq, false)
	})
	if err != nil || h.changes == 0 {
		return h, err
	}
	return h, eachHeader(ctx, store, 0, func(header *catalog.Header) error {
		return h.follow(store, header.Seq, theft.covers(header), misled[header.Seq])
	})
}

func eachHeader(ctx context.Context, store *catalog.Store, after uint64, visit func(*catalog.Header) error) error {
	for seq := after + 1; seq <= store.Head().Seq && ctx.Err() == nil; seq++ {
		h, err := store.Header(seq)
		if err == nil {
			err = visit(h)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// follow takes in a change. What one that was misled has given up counts as taken by the thief.
func (h *history) follow(store *catalog.Store, seq uint64, stolen, misled bool) error {
	return store.Replay(seq, catalog.Visitor{
		Provider: func(p catalog.Provider) {
			if t := h.providers[p.ID]; t != nil {
				t.edit(p, stolen)
			}
		},
		Record: func(key catalog.RecordKey, value []byte) {
			if t := h.records[key]; t != nil {
				t.edit(value, stolen || misled && isOfStripes(key))
			}
		},
	}, func(it catalog.Item, dropped bool) {
		if t := h.items[it.ID]; t != nil {
			t.edit(it, dropped, stolen || misled && (dropped || t.listed))
		}
	})
}

// repair returns the change that follows v, the newest version, and can take force from an epoch on.
func (h *history) repair(v *catalog.Version, earliest mesh.Epoch) (*repair, error) {
	r := &repair{Restored: Restored{Changes: h.changes}}
	providers := r.restoreProviders(v.Providers(), h.providers)
	for key, t := range h.records {
		if names.IsRecord(key.Kind) {
			r.ofNames = true
			continue
		}
		if value := settings.Undone(key, t.trusted, t.first, t.now); t.stolen && !bytes.Equal(value, t.now) {
			r.SetRecord(key, value)
			r.Restored.Records++
		}
	}
	withdrawn, err := withdrawal.ReadLog(v)
	if err != nil {
		return nil, err
	}
	var items []catalog.Item
	for id, t := range h.items {
		if !t.listed && !t.dropped {
			continue // another key has dropped it
		}
		if withdrawn.Items[id] || !t.listed && len(t.removed) == 0 && archive.IsStandIn(id, t.size) {
			continue
		} else if withdrawn.Shards[id] && !t.listed {
			r.WithdrawnShards++
		}
		it := catalog.Item{ID: id, Size: t.size, Holders: t.restored(providers)}
		if r.restoreItem(it, t, earliest, earliest+mesh.Epoch(v.Charter().Params.CopyEpochs)) {
			items = append(items, it)
		}
		if err := r.doubt(v, it, t.unproved); err != nil {
			return nil, err
		}
	}
	r.Draft.Items = catalog.Sorted(items...)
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

// doubt marks those of an item's holders as unproved that a stolen key listed, now or in an earlier theft.
func (r *repair) doubt(v *catalog.Version, it catalog.Item, listedByThief []mesh.ProviderID) error {
	if len(listedByThief) == 0 {
		return nil
	}
	earlier, err := settings.FindUnproved(v, &r.Draft, it.ID)
	if err != nil {
		return err
	}
	u := settings.Unproved{Item: it.ID, Since: v.Ref().Seq + 1}
	for _, h := range it.Holders {
		if slices.Contains(listedByThief, h.Provider) || slices.Contains(earlier.Holders, h.Provider) {
			u.Holders = append(u.Holders, h.Provider)
		}
	}
	settings.PutUnproved(&r.Draft, u)
	r.Unproved += len(u.Holders)
	return nil
}

// restoreProviders returns all providers as the change leaves them. Of two that would have one name, the older gets it.
func (r *repair) restoreProviders(now []catalog.Provider, trails map[mesh.ProviderID]*providerTrail) []catalog.Provider {
	all, taken := slices.Clone(now), map[string]bool{}
	for id := range all {
		p := &all[id]
		if t := trails[p.ID]; t != nil {
			*p = t.restored()
			if t.listedByThief {
				r.Listed = append(r.Listed, p.ID)
			}
		}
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
