// Package rule decides when a provider is inspected, and what the outcomes lead to. It has no sockets,
// disks or clocks, so a simulation can run it for a year. docs/concepts/inspections.md describes it for users.
//
// Each provider is screened at secret moments. Its failures add to a score and its passes take from it, as in
// Page's CUSUM test. While a score is above 0 the provider is on trial, and is tested often. Three things keep an
// honest provider safe, although its failures come in spells:
//
//   - Most failures count only once the verdict of their epoch has paid the provider. It was then
//     up for nine-tenths of that epoch, so sleep, an outage or a stalled disk cannot have failed many tests.
//   - A failure that a full line, a flood or a broken route could cause leads only to a stop, which ends
//     when the provider passes again. It convicts only if it lasts for days.
//   - A witness's word counts only beside that of others.
package rule

import (
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// DefaultGap is the mean time between two screenings of a provider, with hourly epochs.
const DefaultGap = 8 * time.Minute

// Rule has the one setting. All other times are multiples of it, and the comments give them for DefaultGap.
type Rule struct {
	Gap time.Duration
}

// A Test is one way to inspect a provider.
type Test uint8

// The tests.
const (
	Pause    Test   = iota // random chunks, while the other holders pause
	Witness                // a download by another volunteer
	Download               // a download by the archive
	Hash                   // a keyed hash of a large copy
	Tests    = iota        // how many there are
)

var testNames = [Tests]string{"pause", "witness", "download", "hash"}

func (t Test) String() string { return testNames[t] }

// MarshalText returns String.
func (t Test) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// Chunks is how many a pause asks for. They meet a hole of 1% in 47% of tests.
const Chunks = 64

// An Observation is the result of one test.
type Observation struct {
	Test    Test
	Outcome inspection.Outcome
	// Awake says that the provider served something, in the test or right beside it.
	Awake bool
	// Asked and Served are chunks or bytes, as the test counts.
	Asked, Served uint64
	Took          time.Duration
	// Skipped says that a slow subject of a pause served chunks only after others that it kept failing.
	// Stalled says that it served none for longer than a challenge may take, up to the pause's end.
	Skipped, Stalled bool
	// Foreseen says that the provider could expect the test, so a pass proves nothing: a pause
	// tested a copy again that had failed, or a reader's report asked for a download.
	Foreseen bool
	// NoWitnesses is as in Conditions.
	NoWitnesses bool
	// Epoch is that in which the test ran.
	Epoch mesh.Epoch
	Item  mesh.ItemID
	// Witness is the provider that downloaded, in a test of that name.
	Witness mesh.ProviderID
}

// screenings has the mean time between two tests of a provider that is not on trial, in gaps.
var screenings = [Tests]float64{Pause: 1, Witness: 1, Download: 8, Hash: 30}

// trialsInAGap is how much more often a provider on trial is tested.
const trialsInAGap = 16

// An Urgency says how many turns a provider gets for one of a screening, when there are not enough pauses for all.
type Urgency int

// The urgencies.
const (
	Routine Urgency = 1 // it is not on trial, or further failures would change nothing
	Review  Urgency = 4 // it is stopped, and may be freed or convicted
	Trial   Urgency = trialsInAGap
)

// Conditions are what the time of the next test depends on, besides the provider's record.
type Conditions struct {
	// Down says that the latest verdict or bulletin has the provider as failed or suspended by the auditors.
	Down bool
	// NoWitnesses says that the mesh has too few witnesses, so that the archive's own downloads take their place.
	NoWitnesses bool
}

// Wait returns the time from the start of a test to the next of its kind. The random numbers must be secret.
//
// The wait is uniform and not exponential, which would leave too many long ones. It can be near 0, so no moment is safe.
func (r Rule) Wait(rec *Record, test Test, now Conditions, random *rand.Rand) time.Duration {
	mean := screenings[test]
	// A stopped provider must not wait hours for the test that shows it has mended.
	if test == Download && (now.NoWitnesses || rec.Stop != nil) {
		mean = screenings[Witness]
	}
	if rec.hurries(test, now.Down) {
		// Two tests on trial must not fall into one stall.
		return time.Duration((0.5 + random.Float64()) * float64(r.Gap) / trialsInAGap)
	}
	if rec.isWatched(test) && !now.Down {
		// A provider that serves all that long after each download has little left to refuse.
		return time.Duration((1 + random.Float64()) * float64(r.Gap) / 4)
	}
	// The mean of two numbers makes the longest waits rare.
	return time.Duration((random.Float64() + random.Float64()) * mean * float64(r.Gap))
}
