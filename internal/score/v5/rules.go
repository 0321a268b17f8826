// Package v5 is rules 5 and their revision, rules 6, which docs/scoring.md and docs/losses.md describe.
// Rules 5 are released and frozen, so every change must depend on [mesh.Params.Sixth].
//
// [Compute] has the steps in order. [Settle] decides claims about copies and jobs, and
// [Rules.Grade] turns the counts of challenges into standings, trust, scores and shares.
package v5

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/trust"
)

// Last is the newest version of the rules that this package computes.
const Last = 6

const unit = verdict.Unit

// Rules are the numbers that depend on the length of an epoch, or that experiments vary.
type Rules struct {
	// ScoreMemory is how slowly a score follows: it moves 1/ScoreMemory of the
	// way to each epoch's own figure.
	ScoreMemory uint64
	Trust       trust.Params
	// Fifth leaves out what rules 6 changed.
	Fifth bool
}

// Hourly returns the rules for epochs of an hour or more.
func Hourly() Rules {
	return Rules{ScoreMemory: 4, Trust: trust.Params{Return: unit / 8, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3}}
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
