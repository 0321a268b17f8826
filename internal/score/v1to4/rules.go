// Package v1to4 is rules 1 to 4, which released programs used. It is frozen: published
// verdicts must recompute for good, and pinned roots in package score test that.
// docs/reference/old-rules.md describes them. Changes belong in the newest rules.
package v1to4

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
	"github.com/auditmesh/auditmesh/internal/score/trust"
)

// Rules is one version of the scoring rules. A charter names the version for
// its epochs, and a published version never changes, or old verdicts could no
// longer be recomputed. Rules 1 and 2 of pass and fail are the same in all.
type Rules struct {
	// Waits is set from version 3 on. Judgement, trust and pay then wait for more
	// evidence than f liars could have made up, and no single read is excused.
	Waits bool
	// Revised is set in version 4.
	Revised bool
	// ScoreMemory is how slowly a score follows: it moves 1/ScoreMemory of the
	// way to each epoch's own figure.
	ScoreMemory uint64
	Trust       trust.Params
}

const unit = verdict.Unit

// Last is the highest version in this package.
const Last = 4

// Versions has the rules by their number.
var Versions = [Last + 1]Rules{
	1: {ScoreMemory: 4, Trust: trustParams(unit/8, true)},
	// Version 2 remembers twelve times as many epochs, so that a mesh which goes
	// from hourly to 5-minute epochs forgives no faster by the clock.
	2: {ScoreMemory: 48, Trust: trustParams(unit/96, true)},
	3: {Waits: true, ScoreMemory: 4, Trust: trustParams(unit/8, false)},
	4: {Waits: true, Revised: true, ScoreMemory: 4, Trust: trustParams(unit/8, false)},
}

func trustParams(returns uint64, countsAnyReport bool) trust.Params {
	return trust.Params{Return: returns, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3, CountsAnyReport: countsAnyReport}
}

// NewHearing returns an empty hearing that counts as r does.
func (r Rules) NewHearing(setup tally.Setup) *tally.Hearing {
	setup.ContestsInLastSlot = !r.Waits
	return tally.NewHearing(setup)
}

// Paced returns r for a mesh. From version 3 on, scores and trust forgive no
// faster by the clock when epochs are shorter than an hour. A test mesh stands
// for an hourly one, however short its epochs.
func (r Rules) Paced(g *mesh.Genesis) Rules {
	if length, hour := uint64(g.Schedule.EpochMillis), uint64(time.Hour.Milliseconds()); r.Waits && !g.Test && length < hour {
		r.ScoreMemory, r.Trust.Return = r.ScoreMemory*hour/length, r.Trust.Return*length/hour
	}
	return r
}
