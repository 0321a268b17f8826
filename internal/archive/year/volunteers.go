package year

import (
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Volunteers says how providers behave. Time goes in whole hours.
type Volunteers struct {
	// Leaving is the share that leaves for good each month, without notice. A newcomer replaces each.
	Leaving float64 `json:"leaving"`
	// Outages is how many each has a month. Their lengths are log-normal, with a median of an hour and a sigma of 2.
	Outages float64 `json:"outages"`
	// Sleeping is the share that is off for eight hours each night, in one of three parts of the world.
	Sleeping float64 `json:"sleeping"`
	// Habits, unless empty, takes the place of Sleeping: each home is off at the hours of one that is drawn from it.
	Habits []plan.Hours `json:"-"`
	// Region is the share that goes dark together each month, for one hour or for RegionHours.
	Region      float64 `json:"region"`
	RegionHours int     `json:"region_hours,omitempty"`
	// Exodus is the share that also leaves within one week, in the middle of the year.
	Exodus float64 `json:"exodus,omitempty"`
	// Borrowing is the share that passes its audits, stores nothing, and is never convicted. Only RunStripes heeds it.
	Borrowing float64 `json:"borrowing,omitempty"`
}

// Messy are the volunteers that the defaults are chosen for. The shares are assumed, and not
// measured. Two outages a month leave a provider up 98% of the time.
var Messy = Volunteers{Leaving: 0.05, Outages: 2, Sleeping: 0.2, Region: 0.1}

const (
	sleepHours = 8
	// One home in largeHomes has three machines, and the others have one.
	largeHomes = 10
)

// bedtimes are the hours at which sleepers go off, before a random delay of up to two hours.
var bedtimes = [...]int{22, 22, 4, 4, 14}

// A home is one or more machines that come and go together.
type home struct {
	name     string
	machines []mesh.ProviderID
	place    float64 // from 0 to 1; a region is a range of places
	sleeps   plan.Hours
	habit    plan.Habit
	// The hours at which it leaves, its next outage begins, and its last outage ends.
	leaves, fails, returns int
}

// after returns the hour of the next event that happens so many times a month.
func after(hour int, monthly float64, random *rand.Rand) int {
	return hour + 1 + int(min(random.ExpFloat64()*hoursPerMonth/monthly, math.MaxInt32/2))
}

func (v Volunteers) newHome(number, hour int, random *rand.Rand) home {
	h := home{name: strconv.Itoa(number), place: random.Float64()}
	h.leaves, h.fails = after(hour, v.Leaving, random), after(hour, v.Outages, random)
	if len(v.Habits) > 0 {
		h.sleeps = v.Habits[random.IntN(len(v.Habits))]
	} else if random.Float64() < v.Sleeping {
		bedtime := bedtimes[random.IntN(len(bedtimes))] + random.IntN(3)
		for i := range sleepHours {
			h.sleeps |= 1 << ((bedtime + i) % 24)
		}
	}
	if v.Exodus > 0 && hour < hoursPerYear/2 && random.Float64() < v.Exodus {
		h.leaves = min(h.leaves, hoursPerYear/2+random.IntN(7*24))
	}
	return h
}

func (h *home) asleep(hour int) bool { return h.sleeps>>(hour%24)&1 != 0 }

// up moves a home on to an hour, and reports whether it serves then. The month's dark region begins at place dark.
func (v Volunteers) up(h *home, hour int, dark float64, random *rand.Rand) bool {
	if hour >= h.fails {
		length := math.Round(min(math.Exp(2*random.NormFloat64()), hoursPerYear))
		h.fails, h.returns = after(hour, v.Outages, random), max(h.returns, hour+int(length))
	}
	darkFor := hour%hoursPerMonth - hoursPerMonth/2
	inDark := darkFor >= 0 && darkFor < max(v.RegionHours, 1) && math.Mod(h.place+1-dark, 1) < v.Region
	return hour < h.leaves && hour >= h.returns && !h.asleep(hour) && !inDark
}
