package place

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func late(h *health.Health) *health.Health {
	h.Late = true
	return h
}

// withOneCopy returns an archive of four providers, and its one item, which the first holds.
func withOneCopy(t *testing.T) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFixture(t, 4)
	id, first := f.ImportFiles(1)[0], f.How
	first.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(Place(t.Context(), f.Archive, 1, first))
	return f, id
}

// wantAfter checks what a command reported, and who then holds an item.
func wantAfter(f *archivetest.Fixture, got *Copied, made, released, failed int, id mesh.ItemID, holders ...mesh.ProviderID) {
	f.T.Helper()
	if now := archive.HolderIDs(f.Item(id)); !slices.Equal(now, holders) || got.Copies.Count != made || int(got.Released) != released || got.Failed.Count != failed {
		f.T.Errorf("the copies are at %v, not %v, after %+v", now, holders, got)
	}
}

func only(how transfer.Copying, target mesh.ProviderID) transfer.Copying {
	how.Insist, how.Targets = true, func(p mesh.ProviderID) bool { return p == target }
	return how
}

func move(f *archivetest.Fixture, from string, how transfer.Copying) *Copied {
	return must(Move(f.T.Context(), f.Archive, from, nil, 0, how))
}

func repair(f *archivetest.Fixture, h *health.Health) *Copied {
	return must(Repair(f.T.Context(), f.Archive, h, health.Policy{}, f.How))
}

// tryRelease is Release by one verdict, which may be nil.
func tryRelease(f *archivetest.Fixture, from string, ids []mesh.ItemID, h *health.Health) error {
	return Release(f.T.Context(), f.Archive, from, ids, by(f, h))
}

// calm is a verdict by which four providers pass.
func calm() *health.Health { return archivetest.NewHealth(0, 0, 0, 0) }

// forWeeks is for how many epochs a provider has failed once its copies are given up.
const forWeeks = 21 * 24

func TestByALateVerdictCopiesAreAddedOnceAndReleasedLater(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		run    func(*archivetest.Fixture, *health.Health) *Copied
		failed int
	}{
		"move":   {func(f *archivetest.Fixture, h *health.Health) *Copied { return move(f, "p0", by(f, h)) }, 1},
		"repair": {repair, 0},
		"place": {func(f *archivetest.Fixture, h *health.Health) *Copied {
			return must(Place(t.Context(), f.Archive, 1, by(f, h)))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := withOneCopy(t)
			dead := func() *health.Health { return archivetest.NewHealth(forWeeks, 0, 0, 0) }
			wantAfter(f, c.run(f, late(dead())), 1, 0, c.failed, id, 0, 1)
			wantAfter(f, c.run(f, late(dead())), 0, 0, c.failed, id, 0, 1)
			thin := dead()
			thin.Thin, thin.Providers[1].Unverified = true, true
			wantAfter(f, c.run(f, thin), 0, 0, c.failed, id, 0, 1)
			wantAfter(f, c.run(f, dead()), 0, 1, 0, id, 1)
		})
	}
}

func TestAnOldCopyStaysIfUnseenVerdictsFailedItsReplacement(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	repair(f, late(archivetest.NewHealth(forWeeks, 0, 0, 0)))
	wantAfter(f, repair(f, archivetest.NewHealth(forWeeks, 1, 0, 0)), 0, 0, 0, id, 0, 1)
	wantAfter(f, repair(f, archivetest.NewHealth(forWeeks, 3, 0, 0)), 1, 1, 0, id, 1, 2)

	f, id = withOneCopy(t)
	move(f, "p0", by(f, late(calm())))
	wantAfter(f, move(f, "p0", by(f, archivetest.NewHealth(0, 1, 0, 0))), 1, 1, 0, id, 1, 2)
}

func TestByALateVerdictAReplacementThatIsGoneIsReplaced(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	repair(f, late(archivetest.NewHealth(9, 0, 0, 0)))
	wantAfter(f, must(Place(t.Context(), f.Archive, 1, by(f, late(archivetest.NewHealth(9, 9, 0, 0))))), 1, 0, 0, id, 0, 1, 2)
	wantAfter(f, repair(f, archivetest.NewHealth(forWeeks, forWeeks, 0, 0)), 0, 2, 0, id, 2)
}

func TestAMoveThatAnEarlierReleaseLeftHalfDoneIsFinished(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	move(f, "p0", by(f, late(calm())))
	check(t, os.WriteFile(f.Path("superseded.json"), []byte(`[{"item":"`+id.String()+`","provider":0,"by":1}]`), 0o600))
	forgetSettings(f)
	f.Archive = must(archive.Open(f.Dir, ""))
	wantAfter(f, move(f, "p0", by(f, calm())), 0, 1, 0, id, 1)
}

func TestMoveReleasesNothingByAThinVerdictThatMissedItsTarget(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	thin := calm()
	thin.Thin = true
	for p := range thin.Providers {
		thin.Providers[p].Unverified = true
	}
	wantAfter(f, move(f, "p0", by(f, thin)), 1, 0, 1, id, 0, 1)
}

func TestAMoveToAnUnprovenProviderFinishesOnceThatPasses(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	f.How = only(f.How, 1)
	move(f, "p0", by(f, late(calm())))
	unproven := calm()
	unproven.Providers[1] = verdict.ProviderRow{Standing: verdict.Unproven, Runs: 1, Unverified: true}
	got := move(f, "p0", by(f, unproven))
	if wantAfter(f, got, 0, 0, 1, id, 0, 1); !strings.Contains(got.Failed.First[0].Why, `has not verified "p1"`) {
		t.Errorf("%+v", got)
	}
	wantAfter(f, move(f, "p0", by(f, calm())), 0, 1, 0, id, 1)
}

func TestAMoveKeepsTheCopiesThatAPlaceAskedForMeanwhile(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	move(f, "p0", by(f, late(calm())))
	must(Place(t.Context(), f.Archive, 2, by(f, late(calm()))))
	wantAfter(f, move(f, "p0", by(f, calm())), 1, 1, 0, id, 1, 2)
}

func TestASecondMoveGivesUpNoSoundCopyForAFailingOne(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Place(t.Context(), f.Archive, 2, only(f.How, 1)))
	move(f, "p0", only(by(f, late(calm())), 2))
	wantAfter(f, move(f, "p0", only(by(f, archivetest.NewHealth(0, 0, 2, 0)), 3)), 1, 1, 0, id, 1, 2, 3)
}

func TestTwoLateMovesBothFinish(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	other := f.Write("other", []byte("other"))
	f.Reimport()
	must(Place(t.Context(), f.Archive, 1, only(f.How, 1)))
	for _, from := range []string{"p0", "p1"} {
		move(f, from, only(by(f, late(calm())), 2))
	}
	wantAfter(f, move(f, "p0", only(by(f, calm()), 2)), 0, 1, 0, id, 2)
	wantAfter(f, move(f, "p1", only(by(f, calm()), 2)), 0, 1, 0, other, 2)
}

func TestNamesThatAreStoredAfterALateMoveGainNoCopy(t *testing.T) {
	archivetest.LargeNames(t)
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(1)
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	pack := f.StoredPacks()[0]
	from := f.Version.Providers()[f.Item(pack).Holders[0].Provider].Name
	move(f, from, by(f, late(calm())))
	f.Write("later", []byte("later"))
	f.Reimport()
	must(UpdateNames(t.Context(), f.Archive, by(f, calm())))
	got := move(f, from, by(f, calm()))
	if f.WantCopies(2, f.StoredPacks()...); got.Failed.Count > 0 {
		t.Errorf("%+v", got)
	}
}

func TestALongMoveGoesByTheVerdictAtSigning(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	h := calm()
	how := only(f.How, 1)
	how.Verdict, how.Made = func() *health.Health { return h }, func(transfer.Copy) { h = archivetest.NewHealth(0, 1, 0, 0) }
	wantAfter(f, move(f, "p0", how), 1, 0, 1, id, 0, 1)
}

func TestAMoveWaitsOnlyForAVerdictThatCanHelp(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	h, waits := archivetest.NewHealth(0, 1), 0
	how := only(f.How, 1)
	how.Verdict = func() *health.Health { return h }
	how.AwaitVerdict = func(int) bool {
		if waits++; waits == 2 {
			h = calm()
		}
		return true
	}
	wantAfter(f, move(f, "p0", how), 1, 0, 1, id, 0, 1)
	h = late(archivetest.NewHealth(0))
	if wantAfter(f, move(f, "p0", how), 0, 1, 0, id, 1); waits != 2 {
		t.Errorf("it waited %d times", waits)
	}
}
