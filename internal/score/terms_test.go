package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/catalog"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/publish/verdict"
)

// Auditors that ran ahead of late verdicts laid their runs out by the old charter.
func TestABatchIsReadUnderTheCharterThatItWasDrawnBy(t *testing.T) {
	c := newChain(t)
	lighter := *c.Genesis.Charter
	lighter.Params.MinRuns /= 4
	c.Change(t, catalog.Draft{Charter: &lighter})
	notFirst := func(target challenge.Target) bool { return target.Provider != 0 }
	want := []verdict.Standing{verdict.FailedRate, verdict.Passing, verdict.Passing, verdict.Passing}
	for range 3 {
		if got := standings(c.finish(c.audit(1, notFirst, everyone...))); !slices.Equal(got, want) {
			t.Fatalf("the standings of epoch %d are %v", c.last.Epoch, got)
		}
	}
	if c.last.Terms.Charter != lighter.Hash() {
		t.Fatal("the new charter is not in force")
	}
}
