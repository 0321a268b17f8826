// Package year runs the archive's planner through a simulated year of volunteers, with whole copies or with stripes.
//
// Packages health and plan make every decision, as they do for the service. The rest is a model:
//
//   - Time goes in hours. A bulletin shows who is down in this hour, and a verdict who was down in the last.
//   - A copy takes the rest of the hour, and needs one holder that is up. It fails if all holders have left by then. Nothing queues.
//   - Providers have room without limit, so no surplus is trimmed unless the scenario says so.
//   - No copy rots, no auditor lies, and the archive has no originals.
package year

import (
	"context"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	hoursPerMonth = 730
	hoursPerYear  = 12 * hoursPerMonth
)

// A Scenario is an archive and its mesh. All items have one size.
type Scenario struct {
	Items, Providers int
	Policy           health.Policy
	Volunteers       Volunteers
	Seed             uint64
	// OneMachineEach makes each provider a home of its own.
	OneMachineEach bool
	// MostRebuilt, unless it is 0, is the share of the stripes that the archive's line can rebuild in an hour.
	MostRebuilt float64
	// These each turn off a part of the design, to show what it gains.
	NoBulletins, NoHabits, NoSurplus bool
	// NoUrgency makes even an item that is down to its last copy wait for the patience.
	NoUrgency bool
}

// An Outcome is what a year has cost. Its figures are shares, so they hold for any number of items.
type Outcome struct {
	// Lost is the expected share of items lost in the year. Losses are too rare to count, so it
	// adds up, for each item and hour, the chance that all its remaining holders leave in the next.
	Lost float64 `json:"lost"`
	// CloseCalls counts how often an item came down to one existing copy. With few of them, Lost is rough.
	CloseCalls int `json:"close_calls"`
	// Counted is how many of the simulated items were in fact lost.
	Counted int `json:"counted"`
	// Traffic is the bytes copied in a month, as a share of what the wanted copies take.
	Traffic float64 `json:"traffic"`
	// BusiestHour is the most copied in one hour, as a share of the same.
	BusiestHour float64 `json:"busiest_hour"`
	// Space is the mean number of copies of an item at the end, at providers that have not left.
	Space float64 `json:"space"`
	// UnreadableHours is for how long the mean item had no holder up.
	UnreadableHours float64 `json:"unreadable_hours"`
}

type item struct {
	holders    []catalog.Holder
	edited     int32 // the hour of its last change
	existing   uint8 // its listed copies at providers that have not left
	arriving   uint8 // how many of its holders, at the end, have only begun their copies
	unreadable bool
}

// A world is one run with whole copies.
type world struct {
	*population
	items []item
	due   []bool // by item: whether to plan it in this hour

	byExisting               [catalog.MaxHolders + 1]int
	unreadable, made, closes int
}

// Run simulates a year. It takes about a second for each 1,000 items, and for each 1,000 providers.
func Run(ctx context.Context, s Scenario) (Outcome, error) {
	w := newWorld(s)
	var out Outcome
	items, wanted := float64(s.Items), float64(s.Items*s.Policy.Copies)
	leaves := -math.Expm1(-s.Volunteers.Leaving / hoursPerMonth)
	for w.hour < hoursPerYear && ctx.Err() == nil {
		w.made = 0
		w.nextHour(w.markDue)
		w.planDueItems()
		for copies := 1; copies < len(w.byExisting); copies++ {
			out.Lost += float64(w.byExisting[copies]) * math.Pow(leaves, float64(copies)) / items
		}
		out.Traffic += float64(w.made) / wanted / 12
		out.BusiestHour = max(out.BusiestHour, float64(w.made)/wanted)
		out.UnreadableHours += float64(w.unreadable) / items
	}
	for copies, n := range w.byExisting {
		out.Space += float64(copies*n) / items
	}
	out.CloseCalls, out.Counted = w.closes, w.byExisting[0]
	return out, ctx.Err()
}

// newWorld places the items.
func newWorld(s Scenario) *world {
	w := &world{population: newPopulation(s), items: make([]item, s.Items), due: make([]bool, s.Items)}
	room := s.Policy.Copies + 2
	holders := make([]catalog.Holder, s.Items*room)
	for i := range w.items {
		w.items[i], w.due[i] = item{holders: holders[i*room : i*room : (i+1)*room]}, true
	}
	w.byExisting[0] = s.Items
	w.planDueItems()
	w.closes = 0
	return w
}

func (w *world) markDue(m *machine, _ machine) {
	for _, i := range m.holds {
		w.due[i] = true
	}
}

func (w *world) planDueItems() {
	for i, due := range w.due {
		if due {
			w.finishCopies(int32(i))
			w.observe(&w.items[i])
			w.due[i] = w.plan(int32(i))
		}
	}
}

// finishCopies ends the copies that an item began in the last hour. Outcome.Lost counts that hour as one at risk.
func (w *world) finishCopies(index int32) {
	it := &w.items[index]
	sources := len(it.holders) - int(it.arriving)
	it.arriving = 0
	stays := func(h catalog.Holder) bool { return !w.machines[h.Provider].left }
	for sources > 0 && len(it.holders) > sources && !slices.ContainsFunc(it.holders[:sources], stays) {
		w.unlist(index, it.holders[sources].Provider)
	}
}

func (w *world) unlist(index int32, p mesh.ProviderID) {
	it := &w.items[index]
	w.machines[p].unlist(index)
	it.holders = slices.DeleteFunc(it.holders, func(h catalog.Holder) bool { return h.Provider == p })
	it.edited = int32(w.hour)
}

// observe brings the counts up to date with what is true of an item.
func (w *world) observe(it *item) {
	existing, unreadable := uint8(0), true
	for _, h := range it.holders {
		if m := &w.machines[h.Provider]; !m.left {
			existing, unreadable = existing+1, unreadable && !m.up
		}
	}
	if existing == 1 && it.existing > 1 {
		w.closes++
	}
	w.byExisting[it.existing]--
	w.byExisting[existing]++
	if unreadable && !it.unreadable {
		w.unreadable++
	} else if it.unreadable && !unreadable {
		w.unreadable--
	}
	it.existing, it.unreadable = existing, unreadable
}

// plan takes the planner's step for an item. It reports whether to look at the item again in the
// next hour, which is when a new copy begins to count.
func (w *world) plan(index int32) (again bool) {
	it := &w.items[index]
	copies := w.judge.AppendCopies(make([]plan.Copy, 0, 16), catalog.Item{Holders: it.holders})
	for i := range copies {
		if w.NoUrgency {
			copies[i].Outage = min(copies[i].Outage, plan.BriefOutage)
		}
	}
	if w.NoSurplus {
		for _, p := range w.chooser.Surplus(plan.Holders(copies, plan.Copy.CanCover), w.Policy.Copies, true) {
			copies[slices.IndexFunc(copies, func(c plan.Copy) bool { return c.Provider == p })].Leaving = true
		}
	}
	step := plan.Item(copies, w.Policy.Copies)
	if step.Prove > 0 && w.hour-int(it.edited) >= int(w.health.Epochs(health.Probation)) {
		for i := range copies {
			copies[i].Proved = w.health.Established(copies[i].Provider)
		}
		step = plan.Item(copies, w.Policy.Copies)
	}
	for _, p := range step.Release {
		w.unlist(index, p)
	}
	if step.Add > 0 && (!it.unreadable || w.hour == 0) {
		w.addCopies(index, copies, step.Add)
	}
	if w.hour == 0 {
		w.observe(it)
	}
	return int(it.edited) == w.hour || step.Prove > 0 || step.Add > 0 && !it.unreadable
}

func (w *world) addCopies(index int32, copies []plan.Copy, n int) {
	it := &w.items[index]
	r := plan.Request{Size: 1, Staying: plan.Holders(copies, plan.Copy.Stays), Barred: plan.Holders(copies, func(plan.Copy) bool { return true })}
	for i := range n {
		r.AllowNewcomer = plan.MayGoToNewcomer(copies, i == n-1)
		p, found := w.chooser.Choose(r)
		if !found {
			return
		}
		r.Staying, r.Barred = append(r.Staying, p), append(r.Barred, p)
		w.machines[p].holds = append(w.machines[p].holds, index)
		it.holders, it.edited = append(it.holders, catalog.Holder{Provider: p}), int32(w.hour)
		it.arriving++
		w.made++
	}
}
