package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// statementOf returns provider 0's statement of some copies, by their places in a version of the catalog.
func (c *chain) statementOf(seq uint64, items ...mesh.ItemID) []batch.StatementPart {
	version := must(c.Store.At(seq))
	var places []uint64
	for place := range must(version.Holdings(0, catalog.Eventually)).Placements {
		if slices.Contains(items, must(version.Nth(0, catalog.Eventually, place)).Item) {
			places = append(places, place)
		}
	}
	return batch.NewStatementParts(0, seq, places)
}

// stating closes an epoch in which all is served, and so many seats carry some parts in every slot.
func (c *chain) stating(carriers int, parts []batch.StatementPart) verdict.ProviderRow {
	return c.statingUnder(c.last.Next.Catalog.Seq, carriers, parts)
}

func (c *chain) statingUnder(seq uint64, carriers int, parts []batch.StatementPart) verdict.ProviderRow {
	batches := c.audit(seq, always, everyone...)
	for i, b := range batches {
		if h, body := b.Header, b.Body; int(b.Author) < carriers {
			h.Version = batch.V5
			body.SetStatements(parts)
			batches[i] = batch.Sign(c.Auditors[b.Author], c.last.Mesh, h, body)
		}
	}
	return c.finish(batches)[0]
}

// skipping is stating with every seat, under the newest version that the last verdict adopted.
func (c *chain) skipping(items ...mesh.ItemID) verdict.ProviderRow {
	return c.stating(len(everyone), c.statementOf(c.last.After.Catalog.Seq, items...))
}

func TestAStatementCountsOnlyIfMoreThanFAuditorsCarryIt(t *testing.T) {
	for carriers, want := range []uint32{0, 0, 0, 1, 1} {
		c := newDaemonChain(t)
		if row := c.stating(carriers, c.statementOf(1, c.heldBy(0)[0])); row.Suspect != want || row.Lost != 0 {
			t.Errorf("with %d carriers the row is %+v", carriers, row)
		}
	}
}

func TestAStatementOfWhatDoesNotExistCountsForNothing(t *testing.T) {
	c := newDaemonChain(t)
	want := c.calm()[0].PassingBytes
	parts := slices.Concat(batch.NewStatementParts(0, 1, []uint64{10, 1 << 40}), batch.NewStatementParts(0, 7, []uint64{0}), batch.NewStatementParts(1<<31, 1, []uint64{0}))
	if row := c.stating(len(everyone), parts); row.PassingBytes != want || c.last.Section(verdict.Placements).Len() > 0 {
		t.Errorf("the row is %+v", row)
	}
}

func TestNewCopiesNeverPayForSkippedOnes(t *testing.T) {
	for name, releasedAfter := range map[string]int{"they stay listed": -1, "they are released at once": 0, "they are released an epoch later": 1} {
		c, alone := newDaemonChain(t), newDaemonChain(t)
		skipped := c.heldBy(0)[:5]
		rest := alone.skipping(skipped...).PassingBytes
		if releasedAfter != 0 {
			c.skipping(skipped...)
		}
		added := catalog.Item{ID: mesh.ItemID{1}, Size: 1 << 40, Holders: []catalog.Holder{{}}}
		change := catalog.Draft{Items: catalog.Sorted(added)}
		if releasedAfter >= 0 {
			change.Drop = skipped
		}
		c.Change(t, change)
		for _, want := range []uint64{rest, rest, rest + added.Size} {
			if got := c.skipping(skipped...).PassingBytes; got != want {
				t.Errorf("%s: epoch %d pays for %d bytes, want %d", name, c.last.Epoch, got, want)
			}
		}
		if left := must(docket.Load(c.last)).Absences; (len(left) == 0) != (releasedAfter >= 0) {
			t.Errorf("%s: the record has %d absences", name, len(left))
		}
	}
}

func TestASkippedCopyThatIsNotYetDueOrAuditedCostsNothing(t *testing.T) {
	for due, listed := range map[mesh.Epoch]uint32{0: 1, 20: 0} {
		c := newDaemonChain(t)
		want := c.calm()[0].PassingBytes
		added := catalog.Item{ID: mesh.ItemID{1}, Size: 1 << 40, Holders: []catalog.Holder{{Due: due}}}
		c.Change(t, catalog.Draft{Items: catalog.Sorted(added)})
		c.calm()
		if row := c.skipping(added.ID); row.Suspect != listed || row.PassingBytes != want {
			t.Errorf("with the copy due in epoch %d, the row is %+v", due, row)
		}
	}
}

func TestANewUploadEndsACopysAbsence(t *testing.T) {
	c := newDaemonChain(t)
	skipped := c.heldBy(0)[:2]
	c.skipping(skipped...)
	c.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: c.items[0].ID, Size: c.items[0].Size})})
	c.Change(t, catalog.Draft{Items: catalog.Sorted(c.items[0])})
	c.skipping(skipped...)
	if state := must(docket.Load(c.last)); len(state.Absences) != 1 || len(state.Skipped) != 1 || state.Skipped[0].Item != skipped[1] {
		t.Errorf("the verdict has %+v and %+v", state.Skipped, state.Absences)
	}
}

func TestProvidersWhoseCopiesAreAllSkippedMakeNoVerdictThin(t *testing.T) {
	c := newDaemonChain(t)
	var parts []batch.StatementPart
	for p := range mesh.ProviderID(3) {
		parts = append(parts, batch.NewStatementParts(p, 1, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})...)
	}
	c.stating(len(everyone), parts)
	c.askingFrom(3, everyone...)
	if got := must(verdict.FindCoverage(c.last)); got.Providers != 1 || c.last.Thin() {
		t.Errorf("the coverage is %+v", got)
	}
}

func TestADaemonMayDeleteItsReleasedCopiesThoughItThenGivesNoAnswer(t *testing.T) {
	c := newChain(t)
	c.calm()
	c.Change(t, catalog.Draft{Drop: c.heldBy(0)})
	c.finish(c.audit(1, always, everyone...))
	if row := c.finish(c.auditEnding(mesh.NoAnswer, 1, notFirst, everyone...))[0]; row.Standing != verdict.Unproven || row.Silences != 0 {
		t.Errorf("it has the row %+v", row)
	}
}
