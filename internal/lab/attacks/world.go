// Package attacks measures how far lying auditors and scheming providers can
// bend a verdict. It generates the reports that they and honest auditors would
// make, grades them with the product's own scoring and contest code, and sets
// the results beside those of other ways to combine reports.
package attacks

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/judge"
)

// The mesh under attack.
const (
	auditors = 300
	slots    = 10
)

var faulty = mesh.Faulty(auditors)

// A world is a mesh and everyone's intentions. The liars take the last seats,
// where ties in trust go their way, and are numbered from 0 among themselves.
type world struct {
	liars   int
	hidden  int     // the first this many liars show nobody their batches until cutoff
	silent  int     // the last this many liars never report
	cutOff  int     // nor do the first this many honest auditors
	turn    int     // the liars are honest before this epoch, counted from 0
	loss    float64 // the share of the liars' own challenges that their link loses
	cohorts []cohort

	noContests bool
	rules      *judge.Rules // nil for the default
}

// A cohort is providers that behave alike and are lied about alike.
type cohort struct {
	name  string
	count int
	runs  int // from each auditor, if more than 1; bytes are in proportion
	behaviour
	lie
}

// behaviour is what a provider does. The zero value answers every challenge.
type behaviour struct {
	drop     float64 // share of challenges
	outage   float64 // share of the epoch, at a random time
	atEnd    bool    // the outage ends with the epoch
	shutsOut int     // it never answers the first this many honest auditors
	onAndOff bool    // it is dead in every other epoch
}

// lie is what the liars say about a provider. The zero value is the truth.
type lie struct {
	early    int // the first this many accuse it from the first slot on
	late     int // the next this many accuse it from lateSlot on
	lateSlot int
	rest     stance
	// With a period, the lie is told only in epochs that leave this phase over.
	period, phase int
}

type stance int

const (
	truthful stance = iota
	covering        // every challenge passed
	padding         // and so did a whole contest
	tossing         // a coin decides each outcome
)

func (s stance) String() string {
	return [...]string{"tell the truth", "cover", "cover and claim contests", "toss coins"}[s]
}

var (
	slander = lie{early: auditors}
	cover   = lie{rest: padding}
)

// inParallel returns f(0) to f(n-1), using every core that Go may.
func inParallel[T any](n int, f func(i int) T) []T {
	out := make([]T, n)
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		g.Go(func() error {
			out[i] = f(i)
			return nil
		})
	}
	_ = g.Wait() // No task returns an error.
	return out
}
