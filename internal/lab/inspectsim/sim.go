// Package inspectsim runs the product's rule of inspections against modelled providers, in virtual time with hourly epochs.
//
// Only the rule is real. What each test would see, and what auditors would, is drawn from the models in
// honest.go and cheats.go, whose rates are assumptions. Providers do not affect each other, so the daily limits
// on penalties and the daemons' limits on pausing never bind.
package inspectsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// verdictLag is from an epoch's end until the service has its verdict, and signLag from a decision until auditors have it.
	verdictLag = 30 * time.Second
	signLag    = 15 * time.Second
	// liars is the share of witnesses that lie. They get every cheat a pass, and fail honest providers.
	liars = 0.1
	// These are what a test that passes costs the provider's uplink, in bytes.
	downloadBytes = 1 << 20 * 101 / 100
	chunkBytes    = 2200
)

// A model says how one provider behaves.
type model interface {
	// test returns what a test at some time sees.
	test(now time.Duration, test rule.Test, random *rand.Rand) rule.Observation
	// down returns the share of the hour before end in which it failed challenges.
	down(end time.Duration) float64
}

// mostDown is the most that auditors pass. It takes a third of them to cover for the provider; otherwise it is 5.8%.
const mostDown = 0.106

// A life is one provider under the rule.
type life struct {
	model
	random *rand.Rand
	rule   rule.Rule
	record rule.Record

	now      time.Duration
	due      [rule.Tests]time.Duration
	epoch    mesh.Epoch // of the last verdict
	failed   bool       // by that verdict's audits
	punished bool       // by the record

	// These count epochs: those that auditors passed, and those of them that the verdict failed for the inspections.
	awake, unlisted int
	stops           int
	sent            uint64
}

func newLife(m model, random *rand.Rand) *life {
	l := &life{model: m, random: random, rule: rule.Rule{Gap: rule.DefaultGap}, record: rule.NewRecord(0)}
	for test := range l.due {
		l.due[test] = time.Duration(random.Float64() * float64(l.rule.Wait(&l.record, rule.Test(test), rule.Conditions{}, random)))
	}
	l.due[rule.Hash] = 1<<63 - 1 // which cannot count against a provider that is modelled here
	return l
}

// runEpoch runs up to the next verdict, and reports whether that fails the provider for its inspections.
func (l *life) runEpoch() (listedAsFailed bool) {
	end := time.Duration(l.epoch+1) * time.Hour
	l.runUntil(end - signLag)
	listedAsFailed = l.punished
	l.runUntil(end + verdictLag)
	l.epoch, l.failed = l.epoch+1, l.down(end) > mostDown
	l.record.Settle(l.epoch, !l.failed)
	l.decide()
	if !l.failed {
		if l.awake++; listedAsFailed {
			l.unlisted++
		}
	}
	return listedAsFailed
}

func (l *life) runUntil(end time.Duration) {
	for l.record.Conviction == nil {
		began := slices.Min(l.due[:])
		if began > end {
			break
		}
		test := rule.Test(slices.Index(l.due[:], began))
		l.now = began
		o := l.observe(test)
		l.record.Observe(o)
		l.decide()
		l.due[test] = began + max(o.Took, l.rule.Wait(&l.record, test, rule.Conditions{Down: l.failed}, l.random))
	}
	l.now = end
}

func (l *life) observe(test rule.Test) rule.Observation {
	o := l.test(l.now, test, l.random)
	o.Test, o.Epoch = test, mesh.Epoch((l.now+o.Took)/time.Hour)+1
	if test == rule.Pause {
		l.sent += o.Served * chunkBytes
	} else {
		l.sent += o.Served
	}
	if o.Outcome != inspection.Passed {
		o.Witness = mesh.ProviderID(l.random.Uint32N(20_000))
		o.Item[0], o.Item[1] = byte(l.random.Uint32()), byte(l.random.Uint32N(5)) // of about 1,200 copies
		o.Item[31] = 1
	}
	return o
}

func (l *life) decide() {
	l.rule.Decide(&l.record, rule.Circumstances{Now: time.Time{}.Add(l.now)})
	punished := l.record.Conviction != nil || l.record.Stop != nil
	if punished && !l.punished {
		l.stops++
	}
	l.punished = punished
}

func passed(test rule.Test) rule.Observation {
	if test == rule.Pause {
		return rule.Observation{Outcome: inspection.Passed, Asked: rule.Chunks, Served: rule.Chunks, Took: 3 * time.Second}
	}
	return rule.Observation{Outcome: inspection.Passed, Asked: 1 << 20, Served: downloadBytes, Took: 4 * time.Second}
}

// failedAs returns a test in which nothing was served, after about as long as the real one takes.
func failedAs(outcome inspection.Outcome) rule.Observation {
	if outcome == inspection.Refused {
		return rule.Observation{Outcome: outcome, Took: time.Second}
	}
	return rule.Observation{Outcome: outcome, Took: 27 * time.Second}
}

// slowly returns a download that ran out of time at a rate in bytes a second.
func slowly(rate float64) rule.Observation {
	const took = 22 * time.Second
	return rule.Observation{Outcome: inspection.Slow, Asked: 1 << 20, Served: uint64(rate * took.Seconds()), Took: took}
}
