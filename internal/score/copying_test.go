package score

import (
	"maps"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

func TestAReleaseClearsALossThoughTheCopyIsPlacedAgain(t *testing.T) {
	c := newDaemonChainUnder(t, lastAdmitting)
	lost := c.heldBy(0)[:4]
	c.finish(c.admitting(1, lost[:3]...))
	placed := func(i int) catalog.Item { return c.items[4*i] }
	released := func(i int) catalog.Item { return catalog.Item{ID: placed(i).ID, Size: placed(i).Size} }
	for _, items := range [][]catalog.Item{
		{released(0)}, {placed(0)}, {released(1), released(3)}, {{ID: mesh.ItemID{1}, Size: 1}}, {released(5)}, {placed(1), placed(3)},
	} {
		c.Change(t, catalog.Draft{Items: catalog.Sorted(items...)})
	}
	// The last is admitted only in the epoch in which it is replaced.
	row := c.finish(c.admitting(1, lost[3]))[0]
	if left := must(c.last.Find(verdict.Prefix(verdict.Placements, lost[2][:]))); row.Lost != 1 || len(left) != 1 {
		t.Errorf("%d copies are lost, want only the one that was not replaced", row.Lost)
	}
	if row := c.finish(c.admitting(1, lost[0]))[0]; row.Lost != 2 {
		t.Errorf("%d copies are lost after a new one was admitted, want 2", row.Lost)
	}
}

func TestPromise6TheTimeForCopyingCountsFromWhenAChangeTakesForce(t *testing.T) {
	countsFromWhenItTakesForce(t, lastAdmitting, func(c *chain, seq uint64, item mesh.ItemID) verdict.ProviderRow {
		batches := c.admitting(1, item)
		return c.finish(c.confirmedBy(append(c.audit(seq, always, everyone[:6]...), batches[len(batches)-1]), 1, 2))[0]
	})
	countsFromWhenItTakesForce(t, rules.Newest, func(c *chain, seq uint64, item mesh.ItemID) verdict.ProviderRow {
		row := c.statingUnder(seq, len(everyone), c.statementOf(2, item))
		row.Lost = row.Suspect // which counts the unavailable copies
		return row
	})
}

// Disown closes an epoch in which auditors plan under a version, and provider 0 says that it lacks an item.
func countsFromWhenItTakesForce(t *testing.T, under uint64, disown func(c *chain, seq uint64, item mesh.ItemID) verdict.ProviderRow) {
	const copyEpochs, notBefore = 3, 3
	for name, tc := range map[string]struct {
		adopted  mesh.Epoch // by the verdict of that epoch
		followed mesh.Epoch // by auditors, from that epoch on
	}{"on time": {1, 3}, "adopted late": {8, 10}, "verdicts are late": {1, 9}} {
		c := newDaemonChainUnder(t, under)
		charter := *c.Genesis.Charter
		charter.Params.CopyEpochs = copyEpochs
		for c.last.Epoch+1 < tc.adopted {
			c.calm()
		}
		assigned := catalog.Item{ID: mesh.ItemID{1}, Size: 1 << 40, Holders: []catalog.Holder{{Due: notBefore + copyEpochs}}}
		c.Change(t, catalog.Draft{NotBefore: notBefore, Charter: &charter, Items: catalog.Sorted(assigned)})
		for epoch, due := tc.adopted, tc.followed+copyEpochs; epoch <= due; epoch++ {
			seq := uint64(1)
			if epoch >= tc.followed {
				seq = 2
			}
			row := disown(c, seq, assigned.ID)
			if (row.Lost == 1) != (epoch == due) || row.PassingBytes == 0 || row.PassingBytes >= assigned.Size {
				t.Fatalf("rules %d, %s: in epoch %d, with the copy due in %d, the row is %+v", under, name, epoch, due, row)
			}
		}
		if left := c.last.Section(verdict.PostponedSection).Len(); left != 0 {
			t.Errorf("%s: %d postponements outlast their time", name, left)
		}
	}
}

func TestALateChangePostponesOnlyWhatItAssigns(t *testing.T) {
	c := newChain(t)
	due := 3 + mesh.Epoch(c.Genesis.Charter.Params.CopyEpochs)
	assign := func(notBefore mesh.Epoch, id byte, due mesh.Epoch) {
		c.Change(t, catalog.Draft{NotBefore: notBefore, Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{id}, Size: 1, Holders: []catalog.Holder{{Due: due}}})})
	}
	assign(3, 1, due)
	c.calm()
	c.calm()
	assign(3, 2, 0)
	assign(4, 3, due+1)
	c.calm()
	if got := must(verdict.FindPostponed(c.last, verdict.AllPostponed)); !maps.Equal(got, verdict.Postponed{due + 1: due + 2}) {
		t.Errorf("the verdict postpones %v", got)
	}
}

func TestAnOutageOfTheAuditorsTakesNoTimeFromCopying(t *testing.T) {
	const copyEpochs, notBefore, back = 3, 3, 10
	c := newDaemonChain(t)
	charter := *c.Genesis.Charter
	charter.Params.CopyEpochs = copyEpochs
	assigned := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Due: notBefore + copyEpochs}}}
	c.Change(t, catalog.Draft{NotBefore: notBefore, Charter: &charter, Items: catalog.Sorted(assigned)})
	for c.calm(); c.last.Epoch+1 < back; {
		c.finish(nil)
	}
	if due := must(verdict.FindPostponed(c.last, verdict.AllPostponed)).Due(notBefore + copyEpochs); due != back+copyEpochs {
		t.Errorf("with the auditors back in epoch %d, the copy is due in %d", back, due)
	}
}
