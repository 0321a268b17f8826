package score_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// paidMesh is four auditors and two providers, which each hold one item of the same size.
type paidMesh struct {
	*publishtest.Mesh
	t     *testing.T
	items []catalog.Item
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newPaidMesh(t *testing.T) *paidMesh { return newPaidMeshUnder(t, score.NewestRules) }

// holdingRules is the last version of the rules that holds pay for storage.
const holdingRules = 6

func newPaidMeshUnder(t *testing.T, rules uint64) *paidMesh {
	founders, items := meshtest.New(4), catalogtest.Items(2, 2, 1)
	founders.Genesis.Charter.Params.Rules = rules
	founders.Genesis.Charter.Params.MinRuns, items[1].Size = 16, items[0].Size
	return &paidMesh{publishtest.New(t, catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(2)), items)), t, items}
}

// lastEpoch returns what the last verdict says about pay.
func (m *paidMesh) lastEpoch() *reward.Epoch {
	return must(reward.EpochOf(m.Last, m.Charter(m.Last.Terms)))
}

func (m *paidMesh) pass(epochs int) {
	for range epochs {
		m.Close(publishtest.Epoch{})
	}
}

// off closes epochs in which provider 0 is silent.
func (m *paidMesh) off(epochs int) {
	for range epochs {
		m.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider == 0 {
				return mesh.NoAnswer
			}
			return mesh.Pass
		}})
	}
}

// setRetired retires provider 0 and gives its item to the other, or takes both back.
func (m *paidMesh) setRetired(retired bool) {
	p, item := m.Version.Providers()[0], m.items[0]
	if p.Retired = retired; retired {
		item.Holders = []catalog.Holder{{Provider: 1, Due: m.Last.Epoch + 3}}
	}
	m.Change(m.t, catalog.Draft{Providers: []catalog.Provider{p}, Items: catalog.Sorted(item)})
}

// pay returns provider 0's row in the last verdict, and its pay, held or not, in percent of the other's.
func (m *paidMesh) pay() (row verdict.ProviderRow, percent uint64) {
	rows, err := m.Last.ProviderRows()
	held, heldErr := m.Last.HeldShares()
	if err := errors.Join(err, heldErr); err != nil {
		m.t.Fatal(err)
	}
	if row = rows[0]; row.Challenges == 0 || row.Silences+row.BadData > 0 {
		m.t.Fatalf("the provider did not serve epoch %d: %+v", m.Last.Epoch, row)
	}
	return row, arith.MulDiv(row.Share+held[0], 100, max(rows[1].Share+held[1], 1))
}

// Three auditors of four make a slot seen. Missing two slots leaves a pass unverified.
func TestAProviderThatReturnsUnverifiedIsPaidInFull(t *testing.T) {
	twoSlotsMissed := publishtest.Epoch{Results: func(_ mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		if slot < 2 {
			return make([]batch.Result, runs)
		}
		return slices.Repeat([]batch.Result{batch.Passed}, runs)
	}}
	for name, c := range map[string]struct {
		rules      uint64
		back       publishtest.Epoch
		unverified bool
	}{
		"verified":                  {score.NewestRules, publishtest.Epoch{}, false},
		"unverified":                {score.NewestRules, twoSlotsMissed, true},
		"verified, under rules 6":   {holdingRules, publishtest.Epoch{}, false},
		"unverified, under rules 6": {holdingRules, publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}, true},
	} {
		m := newPaidMeshUnder(t, c.rules)
		m.pass(1)
		m.off(4)
		m.Close(c.back)
		if row, percent := m.pay(); !row.Standing.Passes() || row.Unverified != c.unverified || percent < 99 {
			t.Errorf("%s: it gets %d%% of a sound provider's pay by the row %+v", name, percent, row)
		}
	}
}

func TestAReadmittedProviderStartsAnew(t *testing.T) {
	m := newPaidMesh(t)
	m.pass(1)
	m.off(4)
	m.setRetired(true)
	m.off(3)
	m.setRetired(false)
	m.pass(3)
	_, percent := m.pay()
	if percent < 99 {
		t.Errorf("its first pass gets %d%% of a sound provider's pay", percent)
	}
}

func TestARetiredProviderIsPaidForTheLastEpochServed(t *testing.T) {
	m := newPaidMesh(t)
	m.pass(1)
	if _, percent := m.pay(); percent < 99 {
		t.Fatalf("before it retires it gets %d%%", percent)
	}
	m.setRetired(true)
	m.pass(1)
	row, percent := m.pay()
	if percent < 99 {
		t.Errorf("it passed %d challenges, and gets %d%% of a sound provider's pay", row.Challenges, percent)
	}
}
