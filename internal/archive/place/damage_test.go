package place

import (
	"context"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
)

func TestDamageThatTheArchiveMeetsIsReportedCountedAndReplaced(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Place(t.Context(), f.Archive, 2, f.How))
	rot(f, 1, id)
	makeStock(f, 1)
	reports := 0
	f.How.ReportDamage = func(_ context.Context, damaged health.Placed, offset uint64) {
		if reports++; damaged != (health.Placed{Item: id, Provider: 1}) || offset > 20_000 || offset < 16<<10 {
			t.Errorf("it reports %v at byte %d", damaged, offset)
		}
	}
	var census health.Census
	count := func() [6]int64 {
		check(t, census.Update(f.Store, f.Version, WithOwnKnowledge(f.Archive, calm()).Judge(health.Policy{Copies: 2})))
		return census.ByGood
	}
	before := count()
	wantError(t, tryRelease(f, "p0", nil, calm()), "cannot be read whole")
	if after := count(); reports != 1 || before != [6]int64{2: 1} || after != [6]int64{1: 1} {
		t.Errorf("after %d reports the counts went from %v to %v", reports, before, after)
	}
	if wantAfter(f, repair(f, calm()), 1, 0, 0, id, 0, 1, 2); reports == 1 {
		t.Error("damage that no verdict shows was not reported again")
	}
	confirmed := archivetest.NewHealth(0, 0, 0, 0)
	confirmed.Lost[health.Placed{Item: id, Provider: 1}] = true
	if wantAfter(f, repair(f, confirmed), 0, 1, 0, id, 0, 2); len(transfer.DamageNotes.List(f.Archive)) > 0 {
		t.Error("the note outlasts the copy")
	}
}
