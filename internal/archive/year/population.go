package year

import (
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

type machine struct {
	// holds has the numbers of the items, or of the stripes, that it is listed for.
	holds             []int32
	judged            plan.Copy
	up, left, borrows bool
}

// A population is the providers of one run, and what the archive knows of them.
type population struct {
	Scenario
	random   *rand.Rand
	hour     int
	dark     float64 // the place at which this month's dark region begins
	homes    []home  // those that have not left, or whose copies may still be listed
	machines []machine
	health   health.Health
	judge    *health.Judge
	chooser  *plan.Chooser
}

// newPopulation has established providers, whose habits have been watched for three days.
func newPopulation(s Scenario) *population {
	w := &population{Scenario: s, random: rand.New(rand.NewPCG(s.Seed, 1))}
	for len(w.machines) < s.Providers {
		size := 1
		if len(w.homes)%largeHomes == largeHomes-1 && !s.OneMachineEach {
			size = 3
		}
		w.addHome(min(size, s.Providers-len(w.machines)), hoursPerMonth)
	}
	for i := range w.homes {
		for h, hour := &w.homes[i], 0; hour < 24*len(h.habit); hour++ {
			h.habit.Observe(hour%24, h.asleep(hour))
		}
	}
	w.judgeProviders(func(*machine, machine) {})
	return w
}

func (w *population) addHome(machines int, passed uint64) {
	h := w.Volunteers.newHome(len(w.machines), w.hour, w.random)
	borrows := w.Volunteers.Borrowing > 0 && w.random.Float64() < w.Volunteers.Borrowing
	for range machines {
		h.machines = append(h.machines, mesh.ProviderID(len(w.machines)))
		w.machines = append(w.machines, machine{up: true, borrows: borrows})
		w.health.Providers = append(w.health.Providers, verdict.ProviderRow{Standing: verdict.Passing})
		w.health.PassedEpochs = append(w.health.PassedEpochs, passed)
	}
	w.homes = append(w.homes, h)
}

// nextHour moves the volunteers on, and judges them. It tells changed of each machine that differs from what it was.
func (w *population) nextHour(changed func(now *machine, was machine)) {
	if w.hour++; w.hour%hoursPerMonth == 0 {
		w.dark = w.random.Float64()
	}
	w.moveVolunteers(changed)
	w.judgeProviders(changed)
}

// moveVolunteers gives the verdict on the last hour, and the bulletin for this one.
func (w *population) moveVolunteers(changed func(*machine, machine)) {
	w.health.Epoch, w.health.News = mesh.Epoch(w.hour), make(map[mesh.ProviderID]health.News, len(w.health.News))
	for i := range w.homes {
		h := &w.homes[i]
		up := w.Volunteers.up(h, w.hour, w.dark, w.random)
		h.habit.Observe(w.hour%24, !up)
		for _, p := range h.machines {
			w.grade(p)
			m, left := &w.machines[p], w.hour >= h.leaves
			if was := *m; m.up != up || m.left != left {
				m.up, m.left = up, left
				changed(m, was)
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
		holds := func(p mesh.ProviderID) bool { return len(w.machines[p].holds) > 0 }
		w.homes = slices.DeleteFunc(w.homes, func(h home) bool { return w.hour > h.leaves && !slices.ContainsFunc(h.machines, holds) })
	}
}

// grade updates a provider's row as a verdict would.
func (w *population) grade(p mesh.ProviderID) {
	row, passed := &w.health.Providers[p], &w.health.PassedEpochs[p]
	if w.machines[p].up {
		row.Standing, row.FailedEpochs = verdict.Passing, 0
		*passed++
	} else {
		row.Standing, row.FailedEpochs = verdict.FailedRate, row.FailedEpochs+1
		*passed = max(*passed, 1) - 1
	}
}

// judgeProviders finds the providers whose copies have a new state. To save time, the chooser
// learns of newcomers and habits only once a day.
func (w *population) judgeProviders(changed func(*machine, machine)) {
	w.judge = w.health.Judge(w.Policy)
	if w.hour%24 == 0 {
		offers := make([]plan.Provider, len(w.machines))
		for _, h := range w.homes {
			for _, p := range h.machines {
				offers[p] = plan.Provider{Payee: h.name, Network: h.name, Home: uint32(h.machines[0]) + 1, Passed: w.health.Passed(p), Open: true, Room: plan.Unlimited}
				if !w.NoHabits {
					offers[p].Sleeps = h.habit.Sleeps()
				}
			}
		}
		w.chooser = plan.NewChooser(offers, w.health.Epochs(health.Probation), rand.New(rand.NewPCG(w.Seed, uint64(2+w.hour))))
	}
	for i := range w.homes {
		for _, p := range w.homes[i].machines {
			m := &w.machines[p]
			if c, was := w.judge.Copy(nil, catalog.Holder{Provider: p}), *m; c != m.judged {
				m.judged = c
				changed(m, was)
			}
			w.chooser.SetOpen(p, m.up && w.health.Usable(p))
		}
	}
}

// unlist takes an item or a stripe off a machine's list.
func (m *machine) unlist(number int32) {
	at := slices.Index(m.holds, number)
	m.holds = slices.Delete(m.holds, at, at+1)
}
