// Package auditsim runs auditing and scoring in virtual time, from a seed.
//
// Every auditor is a real audit.Machine, and every verdict comes from
// score.Compute over their signed batches. The seed picks the roster, the changes
// of the catalog, the providers' flaws, the liars, and the splits, stalls and
// crashes. Exchange and agreement are only modelled here: package sim runs those.
package auditsim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// epochs is the length of a run. Faults end before the last begins.
	epochs = 5
	// answerTime is the default time to answer.
	answerTime = 5 * time.Second
)

// Options adjust a run.
type Options struct {
	// Auditors is the size of the first roster, or 0 to leave it to the seed.
	Auditors int
	// Punctual has auditors step just when they ask to, as one seed in eight does
	// anyway. The others step at most once in leastStep, and run several times as fast.
	Punctual bool
	// Forges has liars in every run, whose batches are void, forked or full of numbers out of range.
	Forges bool
	// Lines replaces the splits, stalls and crashes by trouble on the auditors' own
	// networks, such as a line that is too slow for their reads. Auditors read ten times as often.
	Lines bool
	// Trace, if not nil, is told what the seed picked, and each verdict.
	Trace io.Writer
}

// Counts says how a run's verdicts treated providers. Each counts one provider in one epoch.
type Counts struct {
	Good, GoodVerified, GoodDisputed, GoodFailed int // serving every read that reaches it
	Bad, BadFailed                               int // dead for the whole epoch
	Reads                                        int // by honest auditors
	Overloaded, CountedOverloaded                int // reads begun on a line that is too slow for the plan; those that counted
}

// Add adds another run's counts.
func (c *Counts) Add(o Counts) {
	*c = Counts{
		c.Good + o.Good, c.GoodVerified + o.GoodVerified, c.GoodDisputed + o.GoodDisputed, c.GoodFailed + o.GoodFailed,
		c.Bad + o.Bad, c.BadFailed + o.BadFailed, c.Reads + o.Reads,
		c.Overloaded + o.Overloaded, c.CountedOverloaded + o.CountedOverloaded,
	}
}

// world is one run. Its times count from the start of epoch 1.
type world struct {
	Options
	*archive
	rand     *rand.Rand
	schedule mesh.Schedule
	now      time.Duration
	events   events

	providers []provider
	auditors  []*auditor // by ID, whether seated or not
	liars     set
	plot      plot
	forgery   forgery
	faultless bool // of the network and processes
	net       network
	blind     bool // every check passes, which shows what the checks are for

	reports   []*report  // of epochs that have no verdict yet
	verdicts  []*final   // from that before epoch 1
	sealed    mesh.Epoch // the latest that is past its cutoff
	blemished set        // providers that gave a linked honest auditor a failure
	counts    Counts
	broken    error
}

// Run runs one seed, and returns the first promise that it saw broken.
func Run(archives *Archives, seed uint64, options Options) (Counts, error) {
	return (&world{Options: options}).run(archives, seed)
}

func (w *world) run(archives *Archives, seed uint64) (Counts, error) {
	w.rand = rand.New(rand.NewPCG(seed, 0))
	w.Punctual = w.Punctual || seed%8 == 0
	var err error
	if w.archive, err = archives.pick(w.rand, w.Options); err != nil {
		return Counts{}, err
	}
	w.schedule = w.Genesis.Schedule
	w.verdicts = []*final{{Table: verdict.Origin(w.Genesis)}}
	w.trace("%d auditors, epochs of %v, %s", len(w.Genesis.Charter.Roster), w.schedule.EpochLength(), w.story)
	w.pickProviders()
	w.pickAuditors()
	if w.Forges {
		w.pickForgery()
	}
	w.pickFaults()
	w.pickLines()
	for e := mesh.Epoch(1); e <= epochs; e++ {
		w.at(w.schedule.Cutoff(e).Sub(w.wall(0)), func() { w.seal(e) })
	}
	for w.broken == nil && w.latest().Epoch < epochs {
		next := w.events.take()
		if w.now = next.at; w.now > w.start(epochs+2) {
			w.fail("liveness: epoch %d has no verdict", w.latest().Epoch+1)
		}
		next.do()
	}
	return w.counts, w.broken
}

func (w *world) wall(t time.Duration) time.Time { return w.schedule.Start(1).Add(t) }

func (w *world) start(e mesh.Epoch) time.Duration { return w.schedule.Start(e).Sub(w.wall(0)) }

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// between returns a random time from low up to high.
func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)+1))
}

func (w *world) trace(format string, args ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%8.2f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) fail(format string, args ...any) {
	if w.broken == nil {
		w.broken = fmt.Errorf(format, args...)
	}
}

// at has do called at a time, after all that is already set for then.
func (w *world) at(t time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(w.events, t, func(e event, t time.Duration) int { return cmp.Compare(t, e.at) })
	w.events = slices.Insert(w.events, i, event{t, do})
}

type event struct {
	at time.Duration
	do func()
}

// events are in order, the next last. Most are set for soon, so few have to move.
type events []event

func (q *events) take() event {
	next := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return next
}
