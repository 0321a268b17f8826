// Package year runs the archive's planner through a simulated year of volunteers.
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
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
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

type machine struct {
	items    []int32
	judged   plan.Copy
	up, left bool
}

// A world is one run.
type world struct {
	Scenario
	random   *rand.Rand
	hour     int
	homes    []home // those that have not left, or whose copies may still be listed
	machines []machine
	items    []item
	due      []bool // by item: whether to plan it in this hour
	health   health.Health
	judge    *health.Judge
	chooser  *plan.Chooser

	byExisting               [catalog.MaxHolders + 1]int
	unreadable, made, closes int
}

// Run simulates a year. It takes about a second for each 1,000 items, and for each 1,000 providers.
func Run(ctx context.Context, s Scenario) (Outcome, error) {
	w := newWorld(s)
	var out Outcome
	items, wanted, dark := float64(s.Items), float64(s.Items*s.Policy.Copies), 0.0
	leaves := -math.Expm1(-s.Volunteers.Leaving / hoursPerMonth)
	for w.hour = 1; w.hour <= hoursPerYear && ctx.Err() == nil; w.hour++ {
		if w.hour%hoursPerMonth == 0 {
			dark = w.random.Float64()
		}
		w.made = 0
		w.moveVolunteers(dark)
		w.judgeProviders()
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

// newWorld places the items on established providers, whose habits have been watched for three days.
func newWorld(s Scenario) *world {
	w := &world{Scenario: s, random: rand.New(rand.NewPCG(s.Seed, 1)), items: make([]item, s.Items), due: make([]bool, s.Items)}
	for len(w.machines) < s.Providers {
		size := 1
		if len(w.homes)%largeHomes == largeHomes-1 {
			size = 3
		}
		w.addHome(min(size, s.Providers-len(w.machines)), hoursPerMonth)
	}
	for i := range w.homes {
		for hour, h := 0, &w.homes[i]; h.bedtime >= 0 && hour < len(h.habit)*sleepHours; hour++ {
			h.habit.Observe((h.bedtime+hour%sleepHours)%24, true)
		}
	}
	room := s.Policy.Copies + 2
	holders := make([]catalog.Holder, s.Items*room)
	for i := range w.items {
		w.items[i], w.due[i] = item{holders: holders[i*room : i*room : (i+1)*room]}, true
	}
	w.byExisting[0] = s.Items
	w.judgeProviders()
	w.planDueItems()
	w.closes = 0
	return w
}

func (w *world) addHome(machines int, passed uint64) {
	h := w.Volunteers.newHome(len(w.machines), w.hour, w.random)
	for range machines {
		h.machines = append(h.machines, mesh.ProviderID(len(w.machines)))
		w.machines = append(w.machines, machine{up: true})
		w.health.Providers = append(w.health.Providers, verdict.ProviderRow{Standing: verdict.Passing})
		w.health.PassedEpochs = append(w.health.PassedEpochs, passed)
	}
	w.homes = append(w.homes, h)
}

// moveVolunteers gives the verdict on the last hour, and the bulletin for this one.
func (w *world) moveVolunteers(dark float64) {
	w.health.Epoch, w.health.News = mesh.Epoch(w.hour), make(map[mesh.ProviderID]health.News, len(w.health.News))
	for i := range w.homes {
		h := &w.homes[i]
		up := w.Volunteers.up(h, w.hour, dark, w.random)
		h.habit.Observe(w.hour%24, !up)
		for _, p := range h.machines {
			w.grade(p)
			m, left := &w.machines[p], w.hour >= h.leaves
			if m.up != up || m.left != left {
				m.up, m.left = up, left
				w.markDue(p)
			}
			if !up && !w.NoBulletins {
				w.health.News[p] = health.News{Suspended: true, Outage: plan.LongOutage}
			}
		}
		if w.hour == h.leaves {
			w.addHome(len(h.machines), 0)
		}
	}
	if w.hour%24 == 0 {
		holds := func(p mesh.ProviderID) bool { return len(w.machines[p].items) > 0 }
		w.homes = slices.DeleteFunc(w.homes, func(h home) bool { return w.hour > h.leaves && !slices.ContainsFunc(h.machines, holds) })
	}
}

// grade updates a provider's row as a verdict would.
func (w *world) grade(p mesh.ProviderID) {
	row, passed := &w.health.Providers[p], &w.health.PassedEpochs[p]
	if w.machines[p].up {
		row.Standing, row.FailedEpochs = verdict.Passing, 0
		*passed++
	} else {
		row.Standing, row.FailedEpochs = verdict.FailedRate, row.FailedEpochs+1
		*passed = max(*passed, 1) - 1
	}
}

func (w *world) markDue(p mesh.ProviderID) {
	for _, i := range w.machines[p].items {
		w.due[i] = true
	}
}

// judgeProviders finds the providers whose copies have a new state. To save time, the chooser
// learns of newcomers and habits only once a day.
func (w *world) judgeProviders() {
	w.judge = w.health.Judge(w.Policy)
	if w.hour%24 == 0 {
		offers := make([]plan.Provider, len(w.machines))
		for _, h := range w.homes {
			for _, p := range h.machines {
				offers[p] = plan.Provider{Payee: h.name, Network: h.name, Passed: w.health.Passed(p), Open: true, Room: plan.Unlimited}
				if !w.NoHabits {
					offers[p].Sleeps = h.habit.Sleeps()
				}
			}
		}
		w.chooser = plan.NewChooser(offers, w.health.Epochs(health.Probation), rand.New(rand.NewPCG(w.Seed, uint64(2+w.hour))))
	}
	for i := range w.homes {
		for _, p := range w.homes[i].machines {
			if c := w.judge.Copy(nil, catalog.Holder{Provider: p}); c != w.machines[p].judged {
				w.machines[p].judged = c
				w.markDue(p)
			}
			w.chooser.SetOpen(p, w.machines[p].up && w.health.Usable(p))
		}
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
	it, m := &w.items[index], &w.machines[p]
	m.items = slices.DeleteFunc(m.items, func(i int32) bool { return i == index })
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
		w.machines[p].items = append(w.machines[p].items, index)
		it.holders, it.edited = append(it.holders, catalog.Holder{Provider: p}), int32(w.hour)
		it.arriving++
		w.made++
	}
}
