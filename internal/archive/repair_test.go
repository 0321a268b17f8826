package archive

import (
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/catalog"
	"github.com/auditmesh/auditmesh/internal/archive/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/verdict"
)

// health has a provider for each count of epochs that it has failed in a row.
func health(failedEpochs ...uint32) *Health {
	h := &Health{Epoch: 10, Lost: map[Placed]bool{}}
	for _, epochs := range failedEpochs {
		row := verdict.ProviderRow{Standing: verdict.Passing, FailedEpochs: epochs}
		if epochs > 0 {
			row.Standing = verdict.FailedRate
		}
		h.Providers = append(h.Providers, row)
	}
	return h
}

func TestTheRepairListIsWorstFirstAndARebootIsNotALoss(t *testing.T) {
	const well, alsoWell, rebooted, dead, losing, copying = 0, 1, 2, 3, 4, 5
	h := health(0, 0, 2, 3, 0, 0)
	var items []catalog.Item
	for i, holders := range [][]mesh.ProviderID{
		0: {well, alsoWell},
		1: {rebooted},
		2: {well, alsoWell, dead},
		3: {well, losing},
		4: {rebooted, losing},
		5: {dead, losing},
		6: {dead, copying},
	} {
		it := catalog.Item{ID: mesh.ItemID{byte(i)}, Size: 1}
		for _, p := range holders {
			it.Holders = append(it.Holders, catalog.Holder{Provider: p, Due: mesh.Epoch(p / copying * 20)})
		}
		items, h.Lost[Placed{it.ID, losing}] = append(items, it), true
	}
	v := catalogtest.New(t, 4, catalogtest.Providers(6), items).Version
	for policy, want := range map[Policy][]byte{
		{}:            {5, 6, 4, 3, 2},
		{Copies: 2}:   {5, 6, 1, 4, 3, 2},
		{Patience: 2}: {4, 5, 1, 6, 3, 2},
		{Patience: 4}: {4, 5, 3},
	} {
		var got []byte
		for _, need := range must(RepairList(v, h, policy)) {
			got = append(got, need.Item.ID[0])
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v: items %v, want %v", policy, got, want)
		}
	}
}

func TestRepairRestoresCopiesFromHoldersWithinTheCap(t *testing.T) {
	f := newFixture(t, 4)
	ids := f.importFiles(8)
	must(f.Place(t.Context(), 2, f.how))
	check(t, os.RemoveAll(f.data))
	f.hosts[0].down.Store(true)
	h, before, gone, rebooting := health(3, 1, 0, 0), f.Version.Ref(), f.held(0), f.held(1)

	dry := f.how
	dry.DryRun = true
	if got := must(f.Repair(t.Context(), h, Policy{}, dry)); uint64(got.Copies.Count) != gone || f.Store.Head() != before {
		t.Fatalf("a dry run planned %d of %d copies, and left change %d", got.Copies.Count, gone, f.Store.Head().Seq)
	}
	capped := f.how
	capped.MaxBytes = 79_999
	if got := must(f.Repair(t.Context(), h, Policy{}, capped)); got.Bytes != 40_000 || got.Deferred != gone-1 {
		t.Errorf("under a cap: %+v", got)
	}
	must(f.Repair(t.Context(), h, Policy{}, f.how))
	f.wantCopies(2, ids...)
	if left := must(RepairList(f.Version, h, Policy{})); len(left) != 0 || f.held(0) != 0 || f.held(1) != rebooting {
		t.Errorf("%d items are left; the dead provider holds %d, and the failing one %d for %d", len(left), f.held(0), f.held(1), rebooting)
	}
}

func TestRepairOverwritesALostCopyWhenNobodyElseHasRoom(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(1)
	must(f.Place(t.Context(), 3, f.how))
	check(t, os.RemoveAll(f.data))
	// The first holder's copy is damaged too, which no verdict has noticed yet.
	for _, p := range []mesh.ProviderID{0, 2} {
		check(t, os.Truncate(f.copyPath(p, ids[0]), 20_000))
	}
	h := health(0, 0, 0)
	h.Lost[Placed{ids[0], 2}] = true
	if got := must(f.Repair(t.Context(), h, Policy{}, f.how)); got.Failed.Count != 0 || got.Released != 0 {
		t.Errorf("%+v", got)
	}
	if !slices.Equal(must(os.ReadFile(f.copyPath(2, ids[0]))), must(os.ReadFile(f.copyPath(1, ids[0])))) {
		t.Error("the lost copy was not restored")
	}
}

func TestRepairKeepsListingACopyThatItCannotReplace(t *testing.T) {
	f := newFixture(t, 2)
	ids := f.importFiles(1)
	must(f.Place(t.Context(), 1, f.how))
	check(t, os.RemoveAll(f.data))
	f.hosts[0].down.Store(true)
	if got := must(f.Repair(t.Context(), health(9, 0), Policy{}, f.how)); got.Failed.Count != 1 || got.Released != 0 {
		t.Errorf("%+v", got)
	}
	f.wantCopies(1, ids...)
}
