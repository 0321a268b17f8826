package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// edit signs a change of provider 0's record.
func (m *paidMesh) edit(change func(*catalog.Provider)) {
	p := m.Version.Providers()[0]
	change(&p)
	m.Change(m.t, catalog.Draft{Providers: []catalog.Provider{p}})
}

// payments returns what a range pays each of the two providers, in thousandths of its budget, by the last verdict's convictions.
func (m *paidMesh) payments(epochs []*reward.Epoch) (paid map[string]string) {
	ledger := reward.Ledger{Convictions: reward.ConvictionsIn(m.lastEpoch().Rows...)}
	for _, e := range epochs {
		must(0, ledger.Add(e))
	}
	paid = map[string]string{}
	for _, p := range must(ledger.Split(must(reward.ParseAmount("1000")))).Payments {
		paid[p.Payee] = p.Amount.String()
	}
	return paid
}

func TestTheVerdictThatAdoptsAConvictionFailsTheProviderAndAPardonRepaysIt(t *testing.T) {
	m := newPaidMesh(t)
	var epochs []*reward.Epoch
	pass := func(n int) {
		for range n {
			m.pass(1)
			epochs = append(epochs, m.lastEpoch())
		}
	}
	pass(3)
	m.edit(func(p *catalog.Provider) { p.SetConviction(catalog.Conviction{Failed: mesh.Keeping, LastPassed: 1}) })
	pass(1)
	row, other := epochs[3].Rows[0], epochs[3].Rows[1]
	if row.Standing != verdict.FailedInspection || !row.ProvenFailed() || row.TakesJobs() || row.Share+row.PassingBytes != 0 || row.Inspection.Failed != mesh.Keeping {
		t.Fatalf("the convict's row is %+v", row)
	}
	if other.Share != epochs[2].Rows[1].Share || must(verdict.FindTotals(m.Last)).FailedInspection != 1 {
		t.Errorf("the other's share went from %d to %d, or the totals lack the convict", epochs[2].Rows[1].Share, other.Share)
	}
	if paid := m.payments(epochs); paid[row.Name] != "100" || paid[other.Name] != "400" {
		t.Errorf("for one epoch of four the payments are %v", paid)
	}

	m.edit(func(p *catalog.Provider) { p.SetConviction(catalog.Conviction{}) })
	pass(1)
	if row := epochs[4].Rows[0]; !row.Standing.Passes() || row.Share != other.Share || row.Score != other.Score {
		t.Errorf("after the pardon its row is %+v", row)
	}
	if paid := m.payments(epochs); paid[row.Name] != "400" || paid[other.Name] != "400" {
		t.Errorf("after the pardon the payments are %v", paid)
	}
}

func TestAConvictionLeavesTheAuditsAsTheyWouldHaveBeen(t *testing.T) {
	convict, free := newPaidMesh(t), newPaidMesh(t)
	convict.edit(func(p *catalog.Provider) { p.SetConviction(catalog.Conviction{Failed: mesh.Serving}) })
	free.edit(func(p *catalog.Provider) { p.SetHome(1) })
	for i, step := range []func(*paidMesh){
		func(m *paidMesh) { m.pass(2) }, func(m *paidMesh) { m.off(2) }, func(m *paidMesh) { m.pass(1) },
		func(m *paidMesh) { m.setRetired(true); m.pass(1) }, func(m *paidMesh) { m.pass(3) },
	} {
		step(convict)
		step(free)
		got, want := convict.lastEpoch().Rows[0], free.lastEpoch().Rows[0]
		if !got.Convicted() || got.Share != 0 || got.Audited() != want {
			t.Errorf("after step %d the row is\n%+v, and without the conviction\n%+v", i, got, want)
		}
	}
}

func TestALimitOnDownloadsLowersPayAndConvictsNobody(t *testing.T) {
	for percent, standing := range map[uint8]verdict.Standing{75: verdict.Passing, 0: verdict.FailedDownloads} {
		m := newPaidMesh(t)
		m.edit(func(p *catalog.Provider) {
			p.SetDownloadLimit(catalog.DownloadLimit{MonthlyBytes: 1, PayPercent: percent, Since: 1})
		})
		m.pass(1)
		rows := m.lastEpoch().Rows
		if row := rows[0]; row.Standing != standing || row.Convicted() || row.Share != rows[1].Share/100*uint64(percent) {
			t.Errorf("at %d%% the row is %+v, beside a share of %d", percent, row, rows[1].Share)
		}
	}
}
