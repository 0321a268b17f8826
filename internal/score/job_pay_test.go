package score_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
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

// jobTwins is two providers that hold the same two items, and run a job on the first in every epoch.
type jobTwins struct {
	*publishtest.Mesh
	t      *testing.T
	input  catalog.Item
	ledger reward.Ledger
	last   job.Record // provider 0's
	state  *docket.State
	rows   []verdict.ProviderRow
}

func newJobTwins(t *testing.T) *jobTwins {
	founders, items := meshtest.New(4), catalogtest.Items(2, 2, 2)
	founders.Genesis.Charter.Params.MinRuns = 16
	m := &jobTwins{Mesh: publishtest.New(t, catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(2)), items)), t: t, input: items[0]}
	m.close(publishtest.Epoch{}, true)
	return m
}

// close ends an epoch. The ledger refuses it unless its shares sum to one.
func (m *jobTwins) close(e publishtest.Epoch, withJobs bool) {
	var records []job.Record
	for p := range mesh.ProviderID(2) {
		program, epoch := job.Program{Client: job.Tag(m.Archive.Public().Sign)}, m.Last.Epoch+1
		rec := job.Sign(catalogtest.ProviderKey(p), m.Genesis.ID(), program.On(epoch, p, m.input.ID, m.input.Size), job.Digest{1})
		if err := rec.Countersign(m.Archive, m.Genesis.ID(), epoch); err != nil {
			m.t.Fatal(err)
		}
		records = append(records, rec)
	}
	if m.last = records[0]; withJobs {
		e.Edit = func(h *batch.Header, body *batch.Body) {
			if h.Slot == 3 {
				body.Jobs = batch.NewJobList(records...)
			}
		}
	}
	m.Close(e)
	pay := must(reward.EpochOf(m.Last, m.Genesis.Charter))
	m.rows, m.state = pay.Rows, must(docket.Load(m.Last))
	if err := m.ledger.Add(pay); err != nil {
		m.t.Fatal(err)
	}
}

// shortfall returns by how much provider 0 is paid less than its twin, of 1,000 an epoch.
func (m *jobTwins) shortfall() int {
	budget, errBudget := reward.ParseAmount(fmt.Sprint(m.Last.Epoch, "000"))
	payout, err := m.ledger.Split(budget)
	if err := errors.Join(errBudget, err); err != nil {
		m.t.Fatal(err)
	}
	own, _ := strconv.Atoi(payout.Payments[0].Amount.String())
	twin, _ := strconv.Atoi(payout.Payments[1].Amount.String())
	return twin - own
}

func TestAProviderWhoseHeldJobsProveRightGetsWhatItsTwinGot(t *testing.T) {
	stops := 0
	for seed := range uint64(6) {
		m, r := newJobTwins(t), rand.New(rand.NewPCG(seed, 0))
		dropIn := 2 + r.IntN(40)
		for step := 0; step < 20 || m.ledger.Waiting(); step++ {
			var e publishtest.Epoch
			calm := step >= 20
			if step == dropIn {
				m.Change(t, catalog.Draft{Drop: []mesh.ItemID{m.input.ID}})
			}
			switch draw := r.IntN(6); {
			case len(m.state.Holds) > 0 && (calm || draw == 0):
				e.Confirmed = []batch.Claim{batch.ClaimOnJob(batch.RightJob, &m.state.Holds[0].Record)}
			case !calm && draw == 1:
				e.Confirmed = []batch.Claim{batch.ClaimOnJob(batch.Unserved, new(m.last))}
			case !calm && draw == 2:
				e.Silent = []mesh.AuditorID{2, 3}
			}
			if m.close(e, !calm); !m.rows[0].RunsJobs {
				stops++
			}
			if step > 60 {
				t.Fatalf("seed %d: pay is held for good", seed)
			}
		}
		if short := m.shortfall(); short < -1 || short > 1 || !m.rows[0].TakesJobs() {
			t.Errorf("seed %d: it is %d short, and its row is %+v", seed, short, m.rows[0])
		}
	}
	if stops == 0 {
		t.Error("no hold lasted until jobs were stopped")
	}
}

func TestLosingAHeldInputCostsNoPayFromBeforeTheHold(t *testing.T) {
	m := newJobTwins(t)
	lost := func(p mesh.ProviderID) batch.Claim {
		return batch.Claim{Kind: batch.Lost, Provider: p, Item: m.input.ID, Chunks: 1}
	}
	m.close(publishtest.Epoch{Confirmed: []batch.Claim{lost(0), lost(1), batch.ClaimOnJob(batch.Unserved, new(m.last))}}, false)
	for step := range 2 * docket.Lifetime {
		if step == docket.Lifetime+1 {
			m.Change(t, catalog.Draft{Drop: []mesh.ItemID{m.input.ID}})
		}
		m.close(publishtest.Epoch{}, false)
	}
	if short := m.shortfall(); short > 1 || len(m.state.Holds) > 0 {
		t.Errorf("it is %d short, and %d holds are left", short, len(m.state.Holds))
	}
}

func TestAHeldJobOnAnothersInputShieldsNoProviderThatWithholdsItsOwn(t *testing.T) {
	for _, withholdsOwn := range []bool{true, false} {
		m := newJobTwins(t)
		own, others := m.input, catalog.Item{ID: mesh.ItemID{7}, Size: m.input.Size, Holders: []catalog.Holder{{Provider: 1, Due: 20}}}
		m.Change(t, catalog.Draft{Items: catalog.Sorted(others)})
		for range 3 {
			m.close(publishtest.Epoch{}, true)
		}
		var held []batch.Claim
		for _, m.input = range []catalog.Item{own, others} {
			if m.close(publishtest.Epoch{}, true); withholdsOwn || m.input.ID == others.ID {
				held = append(held, batch.ClaimOnJob(batch.Unserved, new(m.last)))
			}
		}
		m.close(publishtest.Epoch{Confirmed: held}, false)
		deducted := false
		for range 2 * docket.Lifetime {
			m.close(publishtest.Epoch{}, false)
			deducted = deducted || m.rows[0].Share < m.rows[1].Share
		}
		if len(m.state.Holds) < len(held) || deducted != withholdsOwn {
			t.Errorf("with %d holds, of which one is on its own input: %v; pay is deducted: %v", len(m.state.Holds), withholdsOwn, deducted)
		}
	}
}
