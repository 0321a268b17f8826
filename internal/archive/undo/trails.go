package undo

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A trail follows one entry of the catalog through the chain, and keeps what the stolen keys did to it
// apart from what other keys did. An edit by another key stands, unless the thief has misled that key.

// An author says how far an edit is trusted.
type author int

const (
	trusted author = iota
	// misled is another key, which may have given something up because of what the thief did; see takings.
	misled
	thief
)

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
	// It also has those that a misled key released, since that may have found them lost.
	unproved []mesh.ProviderID
	// newcomers has the holders that any key has listed since the theft began.
	newcomers []mesh.ProviderID
}

func holds(holders []catalog.Holder, p mesh.ProviderID) bool {
	return slices.ContainsFunc(holders, func(h catalog.Holder) bool { return h.Provider == p })
}

// without returns those of some holders that others lack.
func without(holders, others []catalog.Holder) []catalog.Holder {
	return slices.DeleteFunc(slices.Clone(holders), func(h catalog.Holder) bool { return holds(others, h.Provider) })
}

// edit takes in an item's new record. late says that the theft has begun.
func (t *itemTrail) edit(it catalog.Item, dropped bool, by author, late bool) {
	if dropped && by == trusted {
		*t = itemTrail{}
		return
	}
	if !dropped && !t.listed && (by != thief || !t.sized) {
		t.size, t.sized = it.Size, true
	}
	added, gone := without(it.Holders, t.holders), without(t.holders, it.Holders)
	if late {
		t.newcomers = append(t.newcomers, providersOf(without(added, t.removed))...)
	}
	switch {
	case by == thief:
		t.unproved = append(t.unproved, providersOf(without(added, t.removed))...)
		t.removed = append(t.removed, without(gone, t.removed)...)
	case by == misled && dropped: // a shard, which goes with its stripe whatever its state
		t.removed = append(t.removed, without(gone, t.removed)...)
	case by == misled:
		t.settle(added)
		t.unproved, t.removed = append(t.unproved, providersOf(gone)...), append(t.removed, without(gone, t.removed)...)
	default:
		t.settle(slices.Concat(added, gone))
	}
	t.dropped = t.dropped || dropped
	t.listed, t.listedSize, t.holders = !dropped, it.Size, slices.Clone(it.Holders)
}

// settle forgets what the thief did to some holders, since another key has listed or released them.
func (t *itemTrail) settle(holders []catalog.Holder) {
	t.removed = without(t.removed, holders)
	t.unproved = slices.DeleteFunc(t.unproved, func(p mesh.ProviderID) bool { return holds(holders, p) })
}

func providersOf(holders []catalog.Holder) []mesh.ProviderID {
	return archive.HolderIDs(catalog.Item{Holders: holders})
}

// needsRetired returns the retired providers that held the item before the theft, if no other provider in service did.
func (t *itemTrail) needsRetired(providers []catalog.Provider) []mesh.ProviderID {
	earlier := slices.DeleteFunc(providersOf(slices.Concat(t.holders, t.removed)), func(p mesh.ProviderID) bool { return slices.Contains(t.newcomers, p) })
	if slices.ContainsFunc(earlier, func(p mesh.ProviderID) bool { return !providers[p].Retired }) {
		return nil
	}
	return earlier
}

// restored returns the holders that the item is to have. If there is no room for all, newcomers give way, and then unproved ones.
func (t *itemTrail) restored(providers []catalog.Provider) []catalog.Holder {
	all := slices.Concat(t.holders, without(t.removed, t.holders))
	all = slices.DeleteFunc(all, func(h catalog.Holder) bool { return providers[h.Provider].Retired })
	rank := func(h catalog.Holder) (n int) {
		if slices.Contains(t.newcomers, h.Provider) {
			n += 2
		}
		if slices.Contains(t.unproved, h.Provider) {
			n++
		}
		return n
	}
	slices.SortStableFunc(all, func(a, b catalog.Holder) int { return rank(a) - rank(b) })
	return all[:min(len(all), catalog.MaxHolders)]
}

type providerTrail struct {
	known bool
	// now is its record, and trusted what that would be without the stolen keys' edits.
	now, trusted catalog.Provider
	// listedByThief says that a stolen key wrote its first record, which then counts as trusted.
	listedByThief bool
	// stretches has the changes in which its payee was a stolen key's. The last has no end while that lasts.
	stretches []mesh.Stretch
}

func (t *providerTrail) edit(seq uint64, p catalog.Provider, stolen bool) {
	switch {
	case !t.known:
		t.known, t.trusted, t.listedByThief = true, p, stolen
	case !stolen && t.isImpersonated() && p.Key == t.now.Key: // the service has granted the thief's request
	case !stolen: // its record carries the thief's values in the fields that it did not mean to edit
		settings.Follow(&t.trusted.Name, t.now.Name, p.Name)
		settings.Follow(&t.trusted.URL, t.now.URL, p.URL)
		settings.Follow(&t.trusted.Payee, t.now.Payee, p.Payee)
		settings.Follow(&t.trusted.Capacity, t.now.Capacity, p.Capacity)
		settings.Follow(&t.trusted.Key, t.now.Key, p.Key)
		settings.Follow(&t.trusted.Kind, t.now.Kind, p.Kind)
		settings.Follow(&t.trusted.RunsJobs, t.now.RunsJobs, p.RunsJobs)
		settings.Follow(&t.trusted.Retired, t.now.Retired, p.Retired)
		t.trusted.Fields = t.trusted.Fields.WithEdits(t.now.Fields, p.Fields)
	}
	t.now = p
	t.notePayee(seq)
}

// notePayee begins or ends a stretch at a change. One goes on while the thief has put the payee back, so no thief can make many.
func (t *providerTrail) notePayee(seq uint64) {
	payee, last := cmp.Or(t.trusted.Payee, t.trusted.Name), len(t.stretches)-1
	if last >= 0 && t.stretches[last].Until == 0 {
		if t.stretches[last].Payee == payee {
			return
		}
		t.stretches[last].Until = seq
	}
	if cmp.Or(t.now.Payee, t.now.Name) != payee {
		t.stretches = append(t.stretches, mesh.Stretch{Provider: t.now.ID, From: seq, Payee: payee})
	}
}

// isImpersonated reports whether the thief has given the provider another key, and so can make requests in its name. t may be nil.
func (t *providerTrail) isImpersonated() bool { return t != nil && t.now.Key != t.trusted.Key }

// restored returns the record that the provider is to have. It retires nobody, since that one may hold copies.
func (t *providerTrail) restored() catalog.Provider {
	p := t.trusted
	p.Retired = p.Retired && t.now.Retired
	p.RunsJobs = p.RunsJobs && p.Check() == nil // the fields may come from several edits
	return p
}

// A recordTrail has values of a typed record, each nil if there is none.
type recordTrail struct {
	// trusted is what other keys have made of it, and first the first value from a stolen key since.
	trusted, first, now []byte
	// stolen says that the present value has something of a stolen key's.
	stolen bool
}

func (t *recordTrail) edit(key catalog.RecordKey, value []byte, stolen bool) {
	if len(value) == 0 {
		value = nil
	}
	switch {
	case !stolen && t.stolen: // the value carries the thief's fields, if the record has several
		t.trusted, t.first = settings.WithEdit(key, t.undone(key), t.now, value), nil
		stolen = !bytes.Equal(t.trusted, value)
	case !stolen:
		t.trusted, t.first = value, nil
	case t.first == nil:
		t.first = value
	}
	t.now, t.stolen = value, stolen
}

// undone returns the value that the record is to have.
func (t *recordTrail) undone(key catalog.RecordKey) []byte {
	if !t.stolen {
		return t.now
	}
	return settings.Undone(key, t.trusted, t.first, t.now)
}
