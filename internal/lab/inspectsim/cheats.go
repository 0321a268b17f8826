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
	// These are the chances that it fails each test, and how.
	chance [rule.Tests]float64
	as     rule.Observation
}

var (
	hole = rule.Observation{Outcome: inspection.Holes, Asked: rule.Chunks, Served: rule.Chunks - 1, Took: 27 * time.Second}

	pauses    = [rule.Tests]float64{rule.Pause: 1}
	half      = [rule.Tests]float64{rule.Witness: 0.5}
	everyTest = [rule.Tests]float64{1, 1, 1}
)

// Cheats are the ways that the rule is meant to catch.
var Cheats = []Cheat{
	{"borrows everything", pauses, failedAs(inspection.Borrowed)},
	{"borrows, and is silent to the service", pauses, failedAs(inspection.Absent)},
	{"borrows, and disowns what is tested", pauses, failedAs(inspection.Missing)},
	{"borrows half of its items", [rule.Tests]float64{rule.Pause: 0.5}, failedAs(inspection.Borrowed)},
	{"refuses half of strangers' downloads", half, failedAs(inspection.Refused)},
	{"trickles half of strangers' downloads", half, slowly(2000)},
	{"serves only auditors", everyTest, failedAs(inspection.Absent)},
	{"lacks 1% of each item", [rule.Tests]float64{rule.Pause: 1 - math.Pow(0.99, rule.Chunks)}, hole},
}

// cheating is a provider that is honest until some time.
type cheating struct {
	Cheat
	from time.Duration
}

func (c cheating) test(now time.Duration, test rule.Test, random *rand.Rand) rule.Observation {
	warned := test == rule.Witness && random.Float64() < liars
	if now >= c.from && !warned && random.Float64() < c.chance[test] {
		return c.as
	}
	return passed(test)
}

func (cheating) down(time.Duration) float64 { return 0 }
