package undo

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A trail follows one entry of the catalog through the chain, and keeps what the stolen keys did to it
// apart from what other keys did. An edit by another key stands, whenever it was made.

type itemTrail struct {
	// size is that of the item's last arrival by another key, or else of its first.
	size  uint64
	sized bool
	// listed, listedSize and holders are the item as it stands.
	listed     bool
	listedSize uint64
	holders    []catalog.Holder
	// dropped says that a stolen key has dropped the item, and removed has the copies that they took away.
	dropped bool
	removed []catalog.Holder
	// unproved has the holders, present or removed, that only a stolen key has listed.
	unproved []mesh.ProviderID
}

func holds(holders []catalog.Holder, p mesh.ProviderID) bool {
	return slices.ContainsFunc(holders, func(h catalog.Holder) bool { return h.Provider == p })
}

// without returns those of some holders that others lack.
func without(holders, others []catalog.Holder) []catalog.Holder {
	return slices.DeleteFunc(slices.Clone(holders), func(h catalog.Holder) bool { return holds(others, h.Provider) })
}

func (t *itemTrail) edit(it catalog.Item, dropped, stolen bool) {
	if dropped && !stolen {
		*t = itemTrail{}
		return
	}
	if !dropped && !t.listed && (!stolen || !t.sized) {
		t.size, t.sized = it.Size, true
	}
	added, gone := without(it.Holders, t.holders), without(t.holders, it.Holders)
	if stolen {
		for _, h := range without(added, t.removed) {
			t.unproved = append(t.unproved, h.Provider)
		}
		t.removed = append(t.removed, without(gone, t.removed)...)
	} else {
		settled := slices.Concat(added, gone)
		t.removed = without(t.removed, settled)
		t.unproved = slices.DeleteFunc(t.unproved, func(p mesh.ProviderID) bool { return holds(settled, p) })
	}
	t.dropped = t.dropped || dropped
	t.listed, t.listedSize, t.holders = !dropped, it.Size, slices.Clone(it.Holders)
}

// restored returns the holders that the item is to have. If there is no room for all, unproved ones give way.
func (t *itemTrail) restored(providers []catalog.Provider) []catalog.Holder {
	all := slices.Concat(t.holders, without(t.removed, t.holders))
	all = slices.DeleteFunc(all, func(h catalog.Holder) bool { return providers[h.Provider].Retired })
	trusted := slices.DeleteFunc(slices.Clone(all), func(h catalog.Holder) bool { return slices.Contains(t.unproved, h.Provider) })
	all = append(trusted, without(all, trusted)...)
	return all[:min(len(all), catalog.MaxHolders)]
}

type providerTrail struct {
	known bool
	// now is its record, and trusted what that would be without the stolen keys' edits.
	now, trusted catalog.Provider
	// listedByThief says that a stolen key wrote its first record, which then counts as trusted.
	listedByThief bool
}

func (t *providerTrail) edit(p catalog.Provider, stolen bool) {
	switch {
	case !t.known:
		t.known, t.trusted, t.listedByThief = true, p, stolen
	case !stolen: // its record carries the thief's values in the fields that it did not mean to edit
		follow(&t.trusted.Name, t.now.Name, p.Name)
		follow(&t.trusted.URL, t.now.URL, p.URL)
		follow(&t.trusted.Payee, t.now.Payee, p.Payee)
		follow(&t.trusted.Capacity, t.now.Capacity, p.Capacity)
		follow(&t.trusted.Key, t.now.Key, p.Key)
		follow(&t.trusted.Kind, t.now.Kind, p.Kind)
		follow(&t.trusted.RunsJobs, t.now.RunsJobs, p.RunsJobs)
		follow(&t.trusted.Retired, t.now.Retired, p.Retired)
		t.trusted.Fields = t.trusted.Fields.WithEdits(t.now.Fields, p.Fields)
	}
	t.now = p
}

// follow sets a field if an edit has changed it.
func follow[T comparable](field *T, before, after T) {
	if before != after {
		*field = after
	}
}

// restored returns the record that the provider is to have. It retires nobody, since that one may hold copies.
func (t *providerTrail) restored() catalog.Provider {
	p := t.trusted
	p.Retired = p.Retired && t.now.Retired
	p.RunsJobs = p.RunsJobs && p.Check() == nil // the fields may come from several edits
	return p
}

// A recordTrail has values of a typed record, each nil if there is none.
type recordTrail struct {
	// trusted is the last from another key, and first the first from a stolen key since.
	trusted, first, now []byte
	// stolen says that a stolen key made the last edit.
	stolen bool
}

func (t *recordTrail) edit(value []byte, stolen bool) {
	if len(value) == 0 {
		value = nil
	}
	if !stolen {
		t.trusted, t.first = value, nil
	} else if t.first == nil {
		t.first = value
	}
	t.now, t.stolen = value, stolen
}
