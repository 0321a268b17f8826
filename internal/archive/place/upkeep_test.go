package place

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func suspend(h *health.Health, providers ...mesh.ProviderID) *health.Health {
	h.News = map[mesh.ProviderID]health.News{}
	for _, p := range providers {
		h.News[p] = health.News{Suspended: true, Outage: plan.BriefOutage}
	}
	return h
}

func recordedMoves(f *archivetest.Fixture) int { return len(must(settings.Read(f.Version)).Moves) }

func TestAnExtraCopyIsTrimmedWhenRoomIsShortAndAnotherIsProved(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	wantAfter(f, repair(f, archivetest.NewHealth(9, 0, 0, 0)), 1, 0, 0, id, 0, 1)
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0, 1)
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = 41_000 }))
	wantAfter(f, repair(f, suspend(calm(), 1)), 0, 0, 0, id, 0, 1)
	f.SetDown(true, 1)
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0, 1)
	f.SetDown(false, 1)
	wantAfter(f, repair(f, calm()), 0, 1, 0, id, 1)
}

func TestAFolderKeepsItsOwnNumberOfCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	plain, precious := f.Write("masters2/a", []byte("plain")), f.Write("masters/old/b", []byte("precious"))
	placeTwoCopies(f)
	check(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("masters"), 3))
	wantError(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("master"), 3), "no imported file")
	later := f.Write("masters/c", []byte("later"))
	placeTwoCopies(f)
	f.How.TrimAll = true
	repair(f, calm())
	f.WantCopies(2, plain)
	f.WantCopies(3, precious, later)
	check(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("masters"), 0))
	repair(f, calm())
	f.WantCopies(2, plain, precious, later)
}

func TestRepairFinishesAMoveThatWasLeftWaiting(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		f, id := withOneCopy(t)
		how := by(f, late(calm()))
		if named {
			how = only(how, 1)
		}
		wantAfter(f, move(f, "p0", how), 1, 0, 1, id, 0, 1)
		if wantAfter(f, repair(f, calm()), 0, 1, 0, id, 1); recordedMoves(f) != 0 {
			t.Error("the finished move is still recorded")
		}
	}
}

func TestAMoveThatIsCancelledMidwayReleasesNothing(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	check(t, MoveLater(f.Archive, "p0", nil))
	how := beside(f, func(other *archive.Archive) { check(t, CancelMove(other, "p0", nil)) })
	wantAfter(f, must(Repair(t.Context(), f.Archive, calm(), health.Policy{}, how)), 0, 0, 0, id, 0)
}

func TestProvidersThatAllLeavePassNoCopyAround(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	for p := range 4 {
		check(t, MoveLater(f.Archive, fmt.Sprint("p", p), nil))
	}
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0)
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0)
}

func TestABulletinAloneGetsAnItemThatIsDownToItsLastCopyAnother(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 5)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 3, f.How))
	wantAfter(f, repair(f, suspend(archivetest.NewHealth(0, 0, 0, 0, 0), 0)), 0, 0, 0, id, 0, 1, 2)
	wantAfter(f, repair(f, suspend(archivetest.NewHealth(0, 0, 0, 0, 0), 0, 1, 3)), 1, 0, 0, id, 0, 1, 2, 4)
}

func TestANewcomerIsFilledAsItPassesUpToItsQuota(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(200)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	for _, c := range []struct{ passed, least, most uint64 }{{0, 16, 16}, {100, 16, 16}, {9999, 25, 28}, {9999, 25, 28}} {
		h := archivetest.NewHealth(make([]uint32, 1+min(c.passed, 1))...)
		h.PassedEpochs = []uint64{9999, c.passed}
		must(RepairSome(t.Context(), f.Archive, Round{Items: ids, Upkeep: true, FillBelow: 2}, by(f, h)))
		if got := held(f, 1); got < c.least || got > c.most {
			t.Fatalf("after passing for %d epochs it holds %d copies", c.passed, got)
		}
	}
}

func TestEachNewcomerToASmallArchiveGetsCopies(t *testing.T) {
	t.Parallel()
	const files, providers = 5, 4
	f := archivetest.NewFixture(t, providers)
	ids := f.ImportFiles(files)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	for newcomer := mesh.ProviderID(1); newcomer < providers; newcomer++ {
		h := archivetest.NewHealth(make([]uint32, newcomer)...)
		must(RepairSome(t.Context(), f.Archive, Round{Items: ids, Upkeep: true, FillBelow: newcomer + 1}, by(f, h)))
		if got := held(f, newcomer); got != files {
			t.Errorf("newcomer %d holds %d copies", newcomer, got)
		}
	}
}

func TestPlaceFindsEveryShortItemFromItsCheckpointAndReadsFarLess(t *testing.T) {
	defer func(was uint64) { smallCatalog = was }(smallCatalog)
	smallCatalog = 0
	const providers, steps = 400, 60
	f, r, items := archivetest.NewFixture(t, 0), rand.New(rand.NewPCG(3, 3)), catalogtest.Items(4000, providers, 4)
	commit := func(d catalog.Draft) { check(t, errors.Join(f.Begin(), f.Commit(d), f.Close())) }
	commit(catalog.Draft{Providers: catalogtest.Providers(providers), Items: catalog.Sorted(items...)})
	failed, visited := make([]uint32, providers), 0
	for step := range steps {
		failed[r.IntN(10)] = []uint32{0, 0, 0, 1, 3, 100}[r.IntN(6)]
		h, it := archivetest.NewHealth(failed...), items[r.IntN(len(items))]
		if step%2 == 0 {
			h.Lost[health.Placed{Item: it.ID, Provider: it.Holders[0].Provider}] = true
		} else {
			commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: it.ID, Size: it.Size, Holders: it.Holders[1:]})})
		}
		if step == steps/2 {
			check(t, os.WriteFile(f.Path(checkpointFile), []byte("{damaged"), 0o600))
		}
		judge := h.Judge(health.Policy{Copies: 4})
		var got, want []mesh.ItemID
		holders := must(eachMaybeShort(f.Archive, judge, func(it catalog.Item) error {
			if visited++; judge.Assess(it).Missing > 0 {
				got = append(got, it.ID)
			}
			return nil
		}))
		for _, need := range must(health.RepairList(f.Version, h, judge.Policy)) {
			want = append(want, need.Item.ID)
		}
		if !slices.Equal(got, health.Distinct(want)) {
			t.Fatalf("step %d: it finds %d of %d", step, len(got), len(want))
		}
		NoteChecked(f.Archive, f.Version, judge, got, holders)
	}
	if visited > steps*len(items)/8 {
		t.Errorf("it visited %d items", visited)
	}
}

func TestAFullProviderThatReturnsIsTrimmedOnlyUntilItHasRoom(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(20)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = 20 * 40_000 }))
	repair(f, archivetest.NewHealth(9, 0))
	if repair(f, archivetest.NewHealth(0, 0)); held(f, 0) != 18 || held(f, 1) != 20 {
		t.Errorf("it keeps %d of 20 copies, and the other %d", held(f, 0), held(f, 1))
	}
}

func TestNoCopyIsGivenUpWhileAFoldersNumberCannotBeRead(t *testing.T) {
	f := archivetest.NewFixture(t, 4)
	for i := range 60 {
		f.Write(fmt.Sprint("masters/m", i), nil)
	}
	precious := f.Write("masters/a", []byte("precious"))
	packs := placeInPacks(f)
	check(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("masters"), 3))
	placeTwoCopies(f)
	from := f.Version.Providers()[f.Item(precious).Holders[0].Provider].Name
	check(t, MoveLater(f.Archive, from, nil))

	hide(f, packs[len(packs)-4]) // it has some of the folder's other names
	check(t, fetchNames(f))

	if got := repair(f, calm()); got.Released > 0 {
		t.Errorf("repair gives %+v", got)
	}
	f.WantCopies(4, precious) // the three that it had, and the move's new one
}

func TestRepairDoesNotRefillAProviderThatWasJustEmptied(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	check(t, MoveLater(f.Archive, "p0", nil))
	wantAfter(f, repair(f, calm()), 1, 1, 0, id, 1)
	repair(f, archivetest.NewHealth(0, 9, 0, 0))
	if held(f, 0) != 0 || len(f.Item(id).Holders) != 2 {
		t.Errorf("the item is at %v, though others than p0 have room", f.Item(id).Holders)
	}
}
