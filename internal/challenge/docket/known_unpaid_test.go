package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bug-records-accepted-ahead.md.
//
// Known issue (harm): An accepted job record is never paid if it misses its due epoch, and its client is removed
// before it is carried again.
// To avoid it: Remove a client only once verdicts have counted its jobs.
func TestKnownBugALateRecordIsUnpaidOnceItsClientIsRemoved(t *testing.T) {
	counts := func(removed bool) bool {
		c := newCourt(t)
		c.Genesis.Charter.Params.Rules = mesh.DefaultParams().Rules
		c.settle()
		rec := c.record(1, "a")
		if c.settle(); removed {
			c.Genesis.Charter.Archive[0]++
		}
		c.carryJobs(0, rec)
		return c.settle().Providers[1].Jobs > 0
	}
	if !counts(false) {
		t.Fatal("it does not count while its client stays either")
	}
	knownbug.Expect(t, !counts(true), "the job ran while its client was authorized, and does not count")
}
