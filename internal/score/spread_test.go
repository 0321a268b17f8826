package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// A period is the epochs that a paidMesh has closed.
type period struct {
	*paidMesh
	epochs []*reward.Epoch
}

func (p *period) calm(epochs int) { p.add(epochs, func() { p.pass(1) }) }

func (p *period) unseen(epochs int) {
	p.add(epochs, func() { p.Close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}) })
}

func (p *period) add(epochs int, closeOne func()) {
	for range epochs {
		closeOne()
		p.epochs = append(p.epochs, p.lastEpoch())
	}
}

// earnings returns what the period pays a provider, by its own entries.
func (p *period) earnings(id mesh.ProviderID) *reward.Earnings {
	book := reward.NewBook(id, 1, p.Last.Epoch)
	book.SetConvictions(reward.ConvictionsIn(p.lastEpoch().Rows[id]))
	for _, e := range p.epochs {
		entry := &proof.Entry{Header: verdict.Header{Epoch: e.Number}, Seen: e.Seen, Earned: e.Earned[id]}
		if int(id) < len(e.Rows) {
			entry.Provider = &e.Rows[id]
		}
		must(0, book.Enter(entry, e.Charter, nil))
	}
	return book.Earnings()
}

func TestPromise6ASplitChangesNoPayOfProvidersThatLeaveOrJoin(t *testing.T) {
	leave := func(p *period) { p.setRetired(true) }
	join := func(p *period) {
		item := p.items[0]
		item.Holders = append(item.Holders, catalog.Holder{Provider: 2, Due: p.Last.Epoch + 3})
		p.Change(t, catalog.Draft{Providers: catalogtest.Providers(3)[2:], Items: catalog.Sorted(item)})
	}
	for name, change := range map[string]func(*period){"leave": leave, "join": join} {
		for _, splitFirst := range []bool{true, false} {
			whole, broken := &period{paidMesh: newPaidMesh(t)}, &period{paidMesh: newPaidMesh(t)}
			for p, during := range map[*period]func(int){whole: whole.calm, broken: broken.unseen} {
				if p.calm(1); splitFirst {
					during(4)
				}
				change(p)
				if p.calm(6); !splitFirst {
					during(4)
				}
			}
			want, got := split(t, whole.epochs...), split(t, broken.epochs...)
			for id, row := range broken.lastEpoch().Rows {
				if want[row.Name] == 0 || arith.Distance(uint64(got[row.Name]), uint64(want[row.Name])) > 1 {
					t.Errorf("%s, split first %v: %s gets %d, and %d with no split", name, splitFirst, row.Name, got[row.Name], want[row.Name])
				}
				if own := broken.earnings(mesh.ProviderID(id)).Paid[row.Name] / (verdict.Whole / 1000); arith.Distance(own, uint64(got[row.Name])) > 1 {
					t.Errorf("%s: the proofs of %s show %d, and it gets %d", name, row.Name, own, got[row.Name])
				}
			}
		}
	}
}

func TestAFailedEpochLowersThePayForUnseenOnes(t *testing.T) {
	p := &period{paidMesh: newPaidMesh(t)}
	p.calm(1)
	p.unseen(2)
	p.add(1, func() { p.off(1) })
	if paid := split(t, p.epochs...); paid["provider-0"] != 800 || paid["provider-1"] != 1600 {
		t.Errorf("the period pays %v", paid)
	}
}

func TestAPenaltyTakesOnlyTheUnseenEpochsThatItCovers(t *testing.T) {
	const epoch = verdict.Whole * 4 / 10
	p := &period{paidMesh: newPaidMesh(t)}
	expect := func(paid, withheld uint64) {
		t.Helper()
		if e := p.earnings(0); e.Paid["provider-0"] != paid || e.Withheld != withheld || e.Basis.Spread() != e.Spread {
			t.Errorf("got %+v, want %d paid and %d withheld", e, paid, withheld)
		}
	}
	p.calm(1)
	p.unseen(3)
	p.edit(func(p *catalog.Provider) { p.SetConviction(catalog.Conviction{Failed: mesh.Keeping, LastPassed: 2}) })
	p.calm(1)
	p.unseen(1)
	expect(2*epoch, 4*epoch)
	if got := p.earnings(0).Basis.WithheldSpread(); got != 3*epoch {
		t.Errorf("three unseen epochs withhold %d", got)
	}

	p.edit(func(p *catalog.Provider) {
		p.SetConviction(catalog.Conviction{})
		p.SetDownloadLimit(catalog.DownloadLimit{MonthlyBytes: 1, PayPercent: 50, Since: 7})
	})
	p.calm(1)
	p.unseen(1)
	expect(7*epoch, 0)
}
