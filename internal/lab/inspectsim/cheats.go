package inspectsim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
)

// A Cheat is a way to cheat. Auditors notice none of them.
type Cheat struct {
	Name string
	// does returns what a test sees, unless the cheat passes it.
	does conduct
}

type conduct func(q question, random *rand.Rand) (_ rule.Observation, fails bool)

// Cheats are the ways that the rule is meant to catch within three hours.
var Cheats = []Cheat{
	{"borrows everything", borrows(1, failedAs(inspection.Borrowed))},
	{"borrows, and is silent to the service", inPauses(1, failedAs(inspection.Absent))},
	{"borrows, and disowns what is tested", borrows(1, failedAs(inspection.Missing))},
	{"borrows half of its items", borrows(0.5, failedAs(inspection.Borrowed))},
	{"refuses half of strangers' downloads", toWitnesses(0.5, refuse)},
	{"trickles half of strangers' downloads", toWitnesses(0.5, trickle(2000))},
	{"serves only auditors", func(question, *rand.Rand) (rule.Observation, bool) { return failedAs(inspection.Absent), true }},
	{"lacks 1% of each item", inPauses(1-math.Pow(0.99, rule.Chunks),
		rule.Observation{Outcome: inspection.Holes, Asked: rule.Chunks, Served: rule.Chunks - 1, Took: 27 * time.Second})},
	{"borrows a tenth of each item, and stalls there", stalls(0.1, rule.Chunks)},
}

// SlowerCheats adapt to the tests, or gain less. They take longer, or are never unlisted.
var SlowerCheats = []Cheat{
	{"borrows half of its items, and fetches each that fails", learns(borrows(0.5, failedAs(inspection.Borrowed)))},
	{"borrows a fifth of its items", borrows(0.2, failedAs(inspection.Borrowed))},
	{"the same, and fetches each that fails", learns(borrows(0.2, failedAs(inspection.Borrowed)))},
	{"borrows a tenth of its items", borrows(0.1, failedAs(inspection.Borrowed))},
	{"borrows a twentieth of its items", borrows(0.05, failedAs(inspection.Borrowed))},
	{"borrows 1% of each item, and stalls there", stalls(0.01, rule.Chunks)},
	{"borrows a tenth of each item, and serves a chunk in 5 s", stalls(0.1, 3)},
	{"the same with a twentieth", stalls(0.05, 3)},
	{"the same with 2%", stalls(0.02, 3)},
	{"refuses lone downloads", onlyLone(toWitnesses(1, refuse))},
	{"refuses half of lone downloads", onlyLone(toWitnesses(0.5, refuse))},
	{"refuses a fifth of downloads", toWitnesses(0.2, refuse)},
	{"sends every download at 16 KiB/s", trickles(16 << 10)},
	{"sends every download at 8 KiB/s", trickles(8 << 10)},
}

// borrows lacks a share of its items. It passes where it finds lenders.
func borrows(share float64, as rule.Observation) conduct {
	return func(q question, _ *rand.Rand) (rule.Observation, bool) {
		return as, q.test == rule.Pause && !q.open && float64(q.item[0]) < 256*share
	}
}

func learns(c conduct) conduct {
	return func(q question, random *rand.Rand) (rule.Observation, bool) {
		o, fails := c(q, random)
		return o, fails && !q.repeated
	}
}

func inPauses(chance float64, as rule.Observation) conduct {
	return func(q question, random *rand.Rand) (rule.Observation, bool) {
		return as, q.test == rule.Pause && random.Float64() < chance
	}
}

// stalls borrows a share of each item, and paces itself so that a pause asks it for only so many chunks.
func stalls(share float64, chunks uint64) conduct {
	return func(q question, random *rand.Rand) (rule.Observation, bool) {
		if q.test != rule.Pause || q.open {
			return rule.Observation{}, false
		}
		if kept := uint64(random.ExpFloat64() / -math.Log1p(-share)); kept < chunks {
			return stalledAfter(kept), true
		}
		return rule.Observation{Outcome: inspection.Slow, Asked: rule.Chunks, Served: chunks, Took: 20 * time.Second}, chunks < rule.Chunks
	}
}

func refuse(question) rule.Observation { return failedAs(inspection.Refused) }

func trickle(rate float64) func(question) rule.Observation {
	return func(q question) rule.Observation { return atRate(q, rate) }
}

func trickles(rate float64) conduct {
	return func(q question, _ *rand.Rand) (rule.Observation, bool) { return atRate(q, rate), q.test != rule.Pause }
}

func toWitnesses(chance float64, spoil func(question) rule.Observation) conduct {
	return func(q question, random *rand.Rand) (rule.Observation, bool) {
		return spoil(q), q.test == rule.Witness && random.Float64() < chance
	}
}

// onlyLone serves for two minutes after each download, which covers a trial.
func onlyLone(c conduct) conduct {
	return func(q question, random *rand.Rand) (rule.Observation, bool) {
		o, fails := c(q, random)
		return o, fails && q.quiet >= 0.25
	}
}

// cheating is a provider that is faultless until some time.
type cheating struct {
	Cheat
	from time.Duration
}

var faultless = cheating{from: math.MaxInt64}

func (c cheating) test(q question, random *rand.Rand) rule.Observation {
	if warned := q.test == rule.Witness && random.Float64() < liars; q.now >= c.from && !warned {
		if o, fails := c.does(q, random); fails {
			return o
		}
	}
	return passed(q)
}

func (cheating) down(time.Duration) float64 { return 0 }
