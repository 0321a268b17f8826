package score_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// Apart from the helpers and the test of second failures, this file is about rules 6, which hold pay. seen_test.go has the later rules.

// lateSilences has the first auditors meet silence in so many of provider 0's runs, in the last slot.
func (m *paidMesh) lateSilences(auditors mesh.AuditorID, silent int) publishtest.Epoch {
	return publishtest.Epoch{Results: func(a mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		results := make([]batch.Result, runs)
		for run := range results {
			if results[run] = batch.Passed; a < auditors && run < silent && int(slot) == m.Genesis.Schedule.Slots-1 {
				results[run] = batch.Result{End: mesh.NoAnswer}
			}
		}
		return results
	}}
}

// The fourth release looks for a held share only beside a row that is not verified,
// and settles a retired provider's account by score.Speaks alone.
func TestTheFourthReleasesRewardsReadALeaversRow(t *testing.T) {
	slander := publishtest.Epoch{Outcome: func(a mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if a < 2 && target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}, Silent: []mesh.AuditorID{1, 2}}
	for name, last := range map[string]func(*paidMesh) publishtest.Epoch{
		"passing":        func(*paidMesh) publishtest.Epoch { return publishtest.Epoch{} },
		"unverified":     func(*paidMesh) publishtest.Epoch { return publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}} },
		"disputed":       func(*paidMesh) publishtest.Epoch { return slander },
		"accused by all": func(m *paidMesh) publishtest.Epoch { return m.lateSilences(4, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newPaidMeshUnder(t, holdingRules)
			m.pass(1)
			m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}) // which holds its pay
			m.setRetired(true)
			for _, mustRetire := range []bool{name != "accused by all", true} {
				m.Close(last(m))
				rows, err := m.Last.ProviderRows()
				held, heldErr := m.Last.HeldShares()
				if err := errors.Join(err, heldErr); err != nil {
					t.Fatal(err)
				}
				row, retired := &rows[0], rows[0].Standing == verdict.Retired
				if held[0] > 0 && row.Verified() || mustRetire && !retired || row.TakesJobs() {
					t.Errorf("verdict %d holds %d beside the row %+v", m.Last.Epoch, held[0], row)
				}
				if _, forIt := score.Speaks(row, 4); m.Last.Epoch == 3 && (retired && !forIt || row.Share+held[0] == 0 || row.Disputed != (name == "disputed")) {
					t.Errorf("held pay is lost by the row %+v", row)
				}
			}
		})
	}
}

// afterABreak has all auditors miss slot 3, and provider 0 silent in slot 4. So many of its runs fail again in slot 9.
func afterABreak(again int) publishtest.Epoch {
	return publishtest.Epoch{Results: func(_ mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		results := make([]batch.Result, runs)
		for run := range results {
			switch own := run < runs/2; {
			case slot == 3 || own && slot > 4 && (slot < 9 || run >= again):
			case own && slot > 3:
				results[run] = batch.Result{End: mesh.NoAnswer}
			default:
				results[run] = batch.Passed
			}
		}
		return results
	}}
}

func TestPromise6ALeaverThatReturnsLateIsPaidWithItsNextPass(t *testing.T) {
	m := newPaidMeshUnder(t, holdingRules)
	m.pass(1)
	m.setRetired(true)
	var ledger reward.Ledger
	for _, e := range []publishtest.Epoch{afterABreak(0), {}} {
		m.Close(e)
		if err := ledger.Add(m.lastEpoch()); err != nil {
			t.Fatal(err)
		}
	}
	budget, _ := reward.ParseAmount("1000")
	if payout, err := ledger.Split(budget); err != nil || payout.Payments[0].Amount != payout.Payments[1].Amount {
		t.Errorf("the payout is %+v, %v", payout, err)
	}
}

// payOfALeaver closes the epochs, and retires provider 0 before the last two, which still audit it.
// It returns what the first epoch pays that provider and the other, once all is settled.
func payOfALeaver(t *testing.T, epochs ...publishtest.Epoch) (leaver, other reward.Amount) {
	t.Helper()
	m := newPaidMeshUnder(t, holdingRules)
	if m.pass(1); len(epochs) == 1 {
		m.setRetired(true)
		m.pass(1)
	}
	var ledger reward.Ledger
	var rows []verdict.ProviderRow
	for i, e := range append(epochs, publishtest.Epoch{}) {
		if i == len(epochs)-2 {
			m.setRetired(true)
		}
		m.Close(e)
		rows = m.lastEpoch().Rows
		if i > 0 {
			ledger.Settle(m.lastEpoch())
		} else if err := ledger.Add(m.lastEpoch()); err != nil {
			t.Fatal(err)
		}
	}
	budget, _ := reward.ParseAmount("1000")
	payout, err := ledger.Split(budget)
	if err != nil || ledger.Waiting() || rows[0].Standing != verdict.Retired {
		t.Fatalf("it ends with the row %+v and the payout %+v, %v", rows[0], payout, err)
	}
	if len(payout.Payments) == 1 {
		return reward.Amount{}, payout.Payments[0].Amount
	}
	return payout.Payments[0].Amount, payout.Payments[1].Amount
}

// restartInASplit gives provider 0 an unverified pass that every reporter accuses.
func restartInASplit(t *testing.T) publishtest.Epoch {
	e := newPaidMesh(t).lateSilences(4, 1)
	e.Silent = []mesh.AuditorID{2, 3}
	return e
}

func TestALeaversHeldPayWaitsThroughAnUnheardEpoch(t *testing.T) {
	unheard := publishtest.Epoch{Silent: []mesh.AuditorID{1, 2, 3}}
	dead := publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}}
	for name, first := range map[string]publishtest.Epoch{"a late return": afterABreak(0), "a restart in a split": restartInASplit(t)} {
		if leaver, other := payOfALeaver(t, first, unheard, publishtest.Epoch{}); leaver != other {
			t.Errorf("after %s, a sound leaver gets %v and not %v", name, leaver, other)
		}
		for end, last := range map[string]publishtest.Epoch{"dead": dead, "never heard again": unheard} {
			if leaver, _ := payOfALeaver(t, first, unheard, last); leaver != (reward.Amount{}) {
				t.Errorf("after %s, a leaver that is %s gets %v", name, end, leaver)
			}
		}
	}
}

func TestOneSecondFailureEndsTheExcuseOfALateReturn(t *testing.T) {
	for again := range 2 {
		founders := meshtest.New(4)
		founders.Genesis.Charter.Params.MinRuns = 64
		m := publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(2), catalogtest.Items(2, 2, 1)))
		m.Close(afterABreak(again))
		if rows, err := m.Last.ProviderRows(); err != nil || !rows[0].Standing.Failed() || rows[0].Disputed != (again == 0) {
			t.Errorf("with %d second failures, the rows are %+v, %v", again, rows, err)
		}
	}
}

// askedByOne has only auditor 0 ask provider 0.
func askedByOne() publishtest.Epoch {
	return publishtest.Epoch{Results: func(a mesh.AuditorID, _ mesh.Slot, runs int) []batch.Result {
		results := make([]batch.Result, runs)
		for run := range results {
			if a == 0 || run >= runs/2 {
				results[run] = batch.Passed
			}
		}
		return results
	}}
}

// Its retired row is not marked as unverified, though too few have reported. No pay depends on that.
func TestAFailedLeaverThatGoesUnheardHasNoPayHeldAndGetsNone(t *testing.T) {
	m := newPaidMeshUnder(t, holdingRules)
	m.pass(1)
	m.off(1)
	m.setRetired(true)
	for _, e := range []publishtest.Epoch{{Silent: []mesh.AuditorID{1, 2, 3}}, askedByOne()} {
		m.Close(e)
		if row, percent := m.pay(); row.Standing != verdict.Retired || row.Runs == 0 || row.Reporters != 1 || row.FailedEpochs != 1 || percent != 0 {
			t.Errorf("verdict %d gives it %d%% by the row %+v", m.Last.Epoch, percent, row)
		}
	}
}
