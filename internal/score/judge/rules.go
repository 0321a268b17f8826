// Package judge computes verdicts under rules 5 and later, which docs/concepts/scoring.md and docs/concepts/losses.md describe.
//
// [Compute] runs a list of stages, and the rules' row in package rules picks them. Released rules are frozen
// under pinned roots. So a changed stage is a new function that a new field picks, and the old one stays.
//
// [Settle] is the stage that decides claims about copies and jobs, and has a list of its own.
// [Rules.Grade] turns the counts of challenges into standings, trust, scores and shares.
package judge

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/score/trust"
)

const unit = verdict.Unit

// Rules are a version of the rules, with the numbers that depend on the length of an epoch or that experiments vary.
type Rules struct {
	rules.Row
	// ScoreMemory is how slowly a score follows: it moves 1/ScoreMemory of the
	// way to each epoch's own figure.
	ScoreMemory uint64
	Trust       trust.Params
}

// Hourly returns the newest rules for epochs of an hour or more.
func Hourly() Rules {
	return Rules{
		Row: rules.Of(rules.Newest), ScoreMemory: 4,
		Trust: trust.Params{Return: unit / 8, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3},
	}
}

// For returns the rules for a mesh. With shorter epochs, scores and trust move no faster
// by the clock. A test mesh stands for an hourly one, however short its epochs.
func For(g *mesh.Genesis) Rules {
	r := Hourly()
	if length, hour := uint64(g.Schedule.EpochMillis), uint64(time.Hour.Milliseconds()); !g.Test && length < hour {
		r.ScoreMemory, r.Trust.Return = r.ScoreMemory*hour/length, r.Trust.Return*length/hour
	}
	return r
}
