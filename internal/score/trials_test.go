package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// withdrawing returns a batch in which a seat only carries provider 0's withdrawal.
func (c *chain) withdrawing(seat int, items ...mesh.ItemID) *batch.Batch {
	a := batch.Admission{Epoch: c.last.Epoch + 1, Catalog: batch.Withdrawal, Items: slices.Clone(items)}
	a.Sign(catalogtest.ProviderKey(0), c.last.Mesh)
	h := batch.Header{Version: batch.V2, Epoch: a.Epoch, Author: mesh.AuditorID(seat), Catalog: 1}
	return batch.Sign(c.Auditors[seat], c.last.Mesh, h, batch.Body{Admissions: batch.NewAdmissionList(a)})
}

func TestUnderRules4AWithdrawnLossIsClearedAtOnceAndPaidOnlyAfterItsTrial(t *testing.T) {
	for name, tc := range map[string]struct {
		meanwhile func(c *chain) []*batch.Batch // the first epoch of the trial
		unpaid    int                           // verdicts after that one
		whole     bool                          // all is paid in the end
	}{
		"all is well":       {func(c *chain) []*batch.Batch { return c.audit(1, always, everyone...) }, 1, true},
		"it fails":          {func(c *chain) []*batch.Batch { return c.audit(1, notFirst, everyone...) }, 2, true},
		"nobody asks it":    {func(c *chain) []*batch.Batch { return c.audit(1, always, 0, 1) }, 2, true},
		"one is lost again": {func(c *chain) []*batch.Batch { return c.admitting(1, c.heldBy(0)[0]) }, 2, false},
		"one is released": {func(c *chain) []*batch.Batch {
			c.Change(c.tb, catalog.Draft{Drop: c.heldBy(0)[:1]})
			return c.audit(1, always, everyone...)
		}, 1, false},
	} {
		c := newDaemonChainUnder(t, 4)
		all, lost := c.calm()[0].PassingBytes, c.heldBy(0)[:5]
		rest := c.finish(c.admitting(1, lost...))[0].PassingBytes
		if row := c.finish(append(c.audit(1, always, everyone[:6]...), c.withdrawing(6, lost...)))[0]; row.Lost != 0 || row.PassingBytes != rest {
			t.Fatalf("%s: on the withdrawal the row is %+v", name, row)
		}
		c.finish(tc.meanwhile(c))
		for range tc.unpaid {
			if got := c.calm()[0].PassingBytes; got != rest {
				t.Errorf("%s: epoch %d pays for %d bytes, want %d", name, c.last.Epoch, got, rest)
			}
		}
		if got := c.calm()[0].PassingBytes; got <= rest || (got == all) != tc.whole || c.last.Section(verdict.TrialsSection).Len() > 0 {
			t.Errorf("%s: after the trial %d of %d bytes are paid", name, got, all)
		}
	}
}

func TestUnderRules4AWithdrawalClearsOnlyWhatRestsOnTheProvidersOwnWord(t *testing.T) {
	c := newDaemonChainUnder(t, 4)
	confirmed, again, admitted, intact := c.heldBy(0)[0], c.heldBy(0)[1], c.heldBy(0)[2], c.heldBy(0)[3]
	c.finish(c.admitting(1, confirmed, again, admitted))
	state := must(docket.Load(c.last))
	state.Loss(0, confirmed).Confirmers = 5
	sections := state.Sections()
	sections[verdict.Providers], sections[verdict.Names] = c.last.Section(verdict.Providers), c.last.Section(verdict.Names)
	c.last = verdict.NewTable(c.last.Header, sections)

	carried := c.admitting(1, again)
	c.finish(append(c.audit(1, always, everyone[:5]...), c.withdrawing(5, confirmed, again, admitted, intact), carried[len(carried)-1]))
	state = must(docket.Load(c.last))
	if len(state.Placements) != 2 || state.Loss(0, admitted) != nil || len(state.Trials) != 1 || state.Trials[0].Item != admitted {
		t.Errorf("lost are %+v, and on trial %+v", state.Placements, state.Trials)
	}
}
