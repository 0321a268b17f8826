package score

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (c *chain) state() *docket.State { return must(docket.Load(c.last)) }

// lateBy closes an epoch in which all is served, and so many seats say that they go by an old verdict.
func (c *chain) lateBy(seats int, verdict mesh.Epoch) {
	batches := c.audit(c.last.Next.Catalog.Seq, always, everyone...)
	for i, b := range batches {
		if h, body := b.Header, b.Body; int(b.Author) < seats {
			h.Version = batch.V5
			body.SetLateVerdict(verdict)
			batches[i] = batch.Sign(c.Auditors[b.Author], c.last.Mesh, h, body)
		}
	}
	c.finish(batches)
}

func TestAnOutageOfTheAuditorsEndsNoSkip(t *testing.T) {
	c := newDaemonChain(t)
	paid := c.skipping(c.heldBy(0)[:9]...).PassingBytes
	for range 10 {
		if row := c.finish(nil)[0]; len(c.state().Skipped) != 9 || row.PassingBytes != paid {
			t.Fatalf("verdict %d skips %d copies, and pays for %d bytes where %d are served", c.last.Epoch, len(c.state().Skipped), row.PassingBytes, paid)
		}
	}
	for _, want := range []int{9, 9, 0} {
		if c.calm(); len(c.state().Skipped) != want {
			t.Errorf("with no statement since the outage, verdict %d skips %d copies", c.last.Epoch, len(c.state().Skipped))
		}
	}
}

func TestAVerdictKeepsTheSkipsThatMoreThanFLateAuditorsWentBy(t *testing.T) {
	for seats, want := range []int{0, 0, 0, 1} {
		c := newDaemonChain(t)
		c.skipping(c.heldBy(0)[1]) // which is back before the verdict that they go by
		c.calm()
		c.calm()
		c.skipping(c.heldBy(0)[0])
		by := c.last.Epoch
		c.calm()
		c.calm()
		if c.lateBy(seats, by); len(c.state().Skipped) != want {
			t.Errorf("with %d late auditors the verdict skips %+v", seats, c.state().Skipped)
		}
	}
}

// crowdedChain gives provider 0 more copies than a verdict has room to list, and provider 1 two thirds as many.
func crowdedChain(t *testing.T) *chain {
	c, items := newDaemonChain(t), make([]catalog.Item, verdict.MaxAbsences+1000)
	for i := range items {
		items[i] = catalog.Item{Size: 1000, Holders: []catalog.Holder{{Provider: 0}}}
		if binary.BigEndian.PutUint32(items[i].ID[:], uint32(i+1)); i%3 > 0 {
			items[i].Holders = append(items[i].Holders, catalog.Holder{Provider: 1})
		}
	}
	c.Change(t, catalog.Draft{Items: catalog.Sorted(items...)})
	for range 3 {
		c.calm()
	}
	return c
}

// naming returns a provider's statement of the copies in a range of places.
func (c *chain) naming(p mesh.ProviderID, from, to uint64) []batch.StatementPart {
	var places []uint64
	for ; from < to; from++ {
		places = append(places, from)
	}
	return batch.NewStatementParts(p, c.last.After.Catalog.Seq, places)
}

// wantUnlisted checks that the last verdict has one row for provider 0, which is neither paid nor relied on, and lists so many other copies.
func (c *chain) wantUnlisted(t *testing.T, listed int) {
	t.Helper()
	state, rows := c.state(), must(c.last.ProviderRows())
	if len(state.Unlisted) != 1 || state.Unlisted[0] == 0 || len(state.Skipped) != listed || len(state.Absences) != listed {
		t.Fatalf("verdict %d skips %d copies, has %d absences, and leaves out %v", c.last.Epoch, len(state.Skipped), len(state.Absences), state.Unlisted)
	}
	large, passed := must(verdict.FindLargeLosses(c.last, verdict.AllLargeLosses)), must(c.last.PassedEpochs())
	if rows[0].Share != 0 || large[0] == 0 || passed[0] != 0 || rows[1].Share == 0 || large[1] != 0 {
		t.Errorf("verdict %d has the shares %d and %d, the large losses %v and the passes %v", c.last.Epoch, rows[0].Share, rows[1].Share, large, passed)
	}
}

func TestAProviderWhoseStatementDoesNotFitGetsOneRowAndNoPay(t *testing.T) {
	t.Parallel()
	c := crowdedChain(t)
	c.stating(len(everyone), slices.Concat(c.naming(0, 0, verdict.MaxAbsences), c.naming(1, 0, 5)))
	for range 3 {
		c.wantUnlisted(t, 5)
		c.calm()
	}
	if row := must(c.last.ProviderRows())[0]; len(c.state().Unlisted) > 0 || row.Share == 0 || row.Suspect > 0 {
		t.Errorf("three epochs after its statement it has the row %+v", row)
	}
}

func TestStatementsOfOtherCopiesInEachEpochDoNotAddUpBeyondTheBound(t *testing.T) {
	t.Parallel()
	const half = verdict.MaxAbsences / 2
	c := crowdedChain(t)
	c.stating(len(everyone), c.naming(0, 0, half))
	c.stating(len(everyone), c.naming(0, half, 2*half))
	if state := c.state(); len(state.Skipped) != 2*half || len(state.Unlisted) > 0 {
		t.Fatalf("the verdict skips %d copies, and leaves out %v", len(state.Skipped), state.Unlisted)
	}
	c.stating(len(everyone), c.naming(1, 0, 5))
	c.wantUnlisted(t, 5)
}
