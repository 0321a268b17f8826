package health

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lookupCost is about how many items a scan reads in the time that finding and looking up one takes.
const lookupCost = 32

// Touched returns the items that the changes after number since edit, and those that some providers
// hold in v. They may repeat. It reports false instead if there are so many that a scan of v is quicker.
func Touched(store *catalog.Store, since uint64, v *catalog.Version, providers []mesh.ProviderID) (ids []mesh.ItemID, few bool, err error) {
	const leastEditBytes = uint64(len(mesh.ItemID{}))
	providers = slices.DeleteFunc(providers, func(p mesh.ProviderID) bool { return int(p) >= len(v.Providers()) })
	var most uint64
	for _, p := range providers {
		held, err := v.Holdings(p, catalog.Eventually)
		if err != nil {
			return nil, false, err
		}
		most += held.Placements
	}
	for seq := since + 1; seq <= store.Head().Seq; seq++ {
		change, err := store.Header(seq)
		if err != nil {
			return nil, false, err
		}
		most += (change.ItemBytes + change.ProviderBytes) / leastEditBytes
	}
	if most > v.Totals().Items/lookupCost {
		return nil, false, nil
	}
	for _, p := range providers {
		if err := v.HeldBy(p, func(held catalog.Placement) error { ids = append(ids, held.Item); return nil }); err != nil {
			return nil, false, err
		}
	}
	add := func(id mesh.ItemID) { ids = append(ids, id) }
	err = cmp.Or(store.EditedSince(since, add), eachRecoded(store, since, v, add))
	return ids, true, err
}

// eachRecoded visits the items of v whose layouts the changes after number since edit.
func eachRecoded(store *catalog.Store, since uint64, v *catalog.Version, visit func(mesh.ItemID)) (err error) {
	for seq := since + 1; seq <= store.Head().Seq && err == nil; seq++ {
		var unread error
		err = store.RecordsEditedBy(seq, func(key catalog.RecordKey, _ []byte) {
			if prefix := stripe.ItemPrefix(key); prefix != nil && unread == nil {
				unread = v.ItemsWithPrefix(prefix, func(it catalog.Item) error { visit(it.ID); return nil })
			}
		})
		err = cmp.Or(err, unread)
	}
	return err
}

// stripesEditedSince returns the stripes whose records the changes after number since write or delete.
func stripesEditedSince(store *catalog.Store, since uint64) (ids map[stripe.ID]bool, err error) {
	ids = map[stripe.ID]bool{}
	for seq := since + 1; seq <= store.Head().Seq && err == nil; seq++ {
		err = store.RecordsEditedBy(seq, func(key catalog.RecordKey, _ []byte) {
			if key.Kind == catalog.StripeKind {
				ids[stripe.ID(key.ID[:])] = true
			}
		})
	}
	return ids, err
}

// Distinct sorts IDs in place, and removes repeats.
func Distinct(ids []mesh.ItemID) []mesh.ItemID {
	slices.SortFunc(ids, catalog.CompareIDs)
	return slices.Compact(ids)
}

// WithFindings returns the items of which the verdict or the archive's own reads name a copy. They may repeat.
func (h *Health) WithFindings() (ids []mesh.ItemID) {
	h.eachFinding(func(c Placed) { ids = append(ids, c.Item) })
	return ids
}

// changedSince returns the providers whose copies an earlier judge gave another state, findings apart.
func (j *Judge) changedSince(old *Judge, providers int) (changed []mesh.ProviderID) {
	for p := range mesh.ProviderID(providers) {
		was, is := old.standing(p).plain, j.standing(p).plain
		// Good and unverified copies count alike, except for a release. A late verdict turns all of one into the other.
		if was != is && max(was.State, is.State) > plan.Unverified || !slices.Equal(old.Health.SharedAddresses[p], j.Health.SharedAddresses[p]) {
			changed = append(changed, p)
		}
	}
	return changed
}

// Absences has the providers whose copies may need replacing, each with a level that rises as it gets worse.
type Absences map[mesh.ProviderID]int

// The levels after those of plan.Outage. Those after levelGone count in their own ways, so each is neither better nor worse than the others.
const (
	levelAwaited = int(plan.LongOutage) + 1 + iota
	levelGone
	levelLapsed
	levelAnnounced
	levelAnnouncedAndAwaited
)

// Absences returns the judge's.
func (j *Judge) Absences() Absences {
	absences := Absences{}
	for i, s := range j.providers {
		switch p := mesh.ProviderID(i); {
		case s.plain.Announced && s.plain.Awaited:
			absences[p] = levelAnnouncedAndAwaited
		case s.plain.Announced:
			absences[p] = levelAnnounced
		case s.plain.Awaited:
			absences[p] = levelAwaited
		case s.plain.State.Gone():
			absences[p] = levelGone
		case s.plain.State == plan.Lapsed:
			absences[p] = levelLapsed
		case s.plain.Outage != plan.NoOutage:
			absences[p] = int(s.plain.Outage)
		}
	}
	return absences
}

// WorseSince returns the providers whose absence is new or has got worse, and those that share an address.
func (j *Judge) WorseSince(old Absences) (worse []mesh.ProviderID) {
	for p, level := range j.Absences() {
		if level > old[p] || level < old[p] && old[p] > levelGone {
			worse = append(worse, p)
		}
	}
	return slices.AppendSeq(worse, maps.Keys(j.Health.SharedAddresses))
}

// IsShort reports whether an item needs a copy. It is quick for the many whose copies are all served.
func (j *Judge) IsShort(it catalog.Item) bool {
	urgency, _, _ := new(Counts).add(j, it, 1)
	return urgency >= Short
}
