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
	// Region is the share that goes dark together for one hour each month.
	Region float64 `json:"region"`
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
	bedtime  int     // or -1 if it never sleeps
	habit    plan.Habit
	// The hours at which it leaves, its next outage begins, and its last outage ends.
	leaves, fails, returns int
}

// after returns the hour of the next event that happens so many times a month.
func after(hour int, monthly float64, random *rand.Rand) int {
	return hour + 1 + int(min(random.ExpFloat64()*hoursPerMonth/monthly, math.MaxInt32/2))
}

func (v Volunteers) newHome(number, hour int, random *rand.Rand) home {
	h := home{name: strconv.Itoa(number), place: random.Float64(), bedtime: -1}
	h.leaves, h.fails = after(hour, v.Leaving, random), after(hour, v.Outages, random)
	if random.Float64() < v.Sleeping {
		h.bedtime = (bedtimes[random.IntN(len(bedtimes))] + random.IntN(3)) % 24
	}
	return h
}

// up moves a home on to an hour, and reports whether it serves then. The month's dark region begins at place dark.
func (v Volunteers) up(h *home, hour int, dark float64, random *rand.Rand) bool {
	if hour >= h.fails {
		length := math.Round(min(math.Exp(2*random.NormFloat64()), hoursPerYear))
		h.fails, h.returns = after(hour, v.Outages, random), max(h.returns, hour+int(length))
	}
	asleep := h.bedtime >= 0 && (hour+24-h.bedtime)%24 < sleepHours
	inDark := hour%hoursPerMonth == hoursPerMonth/2 && math.Mod(h.place+1-dark, 1) < v.Region
	return hour < h.leaves && hour >= h.returns && !asleep && !inDark
}
