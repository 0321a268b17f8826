package archive

import (
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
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

func TestRepairRefillsAProviderThatHasLostEverything(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(20)
	must(f.Place(t.Context(), 3, f.how))
	h := health(1, 0, 0)
	for _, id := range ids {
		check(t, os.Remove(f.copyPath(0, id)))
		h.Lost[Placed{id, 0}] = true
	}
	repair := func() (got *Copied, back int) {
		got = must(f.Repair(t.Context(), h, Policy{}, f.how))
		for _, id := range ids {
			if _, err := os.Stat(f.copyPath(0, id)); err == nil {
				back++
			}
		}
		return got, back
	}
	if _, back := repair(); back != 0 {
		t.Errorf("a provider that is seen to fail gets %d copies", back)
	}
	h.Providers[0].Unverified = true
	f.hosts[0].down.Store(true)
	if got, _ := repair(); got.StruckOut.Count != 1 {
		t.Errorf("it takes no upload, and is not given up on: %+v", got)
	}
	f.hosts[0].down.Store(false)
	if got, back := repair(); back != len(ids) || got.Failed.Count != 0 || got.Released != 0 {
		t.Errorf("%d copies are back: %+v", back, got)
	}
}

func TestAPostponedCopyIsNotYetGood(t *testing.T) {
	h, it := health(0, 0), catalog.Item{Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1, Due: 9}}}
	if !h.canSpare(it, 0) {
		t.Error("a copy that is due is not good")
	}
	if h.Postponed = (verdict.Postponed{9: h.Epoch + 1}); h.canSpare(it, 0) {
		t.Error("the only finished copy may be released")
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

func TestItemsThatCannotBeReadTakeNoneOfTheCap(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(6)
	f.how.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(f.Place(t.Context(), 1, f.how))
	f.how.Targets = func(p mesh.ProviderID) bool { return p == 1 }
	f.how.MaxBytes = 2 * 40_000
	must(f.Place(t.Context(), 2, f.how))
	check(t, os.RemoveAll(f.data))
	// Four items were only on the dead provider, and they come first.
	f.hosts[0].down.Store(true)
	if got := must(f.Repair(t.Context(), health(3, 0, 0), Policy{}, f.how)); got.Copies.Count != 2 || got.Failed.Count != 4 || got.Deferred != 0 {
		t.Errorf("%+v", got)
	}
	f.wantCopies(2, slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return len(f.item(id).Holders) == 1 })...)
}

func TestRepairPiecesAnItemTogetherFromCopiesThatAreAllDamaged(t *testing.T) {
	for name, lost := range map[string][]mesh.ProviderID{"one loss is known": {0}, "both are": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4)
			id := f.importFiles(1)[0]
			must(f.Place(t.Context(), 2, f.how))
			check(t, os.RemoveAll(f.data))
			// Neither order of the two gets through the item's three groups.
			for p, offsets := range [][]int{{0, 39_999}, {20_000}} {
				path := f.copyPath(mesh.ProviderID(p), id)
				data := must(os.ReadFile(path))
				for _, offset := range offsets {
					data[offset] ^= 1
				}
				check(t, os.WriteFile(path, data, 0o644))
			}
			h := health(0, 0, 0, 0)
			for _, p := range lost {
				h.Lost[Placed{id, p}] = true
			}
			if got := must(f.Repair(t.Context(), h, Policy{}, f.how)); got.Failed.Count != 0 || got.Copies.Count != len(lost) {
				t.Fatalf("%+v", got)
			}
			if data := must(os.ReadFile(f.copyPath(2, id))); content.ID(data) != id {
				t.Error("the new copy is wrong")
			}
		})
	}
}

func TestRepairInRoundsIsStillWorstFirst(t *testing.T) {
	defer func(was int) { itemsPerRound = was }(itemsPerRound)
	itemsPerRound = 2
	f := newFixture(t, 3)
	f.importFiles(9)
	f.how.MaxBytes = 5 * 40_000
	must(f.Place(t.Context(), 1, f.how))
	h, policy := health(0, 0, 0), Policy{Copies: 2}
	var want, got []mesh.ItemID
	for _, need := range must(RepairList(f.Version, h, policy)) {
		want = append(want, slices.Repeat([]mesh.ItemID{need.Item.ID}, need.Missing)...)
	}
	f.how.MaxBytes, f.how.Parallel, f.how.Made = 0, 1, func(c Copy) { got = append(got, c.Item) }
	if must(f.Repair(t.Context(), h, policy, f.how)); len(want) != 13 || !slices.Equal(got, want) {
		t.Errorf("copied %v, want %v", got, want)
	}
	f.wantCopies(2, want...)
}

func TestADisputedOrUnverifiedFailureStartsNoRepair(t *testing.T) {
	items := []catalog.Item{{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}}}
	h := health(9, 9, 9)
	h.Providers[0].Disputed, h.Providers[1].Unverified = true, true
	needs := must(RepairList(catalogtest.New(t, 4, catalogtest.Providers(3), items).Version, h, Policy{}))
	if len(needs) != 1 || needs[0].Missing != 1 || !slices.Equal(needs[0].Failed, []mesh.ProviderID{2}) {
		t.Errorf("%+v", needs)
	}
}

func TestAnEmptiedProviderGetsAFewSpareCopiesToBeAuditedOn(t *testing.T) {
	f := newFixture(t, 2)
	f.importFiles(trialCopies + 4)
	h := health(0, 5)
	h.Providers[1].Unverified = true
	for copies, want := range []uint64{0, 0, trialCopies, trialCopies} {
		if must(f.Repair(t.Context(), h, Policy{Copies: min(copies, 2)}, f.how)); f.held(1) != want {
			t.Errorf("step %d: it holds %d, want %d", copies, f.held(1), want)
		}
	}
}

func TestNoItemRestsOnAnEmptiedProviderWhileOthersHaveRoom(t *testing.T) {
	const files = trialCopies + 4
	h := health(0, 5, 0)
	h.Providers[1].Unverified = true
	for name, extra := range map[string]uint64{"place": trialCopies, "repair": 0} {
		f := newFixture(t, 3)
		f.importFiles(files)
		if f.how.Verdict = func() *Health { return h }; name == "place" {
			must(f.Place(t.Context(), 2, f.how))
		} else {
			must(f.Repair(t.Context(), h, Policy{Copies: 2}, f.how))
		}
		if f.held(0) != files || f.held(2) != files || f.held(1) != extra {
			t.Errorf("after %s the sound providers hold %d and %d, and the emptied one %d", name, f.held(0), f.held(2), f.held(1))
		}
	}
}

func TestWithOneCopyOfEachItemTrialCopiesAreExtra(t *testing.T) {
	f := newFixture(t, 2)
	f.importFiles(trialCopies + 4)
	h := health(0, 5)
	h.Providers[1].Unverified = true
	f.how.Verdict = func() *Health { return h }
	if got := must(f.Place(t.Context(), 1, f.how)); got.Failed.Count > 0 || f.held(0) != trialCopies+4 || f.held(1) != trialCopies {
		t.Errorf("the sound provider holds %d and the emptied one %d, after %+v", f.held(0), f.held(1), got)
	}
}
