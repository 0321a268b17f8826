package health

import (
	"maps"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Counts sums up an archive's copies.
type Counts struct {
	// ByGood counts the items by how many of their copies are served with nothing proved against
	// them. The last entry counts those with more as well. It leaves out the empty item, which cannot be lost,
	// and shards and the items that lie only in stripes.
	ByGood [6]int64 `json:"items_by_good_copies"`
	// Coded counts the items that lie only in stripes.
	Coded int64 `json:"items_only_in_stripes,omitempty"`
	// ToRepair is the length of the repair list.
	ToRepair int64 `json:"items_to_repair"`
	// Unplaced counts those of them that have no listed copy, such as files that were imported and not yet placed.
	Unplaced int64 `json:"items_unplaced"`
	// Placing counts those of ByGood[0] and ByGood[1] that are still getting their first copies, and have lost none.
	Placing [2]int64 `json:"-"`
	// Lost counts the copies that are confirmed lost, and not yet replaced.
	Lost int64 `json:"lost_copies"`
}

// Join adds the counts of other items.
func (c *Counts) Join(other Counts) {
	for good, items := range other.ByGood {
		c.ByGood[good] += items
	}
	c.Coded, c.ToRepair, c.Unplaced, c.Lost = c.Coded+other.Coded, c.ToRepair+other.ToRepair, c.Unplaced+other.Unplaced, c.Lost+other.Lost
}

// Urgency says how soon an item needs the planner's attention.
type Urgency uint8

// The urgencies.
const (
	Settled  Urgency = iota
	Waiting          // a copy is assigned, or is to be released
	Short            // it needs a copy
	LastCopy         // it needs a copy, and only one can be read
)

// Label names an entry of ByGood.
func (c *Counts) Label(good int) string {
	if good == len(c.ByGood)-1 {
		return strconv.Itoa(good) + "+"
	}
	return strconv.Itoa(good)
}

// Count adds an item to the counts. It returns its number of good copies, and whether ByGood has it.
func (c *Counts) Count(j *Judge, it catalog.Item) (good int, counted bool) {
	_, good, counted = c.add(j, it, 1)
	return good, counted
}

// add is Count, or with a weight of -1 takes an item out of the counts.
func (c *Counts) add(j *Judge, it catalog.Item, weight int64) (_ Urgency, _ int, counted bool) {
	wanted := j.Policy.Wanted(it)
	if wanted == 1 && j.Policy.Coding.IsShard(it) {
		if slices.ContainsFunc(it.Holders, func(h catalog.Holder) bool { return j.Health.Damaged[Placed{it.ID, h.Provider}] }) {
			return Waiting, 0, false // for the archive to read it again
		}
		return Settled, 0, false
	} else if wanted == 0 && len(it.Holders) == 0 && !j.Policy.needsNoCopy(it) && j.Policy.Copies > 0 { // only a coded item wants none
		c.Coded += weight
		return Settled, 0, false
	}
	good, urgency, harmed := len(it.Holders), Settled, false
	if len(it.Holders) < wanted || !j.allServed(it) {
		copies := j.AppendCopies(make([]plan.Copy, 0, usualCopies), it)
		var lost int64
		for _, held := range copies {
			if held.State > plan.Unverified {
				good--
			}
			harmed = harmed || held.State > plan.Assigned
			if held.State == plan.Lost {
				lost++
			}
			if held.State == plan.Assigned || held.Unwanted() {
				urgency = Waiting
			}
		}
		if plan.Item(copies, wanted).Add > 0 {
			c.ToRepair += weight
			c.Lost += weight * lost
			if len(copies) == 0 {
				c.Unplaced += weight
			}
			if urgency = Short; good == 1 {
				urgency = LastCopy
			}
		}
	}
	if counted = it.Size > 0 && !j.Policy.needsNoCopy(it); counted {
		c.ByGood[min(good, len(c.ByGood)-1)] += weight
		if good < min(wanted, len(c.Placing)) && !harmed {
			c.Placing[good] += weight
		}
	}
	return urgency, good, counted
}

// allServed is a quick test that all of an item's copies are good or unverified. It may miss some that are.
func (j *Judge) allServed(it catalog.Item) bool {
	for _, holder := range it.Holders {
		if s := j.standing(holder.Provider); s.findings || s.sharesAddress || holder.Due != 0 || s.plain.State > plan.Unverified {
			return false
		}
	}
	return true
}

// maxOpen bounds the items of each urgency that a census remembers.
var maxOpen = 1 << 20

// A Census keeps the counts of an archive's copies, and the items that need attention, while verdicts,
// bulletins and changes come. After one scan it looks only at the items that they touch.
// The zero value has seen nothing. It is not safe for concurrent use.
type Census struct {
	Counts
	// Version and Judge are those of the last update.
	Version *catalog.Version
	Judge   *Judge
	// Examined counts the items that all updates have looked at.
	Examined uint64
	// WholeHolders has at least the providers that hold whole copies.
	WholeHolders WholeHolders

	open [LastCopy + 1]map[mesh.ItemID]bool
	// overflowed means that open lacks some items, so that only a scan finds them.
	overflowed bool
	// stripeGone means that a stripe has been deleted since the last scan. Only a scan finds any layouts and
	// shards that it has left behind, so there is one at the next verdict.
	stripeGone bool
}

// Update takes up a version of the store's catalog, which may be newer than the verdict, and a judge.
// After an error the counts are void until the next update.
func (c *Census) Update(store *catalog.Store, v *catalog.Version, j *Judge) error {
	ids, few, err := c.touched(store, v, j)
	if err == nil && few {
		err = c.recount(v, j, Distinct(ids))
	} else if err == nil {
		err = c.scan(v, j)
	}
	if err == nil {
		err = v.KeepItems()
	}
	if c.Version, c.Judge = v, j; err != nil {
		c.Version = nil
	}
	return err
}

// touched returns the items whose counts may differ from the last update's, or false if all must be read.
func (c *Census) touched(store *catalog.Store, v *catalog.Version, j *Judge) (ids []mesh.ItemID, few bool, err error) {
	if c.Version == nil || store.Expect(c.Version.Ref()) != nil {
		return nil, false, nil
	}
	old, was, is := c.Judge, c.Judge.Policy, j.Policy
	was.More, is.More, was.Coding, is.Coding = nil, nil, nil, nil
	onlyNews := old.Health.Epoch == j.Health.Epoch && c.Version.Ref() == v.Ref()
	if was != is || c.overflowed && !onlyNews {
		return nil, false, nil
	}
	ids, few, err = Touched(store, c.Version.Ref().Seq, v, c.WholeHolders.Among(j.changedSince(old, len(v.Providers()))))
	if few && err == nil {
		ids, err = c.appendRestriped(ids, store, v)
	}
	if c.stripeGone && old.Health.Epoch != j.Health.Epoch {
		return nil, false, err
	}
	if !onlyNews || !maps.Equal(old.Health.Damaged, j.Health.Damaged) {
		ids = slices.Concat(ids, old.Health.WithFindings(), j.Health.WithFindings())
	}
	if old.Health.Epoch != j.Health.Epoch || !maps.Equal(old.Health.Postponed, j.Health.Postponed) { // assigned copies fall due
		ids = append(ids, c.Open(Waiting, Short, LastCopy)...)
	}
	if old.Policy.More != j.Policy.More {
		ids = slices.Concat(ids, old.Policy.More.differing(j.Policy.More), j.Policy.More.differing(old.Policy.More))
	}
	return ids, few, err
}

// appendRestriped appends the items that may have become shards or coded, by stripes that are new in v. It notes if one has gone.
func (c *Census) appendRestriped(ids []mesh.ItemID, store *catalog.Store, v *catalog.Version) ([]mesh.ItemID, error) {
	edited, err := stripesEditedSince(store, c.Version.Ref().Seq)
	if err != nil || len(edited) == 0 {
		return ids, err
	}
	for id := range edited {
		s, listed, err := stripe.Get(v, id)
		if err != nil {
			return nil, err
		}
		ids, c.stripeGone = append(ids, s.Shards...), c.stripeGone || !listed
	}
	return append(ids, c.Open(Waiting, Short, LastCopy)...), nil
}

// differing returns those of e's items that may have another number, or none, in other. Either may be nil.
func (e *Exceptions) differing(other *Exceptions) (ids []mesh.ItemID) {
	if e == nil {
		return nil
	}
	for id, copies := range e.Copies {
		if other == nil || other.Copies[id] != copies {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *Census) scan(v *catalog.Version, j *Judge) error {
	c.Counts, c.overflowed, c.stripeGone, c.WholeHolders = Counts{}, false, false, WholeHolders{}
	j.Policy.Coding.ExpectScan()
	for i := range c.open {
		c.open[i] = map[mesh.ItemID]bool{}
	}
	return v.Items(func(it catalog.Item) error { c.count(j, it); return nil })
}

func (c *Census) recount(v *catalog.Version, j *Judge, ids []mesh.ItemID) error {
	err := c.Version.Find(ids, func(_ int, it catalog.Item) {
		urgency, _, _ := c.add(c.Judge, it, -1)
		delete(c.open[urgency], it.ID)
	})
	if err != nil {
		return err
	}
	return v.Find(ids, func(_ int, it catalog.Item) { c.count(j, it) })
}

func (c *Census) count(j *Judge, it catalog.Item) {
	c.Examined++
	c.WholeHolders.Note(j.Policy.Coding, it)
	switch urgency, _, _ := c.add(j, it, 1); {
	case urgency == Settled:
	case len(c.open[urgency]) < maxOpen:
		c.open[urgency][it.ID] = true
	default:
		c.overflowed = true
	}
}

// Open returns the items of some urgencies, up to about a million of each, in no order.
func (c *Census) Open(urgencies ...Urgency) (ids []mesh.ItemID) {
	for _, u := range urgencies {
		ids = slices.AppendSeq(ids, maps.Keys(c.open[u]))
	}
	return ids
}

// Failing returns, for each failed provider that holds something, the epochs in a row that it
// has failed. A disputed failure is none.
func (h *Health) Failing(v *catalog.Version) (map[string]uint32, error) {
	failing := map[string]uint32{}
	for _, p := range v.Providers() {
		if row := h.Row(p.ID); row.ProvenFailed() {
			held, err := v.Holdings(p.ID, catalog.Eventually)
			if err != nil {
				return nil, err
			} else if held.Placements > 0 {
				failing[p.Name] = row.FailedEpochs
			}
		}
	}
	return failing, nil
}
