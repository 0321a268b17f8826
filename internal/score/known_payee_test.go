package score_test

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score/reward"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// payOfANewPayee has provider 0 run a job in epoch 2, and lists a new payee after that verdict, as the service does.
// It returns what that payee gets of the first three epochs, if epoch 3 counts the job's record or if nobody does.
func payOfANewPayee(t *testing.T, counted bool) reward.Amount {
	m := newJobTwins(t)
	m.close(publishtest.Epoch{}, false)
	late, p := m.last, m.Version.Providers()[0]
	if err := late.Countersign(m.Archive, m.Genesis.ID(), 3); err != nil { // as a client does in an epoch's last slots
		t.Fatal(err)
	}
	p.Payee = "thief"
	m.Change(t, catalog.Draft{Providers: []catalog.Provider{p}})
	m.close(publishtest.Epoch{Edit: func(h *batch.Header, body *batch.Body) {
		if counted && h.Slot == 0 {
			body.Jobs = batch.NewJobList(late)
		}
	}}, false)
	budget, _ := reward.ParseAmount("3000")
	payout, err := m.ledger.Split(budget)
	if err != nil || (m.rows[0].Jobs == 1) != counted {
		t.Fatalf("the row is %+v, %v", m.rows[0], err)
	}
	return payout.Payments[slices.IndexFunc(payout.Payments, func(to reward.Payment) bool { return to.Payee == p.Payee })].Amount
}

// See journal/limits/stolen-provider-key.md.
//
// Known issue (harm): A thief who has a provider's key and names a new payee also gets the pay for earlier jobs, if their
// records are counted after that payee is listed.
// To avoid it: Have the archive turn on `--approve-payees`.
func TestKnownBugANewPayeeIsPaidForAnEarlierJobThatIsCountedLate(t *testing.T) {
	with, without := payOfANewPayee(t, true), payOfANewPayee(t, false)
	knownbug.Expect(t, with != without, "it gets %v, and %v without that job", with, without)
}
