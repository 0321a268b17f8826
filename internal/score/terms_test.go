package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// Auditors that ran ahead of late verdicts laid their runs out by the old charter.
func TestABatchIsReadUnderTheCharterThatItWasDrawnBy(t *testing.T) {
	c := newChain(t)
	lighter := *c.Genesis.Charter
	lighter.Params.MinRuns /= 4
	c.Change(t, catalog.Draft{Charter: &lighter})
	notFirst := func(target batch.Target) bool { return target.Provider != 0 }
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

// amend signs each of batches again, with more evidence.
func (c *chain) amend(batches []*batch.Batch, edit func(*batch.Header, *batch.Evidence)) []*batch.Batch {
	for i, b := range batches {
		body := b.Body
		edit(&b.Header, &body.Evidence)
		batches[i] = batch.Sign(c.Auditors[b.Author], c.last.Mesh, b.Header, body)
	}
	return batches
}

func TestAnIdleSeatIsReadUnderTheRosterThatItsBatchKnew(t *testing.T) {
	c := newChain(t)
	smaller := *c.Genesis.Charter
	smaller.Roster = smaller.Roster[1:]
	c.Change(t, catalog.Draft{Charter: &smaller})
	c.finish(nil)
	c.finish(nil)
	c.finish(c.amend(c.audit(1, always, everyone[1:]...), func(_ *batch.Header, e *batch.Evidence) { e.Idle = batch.NewSet([]int{0, 3, 7}) }))
	for _, a := range must(c.last.AuditorRows()) {
		if (a.Doubt == verdict.Idle) != (a.ID == 3) {
			t.Errorf("auditors 0 and 3 were named, and auditor %d has the doubt %v", a.ID, a.Doubt)
		}
	}
}

func TestAChangeThatIsNotInForceCutsNoAllowanceOfClaims(t *testing.T) {
	c := newChain(t)
	lighter := *c.Genesis.Charter
	lighter.Params.MinRuns = 1
	c.Change(t, catalog.Draft{Charter: &lighter})
	rows := c.finish(c.amend(c.audit(1, always, 0), func(h *batch.Header, e *batch.Evidence) {
		e.Claims = []batch.Claim{{Kind: batch.Lost, Provider: 2, Item: c.heldBy(2)[h.Slot], Chunks: 1}}
	}))
	if rows[2].Suspect != slots {
		t.Errorf("%d of %d claims were opened", rows[2].Suspect, slots)
	}
}
