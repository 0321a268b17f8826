package docket

import (
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Copy names an item at a provider.
type Copy struct {
	Item     mesh.ItemID
	Provider mesh.ProviderID
}

// A Locator looks up in the catalog, before cutoff, the copies that an epoch's verdict is likely to ask about:
// those that are claimed lost, stated to be unserved, or listed by the last verdict. It changes only the time
// taken. A nil Locator remembers nothing. It is not safe for concurrent use.
type Locator struct {
	descends func(newer, older mesh.CatalogRef) bool

	copies []Copy
	places map[uint64]int32        // in copies, by shortKey. Of two copies with one key, the second is not remembered.
	plans  []*lookedUp             // the least recently advanced first
	parts  map[string][]statedCopy // by StatementPart.Key
	stated int                     // copies in parts
	next   int32                   // the place after the last one recalled
}

// plansKept allows for the plan in force, and for two that the verdict may adopt.
const plansKept = 3

// lookedUp is what one plan's catalog says of a Locator's copies.
type lookedUp struct {
	plan     *challenge.Plan
	listings []listing // by place, and perhaps fewer
	done     int       // places that Advance has gone through
}

// A listing is what the catalog says of a copy. It is zero until that is known.
type listing struct {
	size uint64
	due  mesh.Epoch // one more than the copy's, or notHeld
}

const notHeld = ^mesh.Epoch(0)

type statedCopy struct {
	place int32
	size  uint64
}

func (c Copy) shortKey() uint64 { return binary.LittleEndian.Uint64(c.Item[:]) + uint64(c.Provider) }

// NewLocator returns the Locator for the epoch after the one that left prev. Descends reports
// whether one version of the catalog is surely made of another and later changes.
func NewLocator(prev *State, descends func(newer, older mesh.CatalogRef) bool) *Locator {
	listed := len(prev.Placements) + len(prev.Absences)
	l := &Locator{descends: descends, copies: make([]Copy, 0, listed), places: make(map[uint64]int32, listed), parts: map[string][]statedCopy{}}
	for _, f := range prev.Filings {
		l.noteClaims(f.Claims, f.Open)
	}
	for i := range prev.Placements {
		l.note(Copy{prev.Placements[i].Item, prev.Placements[i].Provider})
	}
	for i := range prev.Absences {
		l.note(Copy{prev.Absences[i].Item, prev.Absences[i].Provider})
	}
	return l
}

// Hear takes a batch of the epoch.
func (l *Locator) Hear(b *batch.Batch) { l.noteClaims(b.Claims, 1<<len(b.Claims)-1) }

func (l *Locator) noteClaims(claims []batch.Claim, open uint32) {
	for i := range Members(open) {
		if c := &claims[i]; c.Kind == batch.Lost {
			l.note(Copy{c.Item, c.Provider})
		}
	}
}

// note returns the place of a copy, which it adds if need be.
func (l *Locator) note(c Copy) int32 {
	place, taken := l.places[c.shortKey()]
	if taken && l.copies[place] == c {
		return place
	}
	if place = int32(len(l.copies)); !taken {
		l.places[c.shortKey()] = place
	}
	l.copies = append(l.copies, c)
	return place
}

// Advance looks up at most so many more copies under a plan. Held meets an error again, and reports it.
func (l *Locator) Advance(plan *challenge.Plan, copies int) {
	under := l.under(plan)
	if under == nil {
		under = l.inherit(plan)
	}
	l.plans = append(slices.DeleteFunc(l.plans, func(other *lookedUp) bool { return other == under }), under)
	l.plans = slices.Delete(l.plans, 0, max(0, len(l.plans)-plansKept))
	var next []int
	for ; under.done < len(l.copies) && len(next) < copies; under.done++ {
		if under.done >= len(under.listings) || under.listings[under.done].due == 0 {
			next = append(next, under.done)
		}
	}
	_ = l.Held(plan, len(next), func(i int) Copy { return l.copies[next[i]] }, func(int, uint64, mesh.Epoch) {})
}

// Forget drops what has been looked up under a plan, so that no other plan inherits it.
func (l *Locator) Forget(plan *challenge.Plan) {
	l.plans = slices.DeleteFunc(l.plans, func(under *lookedUp) bool { return under.plan == plan })
}

// inherit returns what an older version's listings show of a new plan's. A provider that has
// released nothing since still has its copies, with their sizes, and none can have fallen due later.
func (l *Locator) inherit(plan *challenge.Plan) *lookedUp {
	var from *lookedUp
	for _, older := range l.plans {
		ref := older.plan.Catalog.Ref()
		if (from == nil || ref.Seq > from.plan.Catalog.Ref().Seq) && l.descends(plan.Catalog.Ref(), ref) {
			from = older
		}
	}
	if from == nil {
		return &lookedUp{plan: plan}
	}
	listings, since := slices.Clone(from.listings), from.plan.Catalog.Ref().Seq
	for place, found := range listings {
		if found.due > plan.Epoch+1 || plan.Catalog.ReleasedSince(l.copies[place].Provider, since) {
			listings[place] = listing{}
		}
	}
	return &lookedUp{plan: plan, listings: listings}
}

// under returns what has been looked up under a plan, or nil if Advance has not lately had it.
func (l *Locator) under(plan *challenge.Plan) *lookedUp {
	for i := 0; l != nil && i < len(l.plans); i++ {
		if l.plans[i].plan == plan {
			return l.plans[i]
		}
	}
	return nil
}

// Held takes so many copies, and calls held in order for those that a plan's catalog has, due or not.
// A copy that is due may have fallen due earlier than it says, unless l is nil. It fails only on a damaged catalog.
func (l *Locator) Held(plan *challenge.Plan, count int, at func(i int) Copy, held func(i int, size uint64, due mesh.Epoch)) error {
	var copies [catalog.PicksAtOnce]Copy
	var listings [len(copies)]listing
	under := l.under(plan)
	for first := 0; first < count; first += len(copies) {
		n, unknown := min(len(copies), count-first), uint32(0)
		for i := range n {
			copies[i] = at(first + i)
			if listings[i] = l.recall(under, copies[i]); listings[i].due == 0 {
				unknown |= 1 << i
			}
		}
		if unknown != 0 {
			found, err := findCopies(plan, copies, unknown)
			if err != nil {
				return err
			}
			for i := range Members(unknown) {
				listings[i] = found[i]
				l.remember(under, copies[i], found[i])
			}
		}
		for i, found := range listings[:n] {
			if found.due != notHeld {
				held(first+i, found.size, found.due-1)
			}
		}
	}
	return nil
}

// recall tries the next place first, since copies are mostly asked for in the order in which they were noted.
func (l *Locator) recall(under *lookedUp, c Copy) listing {
	if under == nil {
		return listing{}
	}
	is := func(place int32) bool { return int(place) < len(under.listings) && l.copies[place] == c }
	if !is(l.next) {
		place, noted := l.places[c.shortKey()]
		if !noted || !is(place) {
			return listing{}
		}
		l.next = place
	}
	l.next++
	return under.listings[l.next-1]
}

func (l *Locator) remember(under *lookedUp, c Copy, found listing) {
	if under == nil {
		return
	}
	if place, taken := l.places[c.shortKey()]; !taken || l.copies[place] == c {
		place = l.note(c)
		under.listings = append(under.listings, make([]listing, len(l.copies)-len(under.listings))...)
		under.listings[place] = found
	}
}

// findCopies asks the catalog about the copies that are in a mask.
func findCopies(plan *challenge.Plan, copies [catalog.PicksAtOnce]Copy, mask uint32) (found [catalog.PicksAtOnce]listing, err error) {
	ids, numbers := make([]mesh.ItemID, 0, len(copies)), make([]uint8, 0, len(copies))
	for i := range Members(mask) {
		ids, numbers, found[i].due = append(ids, copies[i].Item), append(numbers, uint8(i)), notHeld
	}
	err = plan.Catalog.Find(ids, func(n int, item catalog.Item) {
		if holder, held := item.Holder(copies[numbers[n]].Provider); held {
			found[numbers[n]] = listing{item.Size, min(holder.Due, notHeld-2) + 1}
		}
	})
	return found, err
}

// Owed is LocateAll for so many claims.
func (l *Locator) Owed(plan *challenge.Plan, count int, claim func(i int) batch.Claim, owed func(i int, t batch.Target)) error {
	copyOf := func(i int) Copy {
		c := claim(i)
		return Copy{c.Item, c.Provider}
	}
	return l.Held(plan, count, copyOf, func(i int, size uint64, due mesh.Epoch) {
		if c := claim(i); plan.RunsOf(c.Provider) > 0 && due <= plan.Epoch && c.Chunk*batch.ChunkBytes < size {
			owed(i, claimedRange(&c, size))
		}
	})
}

// Locate is LocateAll for the claims of f that are in a mask. It gives owed their numbers in f.
func (l *Locator) Locate(plan *challenge.Plan, f *Filing, claims uint32, owed func(i int, t batch.Target)) error {
	numbers := make([]int, 0, batch.MaxClaims)
	for i := range Members(claims) {
		numbers = append(numbers, i)
	}
	return l.Owed(plan, len(numbers), func(n int) batch.Claim { return f.Claims[numbers[n]] }, func(n int, t batch.Target) { owed(numbers[n], t) })
}

// Stated calls visit for each of StatedCopies. It remembers as many as a verdict can list.
func (l *Locator) Stated(version challenge.Catalog, part batch.StatementPart, visit func(batch.Target)) error {
	key := part.Key()
	if l != nil && l.parts[key] != nil {
		for _, stated := range l.parts[key] {
			c := &l.copies[stated.place]
			visit(batch.Target{Provider: c.Provider, Item: c.Item, Size: stated.size}.Around(0, 1))
		}
		return nil
	}
	copies, err := StatedCopies(version, part)
	for _, t := range copies {
		visit(t)
	}
	if l != nil && err == nil && l.stated+len(copies) <= verdict.MaxAbsences {
		stated := make([]statedCopy, len(copies))
		for i, t := range copies {
			stated[i] = statedCopy{l.note(Copy{t.Item, t.Provider}), t.Size}
		}
		l.parts[key], l.stated = stated, l.stated+len(stated)
	}
	return err
}
