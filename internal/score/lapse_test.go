package score

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// without closes an epoch in which the given seats pass every provider but the first, which they cannot ask.
func (c *chain) without(seats ...int) verdict.ProviderRow { return c.askingFrom(1, seats...)[0] }

// askingFrom closes an epoch in which the given seats pass the providers from one on, and ask no others.
func (c *chain) askingFrom(first mesh.ProviderID, seats ...int) []verdict.ProviderRow {
	seq := c.last.Next.Catalog.Seq
	plan := c.plan(seq)
	var batches []*batch.Batch
	for _, seat := range seats {
		series := new(batch.Series)
		for slot := range slots {
			results := make([]batch.Result, plan.Runs())
			for run := range results {
				if plan.Provider(run) >= first {
					results[run] = batch.Passed
				}
			}
			batches = append(batches, c.sign(seat, slot, seq, shorten(series, seq, results)))
		}
	}
	return c.finish(batches)
}

func TestPromise4APassLapsesIfAuditorsAtWorkCannotAskTheProvider(t *testing.T) {
	c := newDaemonChain(t)
	before := c.calm()[0]
	for _, want := range []verdict.Standing{verdict.Passing, verdict.Unproven, verdict.Unproven} {
		row := c.without(everyone...)
		if row.Standing != want || !row.Unverified || (row.PassingBytes > 0) != want.Passes() || row.Score != before.Score || row.FailedEpochs != 0 {
			t.Errorf("epoch %d has the row %+v, want it %v", c.last.Epoch, row, want)
		}
	}
	if row := c.calm()[0]; row.Standing != verdict.Passing || row.Share != before.Share {
		t.Errorf("once it is asked again it has the row %+v", row)
	}
}

func TestPromise6NoPassLapsesWhileAuditorsAreMissing(t *testing.T) {
	for _, seats := range [][]int{nil, everyone[:2], everyone[:4]} {
		c := newDaemonChain(t)
		c.calm()
		for range 3 {
			if row := c.without(seats...); row.Standing != verdict.Passing {
				t.Errorf("with %d auditors, epoch %d has the row %+v", len(seats), c.last.Epoch, row)
			}
		}
	}
}
