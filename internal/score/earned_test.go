package score_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// paidMesh is four auditors and two providers, which each hold one item of the same size.
type paidMesh struct {
	*publishtest.Mesh
	t     *testing.T
	items []catalog.Item
}

func newPaidMesh(t *testing.T) *paidMesh {
	founders, items := meshtest.New(4), catalogtest.Items(2, 2, 1)
	founders.Genesis.Charter.Params.MinRuns, items[1].Size = 16, items[0].Size
	return &paidMesh{publishtest.New(t, catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(2)), items)), t, items}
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
	return row, arith.MulDiv(row.Share+held[0], 100, rows[1].Share+held[1])
}

func TestAProviderThatReturnsUnverifiedIsPaidInFull(t *testing.T) {
	payOnReturn := func(silent ...mesh.AuditorID) uint64 {
		m := newPaidMesh(t)
		m.pass(1)
		m.off(4)
		m.Close(publishtest.Epoch{Silent: silent})
		row, percent := m.pay()
		if !row.Standing.Passes() || row.Unverified != (len(silent) > 0) {
			t.Fatalf("with %d auditors silent, the row is %+v", len(silent), row)
		}
		return percent
	}
	if percent := payOnReturn(); percent < 99 {
		t.Fatalf("a verified pass pays %d%%", percent)
	}
	percent := payOnReturn(2, 3)
	if percent < 99 {
		t.Errorf("it gets %d%% of a sound provider's pay", percent)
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
