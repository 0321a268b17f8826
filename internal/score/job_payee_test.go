package score_test

import (
	"fmt"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// payAfterATheft has provider 0 run a job in epoch 2, and lists a new payee after that verdict, as the service does.
// The job's record is counted so many epochs late, or never. In that epoch the provider runs a new job too.
// It returns each payee's pay, of 1,000 an epoch, and checks it against the provider's own statement.
func payAfterATheft(t *testing.T, late int, counted, held bool) map[string]int {
	m := newJobTwins(t)
	m.close(publishtest.Epoch{}, false)
	earlier, p := m.last, m.Version.Providers()[0]
	must(0, earlier.Countersign(m.Archive, m.Genesis.ID(), 3)) // as a client does in an epoch's last slots
	p.Payee = "thief"
	m.Change(t, catalog.Draft{Providers: []catalog.Provider{p}})
	for range late {
		m.close(publishtest.Epoch{}, false)
	}
	own := job.Sign(catalogtest.ProviderKey(0), m.Genesis.ID(), earlier.On(m.Last.Epoch+1, 0, m.input.ID, m.input.Size), job.Digest{1})
	must(0, own.Countersign(m.Archive, m.Genesis.ID(), own.Epoch))
	e := publishtest.Epoch{Edit: func(h *batch.Header, body *batch.Body) {
		h.Version = batch.V5
		if h.Slot == 3 && counted {
			body.Jobs = batch.NewJobList(earlier, own)
		} else if h.Slot == 3 {
			body.Jobs = batch.NewJobList(own)
		}
	}}
	if held {
		e.Confirmed = []batch.Claim{batch.ClaimOnJob(batch.Unserved, &own)}
	}
	m.close(e, false)
	for i := 0; i < 8 && len(m.state.HeldJobs) > 0; i++ {
		var e publishtest.Epoch
		if len(m.state.Holds) > 0 {
			e.Confirmed = []batch.Claim{batch.ClaimOnJob(batch.RightJob, &m.state.Holds[0].Record)}
		}
		m.close(e, false)
	}
	payout, pay := must(m.ledger.Split(must(reward.ParseAmount(fmt.Sprint(m.Last.Epoch, "000"))))), map[string]int{}
	for _, to := range payout.Payments {
		pay[to.Payee] = must(strconv.Atoi(to.Amount.String()))
	}
	for payee, share := range must(m.openClient().Earnings(t.Context(), 0, 1, m.Last.Epoch)).Paid {
		if got := int(share * 1000 / verdict.Whole); got != pay[payee] {
			t.Errorf("the statement pays %s %d, and the ledger %d", payee, got, pay[payee])
		}
	}
	return pay
}

func TestAJobThatIsCountedLatePaysThePayeeOfItsOwnEpoch(t *testing.T) {
	const forJobs = 200 // of one epoch, in which the provider has the only jobs
	for _, late := range []int{0, 1, job.CountedWithin - 1} {
		for _, held := range []bool{false, true} {
			with, without := payAfterATheft(t, late, true, held), payAfterATheft(t, late, false, held)
			beyondItsTwin := with["provider-0"] + with["thief"] - with["provider-1"]
			if with["provider-0"] != without["provider-0"]+forJobs/2 || beyondItsTwin != forJobs {
				t.Errorf("%d epochs late, held %v: the pay is %v, and %v without that job", late, held, with, without)
			}
		}
	}
}

func TestAThiefGetsNothingForAJobThatIsCountedAfterItsChangesAreUndone(t *testing.T) {
	m := newJobTwins(t)
	owner, before := m.Version.Providers()[0], m.Version.Ref().Seq
	stolen := owner
	stolen.Payee = "thief"
	m.Change(t, catalog.Draft{Providers: []catalog.Provider{stolen}})
	m.close(publishtest.Epoch{}, false)
	late, charter := m.last, *m.Version.Charter()
	must(0, late.Countersign(m.Archive, m.Genesis.ID(), m.Last.Epoch+1))
	charter.SetAuthority(mesh.Authority{
		Root: meshtest.Key("root").Public().Sign, Working: []mesh.WorkingKey{{Name: "main", Key: charter.Archive}},
		Undone: []mesh.Undo{{After: before, Change: before + 2}},
	})
	m.Change(t, catalog.Draft{Charter: &charter, Providers: []catalog.Provider{owner}})
	m.close(publishtest.Epoch{Edit: func(_ *batch.Header, body *batch.Body) { body.Jobs = batch.NewJobList(late) }}, false)

	c := m.openClient()
	v := must(c.Latest(t.Context()))
	table := must(v.Table(t.Context()))
	must(0, must(c.Payees(t.Context())).Correct(t.Context(), v, table))
	paid := must(c.Earnings(t.Context(), 0, 1, v.Epoch)).Paid
	if last := table.FormerPayees[len(table.FormerPayees)-1]; last.Share == 0 || last.Payee != owner.Name || len(paid) != 1 {
		t.Errorf("the table pays %+v, and the statement %v", table.FormerPayees, paid)
	}
}

// openClient returns a client of the mesh, as it is published.
func (m *jobTwins) openClient() *client.Client {
	server := httptest.NewServer(m.Handler())
	m.t.Cleanup(server.Close)
	c := must(client.New(m.Genesis, client.Options{StateDir: m.t.TempDir(), Servers: []string{server.URL}, OnlyServers: true}))
	m.t.Cleanup(c.Close)
	return c
}

func TestAnUndoMovesOnlyThePayOfAStolenPayee(t *testing.T) {
	m := newJobTwins(t)
	before := m.Version.Ref().Seq
	for _, payee := range []string{"ann", "thief", "bob"} {
		p := m.Version.Providers()[0]
		p.Payee = payee
		m.Change(t, catalog.Draft{Providers: []catalog.Provider{p}})
		m.close(publishtest.Epoch{}, false)
	}
	charter := *m.Version.Charter()
	charter.SetAuthority(mesh.Authority{
		Root: meshtest.Key("root").Public().Sign, Working: []mesh.WorkingKey{{Name: "main", Key: charter.Archive}},
		Undone: []mesh.Undo{{After: before, Change: before + 4}},
	})
	charter.AddStolenPayees(mesh.StolenPayees{Undo: before + 4, Stretches: []mesh.Stretch{{From: before + 2, Until: before + 3, Payee: "ann"}}})
	m.Change(t, catalog.Draft{Charter: &charter})
	m.close(publishtest.Epoch{}, false)

	c := m.openClient()
	payees := must(c.Payees(t.Context()))
	for i, want := range []string{"ann", "ann", "bob", "bob"} {
		v := must(c.At(t.Context(), m.Last.Epoch-3+mesh.Epoch(i)))
		table := must(v.Table(t.Context()))
		if must(0, payees.Correct(t.Context(), v, table)); table.Providers[0].Payee != want {
			t.Errorf("epoch %d is paid to %q, want %q", v.Epoch, table.Providers[0].Payee, want)
		}
	}
}
