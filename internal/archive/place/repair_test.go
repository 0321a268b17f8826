package place

import (
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestTheRepairListIsWorstFirstAndARebootIsNotALoss(t *testing.T) {
	t.Parallel()
	const well, alsoWell, rebooted, dead, losing, copying = 0, 1, 2, 3, 4, 5
	h := archivetest.NewHealth(0, 0, 2, 3, 0, 0)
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
		items, h.Lost[health.Placed{Item: it.ID, Provider: losing}] = append(items, it), true
	}
	v := catalogtest.New(t, 4, catalogtest.Providers(6), items).Version
	for policy, want := range map[health.Policy][]byte{
		{Copies: 1}:              {5},
		{Copies: 2}:              {5, 6, 1, 4, 3},
		{Copies: 3}:              {5, 6, 1, 4, 3, 0, 2},
		{Copies: 2, Patience: 2}: {1, 4, 5, 6, 3},
		{Copies: 2, Patience: 4}: {5, 1, 4, 6, 3}, // three epochs are no reboot, and item 6 has only one other copy
	} {
		var got []byte
		for _, need := range must(health.RepairList(v, h, policy)) {
			got = append(got, need.Item.ID[0])
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v: items %v, want %v", policy, got, want)
		}
	}
}

func TestRepairRestoresCopiesFromHoldersWithinTheCap(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(8)
	must(Place(t.Context(), f.Archive, 2, f.How))
	check(t, os.RemoveAll(f.Data))
	f.Hosts[0].Down.Store(true)
	h, before, gone, rebooting := archivetest.NewHealth(3, 1, 0, 0), f.Version.Ref(), held(f, 0), held(f, 1)

	dry := f.How
	dry.DryRun = true
	if got := must(Repair(t.Context(), f.Archive, h, health.Policy{}, dry)); uint64(got.Copies.Count) != gone || f.Store.Head() != before {
		t.Fatalf("a dry run planned %d of %d copies, and left change %d", got.Copies.Count, gone, f.Store.Head().Seq)
	}
	capped := f.How
	capped.MaxBytes = 79_999
	if got := must(Repair(t.Context(), f.Archive, h, health.Policy{}, capped)); got.Bytes != 40_000 || got.Deferred != gone-1 {
		t.Errorf("under a cap: %+v", got)
	}
	must(Repair(t.Context(), f.Archive, h, health.Policy{}, f.How))
	if left := must(health.RepairList(f.Version, h, health.Policy{Copies: 2})); len(left) != 0 || held(f, 0) != gone || held(f, 1) != rebooting {
		t.Errorf("%d items are left; the absent provider holds %d, and the failing one %d for %d", len(left), held(f, 0), held(f, 1), rebooting)
	}
	repair(f, archivetest.NewHealth(forWeeks, 0, 0, 0))
	if f.WantCopies(2, ids...); held(f, 0) != 0 {
		t.Errorf("weeks later, the dead provider holds %d", held(f, 0))
	}
}

func TestRepairOverwritesALostCopyWhenNobodyElseHasRoom(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 3, f.How))
	check(t, os.RemoveAll(f.Data))
	// The first holder's copy is damaged too, which no verdict has noticed yet.
	for _, p := range []mesh.ProviderID{0, 2} {
		check(t, os.Truncate(f.CopyPath(p, ids[0]), 20_000))
	}
	h := archivetest.NewHealth(0, 0, 0)
	h.Lost[health.Placed{Item: ids[0], Provider: 2}] = true
	if got := must(Repair(t.Context(), f.Archive, h, health.Policy{}, f.How)); got.Failed.Count != 0 || got.Released != 0 {
		t.Errorf("%+v", got)
	}
	if !slices.Equal(must(os.ReadFile(f.CopyPath(2, ids[0]))), must(os.ReadFile(f.CopyPath(1, ids[0])))) {
		t.Error("the lost copy was not restored")
	}
}

func TestRepairRefillsAProviderThatHasLostEverything(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(20)
	must(Place(t.Context(), f.Archive, 3, f.How))
	h := archivetest.NewHealth(1, 0, 0)
	for _, id := range ids {
		check(t, os.Remove(f.CopyPath(0, id)))
		h.Lost[health.Placed{Item: id, Provider: 0}] = true
	}
	repair := func() (got *Copied, back int) {
		got = must(Repair(t.Context(), f.Archive, h, health.Policy{}, f.How))
		for _, id := range ids {
			if _, err := os.Stat(f.CopyPath(0, id)); err == nil {
				back++
			}
		}
		return got, back
	}
	if _, back := repair(); back != 0 {
		t.Errorf("a provider that is seen to fail gets %d copies", back)
	}
	h.Providers[0].Unverified = true
	f.Hosts[0].Down.Store(true)
	if got, _ := repair(); got.StruckOut.Count != 1 {
		t.Errorf("it takes no upload, and is not given up on: %+v", got)
	}
	f.Hosts[0].Down.Store(false)
	if got, back := repair(); back != len(ids) || got.Failed.Count != 0 || got.Released != 0 {
		t.Errorf("%d copies are back: %+v", back, got)
	}
}

func TestAPostponedCopyIsNotYetGood(t *testing.T) {
	t.Parallel()
	h, it := archivetest.NewHealth(0, 0), catalog.Item{Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1, Due: 9}}}
	if !canSpare(h, it, 0) {
		t.Error("a copy that is due is not good")
	}
	if h.Postponed = (verdict.Postponed{9: h.Epoch + 1}); canSpare(h, it, 0) {
		t.Error("the only finished copy may be released")
	}
}

func TestRepairKeepsListingACopyThatItCannotReplace(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 1, f.How))
	check(t, os.RemoveAll(f.Data))
	f.Hosts[0].Down.Store(true)
	if got := must(Repair(t.Context(), f.Archive, archivetest.NewHealth(9, 0), health.Policy{}, f.How)); got.Failed.Count != 1 || got.Released != 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(1, ids...)
}

func TestItemsThatCannotBeReadTakeNoneOfTheCap(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(6)
	f.How.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(Place(t.Context(), f.Archive, 1, f.How))
	f.How.Targets = func(p mesh.ProviderID) bool { return p == 1 }
	f.How.MaxBytes = 2 * 40_000
	must(Place(t.Context(), f.Archive, 2, f.How))
	f.How.Targets = nil
	check(t, os.RemoveAll(f.Data))
	// Four items were only on the dead provider, and they come first.
	f.Hosts[0].Down.Store(true)
	if got := must(Repair(t.Context(), f.Archive, archivetest.NewHealth(3, 0, 0), health.Policy{}, f.How)); got.Copies.Count != 2 || got.Failed.Count != 4 || got.Deferred != 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(3, slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return len(f.Item(id).Holders) == 1 })...)
}

func TestRepairPiecesAnItemTogetherFromCopiesThatAreAllDamaged(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]mesh.ProviderID{"one loss is known": {0}, "both are": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFixture(t, 4)
			id := f.ImportFiles(1)[0]
			must(Place(t.Context(), f.Archive, 2, f.How))
			check(t, os.RemoveAll(f.Data))
			// Neither order of the two gets through the item's three groups.
			for p, offsets := range [][]int{{0, 39_999}, {20_000}} {
				path := f.CopyPath(mesh.ProviderID(p), id)
				data := must(os.ReadFile(path))
				for _, offset := range offsets {
					data[offset] ^= 1
				}
				check(t, os.WriteFile(path, data, 0o644))
			}
			h := archivetest.NewHealth(0, 0, 0, 0)
			for _, p := range lost {
				h.Lost[health.Placed{Item: id, Provider: p}] = true
			}
			if got := must(Repair(t.Context(), f.Archive, h, health.Policy{}, f.How)); got.Failed.Count != 0 || got.Copies.Count != 2 {
				t.Fatalf("%+v", got)
			}
			if data := must(os.ReadFile(f.CopyPath(2, id))); content.ID(data) != id {
				t.Error("the new copy is wrong")
			}
		})
	}
}

func TestRepairInRoundsIsStillWorstFirst(t *testing.T) {
	defer func(was int) { itemsPerRound = was }(itemsPerRound)
	itemsPerRound = 2
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(9)
	f.How.MaxBytes = 5 * 40_000
	must(Place(t.Context(), f.Archive, 1, f.How))
	h, policy := archivetest.NewHealth(0, 0, 0), health.Policy{Copies: 2}
	var want, got []mesh.ItemID
	for _, need := range must(health.RepairList(f.Version, h, policy)) {
		want = append(want, slices.Repeat([]mesh.ItemID{need.Item.ID}, need.Missing)...)
	}
	f.How.MaxBytes, f.How.Parallel, f.How.Made = 0, 1, func(c transfer.Copy) { got = append(got, c.Item) }
	if must(Repair(t.Context(), f.Archive, h, policy, f.How)); len(want) != 13 || !slices.Equal(got, want) {
		t.Errorf("copied %v, want %v", got, want)
	}
	f.WantCopies(2, want...)
}

func TestADisputedOrUnverifiedFailureStartsNoRepair(t *testing.T) {
	t.Parallel()
	items := []catalog.Item{{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}}}
	h := archivetest.NewHealth(9, 9, 9)
	h.Providers[0].Disputed, h.Providers[1].Unverified = true, true
	needs := must(health.RepairList(catalogtest.New(t, 4, catalogtest.Providers(3), items).Version, h, health.Policy{Copies: 3}))
	if len(needs) != 1 || needs[0].Missing != 1 || !slices.Equal(needs[0].Failed, []mesh.ProviderID{2}) {
		t.Errorf("%+v", needs)
	}
}

// canSpare reports whether a verdict would let release give up a copy, if the others are whole.
func canSpare(h *health.Health, it catalog.Item, p mesh.ProviderID) bool {
	copies, _ := aim{leaving: []mesh.ProviderID{p}}.step(h.Judge(health.Policy{}), new(ownFindings), it, proofs{read: archive.HolderIDs(it)})
	return plan.Covered(copies, 1)
}

// emptied is a verdict by which p1 has failed, and has nothing left to be audited on.
func emptied(epoch mesh.Epoch) *health.Health {
	h := archivetest.NewHealth(0, 5, 0)
	h.Epoch, h.Providers[1].Unverified = epoch, true
	return h
}

func TestAnEmptiedProviderThatAnswersGetsAFewCopiesOnWhichNoItemRests(t *testing.T) {
	t.Parallel()
	const files = trialCopies + 4
	for _, copies := range []int{1, 2} {
		f := archivetest.NewFixture(t, 3)
		f.ImportFiles(files)
		f.SetDown(true, 1)
		for _, want := range []uint64{0, trialCopies, trialCopies} {
			got := must(Place(t.Context(), f.Archive, copies, by(f, emptied(10))))
			if f.SetDown(false, 1); got.Failed.Count+got.StruckOut.Count > 0 || held(f, 0)+held(f, 2) != files*uint64(copies) || held(f, 1) != want {
				t.Errorf("the sound providers hold %d and %d, and the emptied one %d, after %+v", held(f, 0), held(f, 2), held(f, 1), got)
			}
		}
	}
}

func TestRepairRestsNoItemOnAnEmptiedProviderWhileOthersHaveRoom(t *testing.T) {
	t.Parallel()
	const files = trialCopies + 4
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(files)
	for epoch := range mesh.Epoch(TrialEvery) {
		must(Repair(t.Context(), f.Archive, emptied(epoch), health.Policy{Copies: 2}, f.How))
		if held(f, 0) != files || held(f, 2) != files || held(f, 1) > trialCopies {
			t.Fatalf("in epoch %d the sound providers hold %d and %d, and the emptied one %d", epoch, held(f, 0), held(f, 2), held(f, 1))
		}
	}
}

func TestRepairOffersTrialCopiesNowAndThen(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(3)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	var offers int
	for epoch := range mesh.Epoch(TrialEvery) {
		if repair(f, emptied(epoch)); held(f, 1) > 0 {
			offers++
			check(t, ForceRelease(f.Archive, "p1", nil))
		}
	}
	if offers != 1 {
		t.Errorf("it got copies %d times", offers)
	}
}

func TestAnAbsentProviderKeepsItsCopiesAndTheyCountAgainWhenItReturns(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	wantAfter(f, repair(f, archivetest.NewHealth(forWeeks-1, 0, 0, 0)), 1, 0, 0, id, 0, 1)
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0, 1)
	wantAfter(f, repair(f, archivetest.NewHealth(0, 9, 0, 0)), 0, 0, 0, id, 0, 1)
}
