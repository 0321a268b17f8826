package score

import (
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// NewestRules is the highest version of the scoring rules that this build knows.
const NewestRules = 4

// ErrUnknownRules means that the epoch's charter names a version of the rules
// that only a newer build can compute.
var ErrUnknownRules = errors.New("unknown scoring rules")

// Rules is one version of the scoring rules. A charter names the version for
// its epochs, and a published version never changes, or old verdicts could no
// longer be recomputed. Rules 1 and 2 of pass and fail are the same in all.
type Rules struct {
	// Waits is set from version 3 on. Judgement, trust and pay then wait for more
	// evidence than f liars could have made up, and no single read is excused.
	Waits bool
	// Revised is set from version 4 on, as mesh.Params.Revised is.
	Revised bool
	// ScoreMemory is how slowly a score follows: it moves 1/ScoreMemory of the
	// way to each epoch's own figure.
	ScoreMemory uint64
	// TrustReturn is the most that trust rises in an epoch, of verdict.Unit.
	TrustReturn uint64
	// PreTrust is EigenTrust's a, of verdict.Unit.
	PreTrust uint64
	// Bands splits providers for the measure of agreement. A provider moves up a
	// band for each b here such that more than 1/b of its runs ended in failure,
	// as rule 2 counts them: contests would blur the bands.
	Bands []int64
	// Squarings is how steeply agreement falls beyond the tolerance: 3 gives the
	// eighth power.
	Squarings int
}

var versions = [NewestRules + 1]Rules{
	1: {ScoreMemory: 4, TrustReturn: unit / 8, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3},
	// Version 2 remembers twelve times as many epochs, so that a mesh which goes
	// from hourly to 5-minute epochs forgives no faster by the clock.
	2: {ScoreMemory: 48, TrustReturn: unit / 96, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3},
	3: {Waits: true, ScoreMemory: 4, TrustReturn: unit / 8, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3},
	4: {Waits: true, Revised: true, ScoreMemory: 4, TrustReturn: unit / 8, PreTrust: unit / 10, Bands: []int64{8, 4, 2}, Squarings: 3},
}

// Paced returns r for a mesh. From version 3 on, scores and trust forgive no
// faster by the clock when epochs are shorter than an hour. A test mesh stands
// for an hourly one, however short its epochs.
func (r Rules) Paced(g *mesh.Genesis) Rules {
	if epoch, hour := uint64(g.Schedule.EpochMillis), uint64(time.Hour.Milliseconds()); r.Waits && !g.Test && epoch < hour {
		r.ScoreMemory, r.TrustReturn = r.ScoreMemory*hour/epoch, r.TrustReturn*epoch/hour
	}
	return r
}

// Supports reports whether this build can compute verdicts under a version.
func Supports(version uint64) bool { return version >= 1 && version <= NewestRules }

// RulesOf returns a version of the rules, or an error wrapping ErrUnknownRules.
func RulesOf(version uint64) (Rules, error) {
	if !Supports(version) {
		return Rules{}, fmt.Errorf("%w: version %d, and this build knows 1 to %d; upgrade it", ErrUnknownRules, version, NewestRules)
	}
	return versions[version], nil
}
