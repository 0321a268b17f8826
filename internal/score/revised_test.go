package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// newDaemonChain is newChain with providers that have keys.
func newDaemonChain(t *testing.T) *chain { return newDaemonChainUnder(t, NewestRules) }

// lastAdmitting is the last version of the rules that takes admissions and withdrawals.
const lastAdmitting = 6

func newDaemonChainUnder(t *testing.T, rules uint64) *chain {
	items, founders := catalogtest.Items(40, 4, 1), meshtest.New(7)
	founders.Genesis.Charter.Params.Rules = rules
	m := catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(4)), items)
	return &chain{Mesh: m, tb: t, items: items, last: verdict.Origin(m.Genesis)}
}

// admitting returns an epoch's batches, in which the last seat only carries provider 0's admission, under a version.
func (c *chain) admitting(seq uint64, items ...mesh.ItemID) []*batch.Batch {
	a := batch.Admission{Epoch: c.last.Epoch + 1, Items: items}
	a.Sign(catalogtest.ProviderKey(0), c.last.Mesh)
	h := batch.Header{Version: batch.V2, Epoch: a.Epoch, Author: 6, Catalog: seq}
	carrier := batch.Sign(c.Auditors[6], c.last.Mesh, h, batch.Body{Admissions: batch.NewAdmissionList(a)})
	return c.confirmedBy(append(c.audit(c.last.Next.Catalog.Seq, always, everyone[:6]...), carrier), 1, 2)
}

// calm closes an epoch in which all is served.
func (c *chain) calm() []verdict.ProviderRow {
	return c.finish(c.audit(c.last.Next.Catalog.Seq, always, everyone...))
}

func notFirst(target batch.Target) bool { return target.Provider != 0 }

func TestNewCopiesNeverPayForLostOnes(t *testing.T) {
	for name, released := range map[string]bool{"the losses stay listed": false, "they are released": true} {
		c := newDaemonChainUnder(t, lastAdmitting)
		lost := c.heldBy(0)[:5]
		intact := c.finish(c.admitting(1, lost...))[0]
		if intact.Lost != 5 || intact.PassingBytes == 0 {
			t.Fatalf("the provider has the row %+v", intact)
		}
		added := catalog.Item{ID: mesh.ItemID{1}, Size: 1 << 40, Holders: []catalog.Holder{{}}}
		change := catalog.Draft{Items: catalog.Sorted(added)}
		if released {
			change.Drop = lost
		}
		c.Change(t, change)
		for _, want := range []uint64{intact.PassingBytes, intact.PassingBytes, intact.PassingBytes + added.Size} {
			if got := c.calm()[0].PassingBytes; got != want {
				t.Errorf("%s: epoch %d pays for %d bytes, want %d", name, c.last.Epoch, got, want)
			}
		}
		if left := c.last.Section(verdict.ReleasedLosses).Len(); left != 0 {
			t.Errorf("%s: %d released losses outlast the plan", name, left)
		}
	}
}

func TestALossThatWasNeverAuditedCostsNoAuditedBytes(t *testing.T) {
	c := newDaemonChainUnder(t, lastAdmitting)
	want := c.calm()[0].PassingBytes
	added := catalog.Item{ID: mesh.ItemID{1}, Size: 1 << 40, Holders: []catalog.Holder{{}}}
	c.Change(t, catalog.Draft{Items: catalog.Sorted(added)})
	if row := c.finish(c.admitting(1, added.ID))[0]; row.Lost != 1 || row.PassingBytes != want {
		t.Errorf("the provider has the row %+v, want %d bytes", row, want)
	}
}

func TestPromise4EmptyingAProviderNeitherExcusesNorForgetsItsFailure(t *testing.T) {
	c := newChain(t)
	c.calm()
	c.Change(t, catalog.Draft{Drop: c.heldBy(0)})
	if row := c.finish(c.audit(1, notFirst, everyone...))[0]; !row.ProvenFailed() || !row.Verified() {
		t.Fatalf("having failed before any verdict released its copies, it has the row %+v", row)
	}
	for range 3 {
		if row := c.finish(c.audit(c.last.Next.Catalog.Seq, notFirst, everyone...))[0]; !row.ProvenFailed() || !row.Unverified || row.FailedEpochs != 1 {
			t.Fatalf("in epoch %d it has the row %+v", c.last.Epoch, row)
		}
	}
	c.Change(t, catalog.Draft{Items: catalog.Sorted(c.items[0])})
	c.calm()
	c.calm()
	if row := c.calm()[0]; !row.Standing.Passes() || !row.Verified() {
		t.Errorf("serving a copy again, it has the row %+v", row)
	}
}

func TestPromise4AReleaseHidesNoReportUntilTheCopyMayBePruned(t *testing.T) {
	c := newChain(t)
	c.Change(t, catalog.Draft{Drop: c.heldBy(0)[:1]})
	c.calm()
	c.calm()
	// It shuts out three auditors, of which two have not heard of the release.
	row := c.finish(slices.Concat(c.audit(2, always, 3, 4, 5, 6), c.audit(2, notFirst, 2), c.audit(1, notFirst, 0, 1)))[0]
	if row.Reporters != 7 || row.Accusers != 3 {
		t.Errorf("the provider has the row %+v", row)
	}
}

func TestPromise6FLiarsCannotPickThePlan(t *testing.T) {
	c := newChain(t)
	c.Change(t, catalog.Draft{Drop: c.heldBy(0)})
	for range 3 {
		c.calm()
	}
	c.Change(t, catalog.Draft{Items: catalog.Sorted(c.items[0])})
	for range 3 {
		c.calm()
	}
	row := c.finish(c.audit(2, always, 0, 1))[0]
	if c.last.Plan != 3 || !row.Standing.Passes() || row.PassingBytes == 0 || must(verdict.FindSeen(c.last)).Unseen != verdict.Whole*8/10 {
		t.Errorf("the plan is %d, and the provider that version 2 leaves out has the row %+v", c.last.Plan, row)
	}
	if c.finish(c.audit(2, always, 0, 1, 2)); c.last.Plan != 2 {
		t.Errorf("more than f name version 2, and the plan is %d", c.last.Plan)
	}
}

func TestPromise6ARetiredKeyAdmitsNothing(t *testing.T) {
	c := newDaemonChainUnder(t, lastAdmitting)
	rekeyed := c.Version.Providers()[0]
	rekeyed.Key = catalogtest.ProviderKey(99).Public().Sign
	c.Change(t, catalog.Draft{Providers: []catalog.Provider{rekeyed}})
	c.calm()
	if row := c.finish(c.admitting(1, c.heldBy(0)[0]))[0]; row.Lost != 1 {
		t.Errorf("while the old key is in force, the provider has the row %+v", row)
	}
	if row := c.finish(c.admitting(1, c.heldBy(0)...))[0]; row.Lost != 1 {
		t.Errorf("once it is retired, the provider has the row %+v", row)
	}
}

// All auditors miss slots 1 to 6, and half of the providers are not back in slot 7.
func TestPromise6ALateReturnIsDisputedForOneEpoch(t *testing.T) {
	layout := evenly(6, 5)
	returning := func(end mesh.Outcome, from int) []said {
		s := steady(layout)
		for slot := 1; slot < 7; slot++ {
			clear(s[slot])
		}
		for slot := from; slot < slots; slot++ {
			clear(s[slot][:layout[3]])
		}
		copy(s[from], slices.Repeat([]batch.Result{{End: end}}, layout[3]))
		return slices.Repeat([]said{s}, 7)
	}
	fails := func(when string, rows *Rows, all []said, disputed bool) {
		t.Helper()
		if row := grade(rows, layout, all).Providers[0]; !row.Standing.Failed() || row.Disputed != disputed {
			t.Errorf("%s: the provider has the row %+v", when, row)
		}
	}
	rows := established(7, layout)
	fails("silent on their return", rows, returning(mesh.NoAnswer, 7), true)
	rows.AfterThin = true
	fails("again, after a thin verdict", rows, returning(mesh.NoAnswer, 7), true)
	rows.AfterThin = false
	fails("again, after one that was not", rows, returning(mesh.NoAnswer, 7), false)
	fails("bad data on their return", established(7, layout), returning(mesh.BadData, 7), false)
	fails("silent only after it", established(7, layout), returning(mesh.NoAnswer, 8), false)
}
