package archive

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnUnavailableCopyIsReplacedOnlyAfterThePatience(t *testing.T) {
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: it.ID, Provider: 1}, Unavailable: true, Since: 10}}
	for _, c := range []struct {
		epoch    mesh.Epoch
		patience uint32
		missing  int
	}{{10, 0, 0}, {11, 0, 0}, {12, 0, 1}, {10, 1, 1}, {13, 5, 0}, {14, 5, 1}} {
		h := NewHealth(c.epoch, health(0, 0).Providers, findings, nil)
		if need := h.assess(it, Policy{Patience: c.patience}); need.Missing != c.missing || need.Readable != 1 || len(need.Lost) > 0 {
			t.Errorf("%+v: %+v", c, need)
		}
		if h.canSpare(it, 0) {
			t.Errorf("%+v: the copy that is served can be spared", c)
		}
	}
}

func TestAnUnavailableCopyIsNotReplacedByAVerdictThatDidNotVerifyItsProvider(t *testing.T) {
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: it.ID, Provider: 1}, Unavailable: true, Since: 10}}
	rows := health(0, 0).Providers
	rows[1].Unverified = true
	if need := NewHealth(12, rows, findings, nil).assess(it, Policy{}); need.Missing != 0 {
		t.Errorf("%+v", need)
	}
}

func TestRepairOverwritesAnUnavailableCopyWhenNobodyElseHasRoom(t *testing.T) {
	f := newFixture(t, 2)
	id := f.importFiles(1)[0]
	must(f.Place(t.Context(), 2, f.how))
	check(t, os.Remove(f.copyPath(1, id)))
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: id, Provider: 1}, Unavailable: true, Since: 10}}
	if got := must(f.Repair(t.Context(), NewHealth(12, health(0, 0).Providers, findings, nil), Policy{}, f.how)); got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	f.wantCopies(2, id)
}
