package place

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// moveAway puts a provider in a network apart from those that stay at 127.0.0.1.
func moveAway(f *archivetest.Fixture, name string) {
	f.How.Lookup = func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
	}
	check(f.T, f.EditProvider(name, func(p *catalog.Provider) { p.URL = strings.Replace(p.URL, "127.0.0.1", "localhost", 1) }))
}

// withCrowdedItem returns an archive whose one item is at p0 and p1, which share a network. p2 is elsewhere.
func withCrowdedItem(t *testing.T) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFixture(t, 3)
	id := f.ImportFiles(1)[0]
	if got := must(Place(t.Context(), f.Archive, 2, f.How)); got.Shared != 1 || got.Failed.Count > 0 {
		t.Errorf("%+v", got)
	}
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0, 1)
	moveAway(f, "p2")
	return f, id
}

func TestCopiesThatShareANetworkAreMovedApartOnceThatIsPossible(t *testing.T) {
	t.Parallel()
	f, id := withCrowdedItem(t)
	unverified := calm()
	unverified.Providers[2].Unverified, unverified.Providers[2].Score = true, 1
	wantAfter(f, repair(f, unverified), 0, 0, 0, id, 0, 1)
	got := repair(f, calm())
	if wantAfter(f, got, 1, 1, 0, id, 1, 2); got.Shared != 0 {
		t.Errorf("%+v", got)
	}
}

func TestMendingListsNoCopyUnlessItReleasesOne(t *testing.T) {
	t.Parallel()
	f, id := withCrowdedItem(t)
	h, how := calm(), f.How
	how.Verdict = func() *health.Health {
		if _, err := os.Stat(f.CopyPath(2, id)); err == nil {
			return late(calm())
		}
		return h
	}
	wantAfter(f, must(Repair(t.Context(), f.Archive, h, health.Policy{}, how)), 0, 0, 0, id, 0, 1)
}

func TestMendingUploadsNothingWhileAnotherCopyCannotBeRead(t *testing.T) {
	t.Parallel()
	f, id := withCrowdedItem(t)
	f.SetDown(true, 1)
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0, 1)
	if _, err := os.Stat(f.CopyPath(2, id)); err == nil {
		t.Error("p2 has a copy that will never be listed")
	}
}

func TestMendingTrimsNoSurplus(t *testing.T) {
	t.Parallel()
	f, id := withCrowdedItem(t)
	must(Place(t.Context(), f.Archive, 3, f.How))
	check(t, SetCopies(f.Archive, 2))
	got := repair(f, calm())
	if wantAfter(f, got, 0, 0, 0, id, 0, 1, 2); got.Shared > 0 {
		t.Error("it warns of an item that has the wanted copies apart")
	}
}

func TestMendingDoesNotUndoAMoveOrARelease(t *testing.T) {
	t.Parallel()
	for name, takeOff := range map[string]func(*archivetest.Fixture){
		"move":    func(f *archivetest.Fixture) { move(f, "p2", by(f, calm())) },
		"release": func(f *archivetest.Fixture) { check(f.T, tryRelease(f, "p2", nil, calm())) },
	} {
		t.Run(name, func(t *testing.T) {
			f, id := withCrowdedItem(t)
			must(Place(t.Context(), f.Archive, 3, f.How))
			check(t, SetCopies(f.Archive, 2))
			takeOff(f)
			wantAfter(f, repair(f, calm()), 0, 0, 0, id, 0, 1)
			f.Now = func() time.Time { return time.Now().Add(leavingFor) }
			wantAfter(f, repair(f, calm()), 1, 1, 0, id, 1, 2)
		})
	}
}

func TestANewProviderThatCouldMendItemsGetsCopiesToPassOn(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids, first := f.ImportFiles(trialCopies+4), f.How
	first.Targets = func(p mesh.ProviderID) bool { return p < 2 }
	must(Place(t.Context(), f.Archive, 2, first))
	moveAway(f, "p3")
	before := archivetest.NewHealth(0, 0)
	before.PassedEpochs = []uint64{100, 100}
	for range 2 {
		if repair(f, before); held(f, 2) != 0 || held(f, 3) != trialCopies {
			t.Fatalf("the newcomer in the same network holds %d copies, and the other %d", held(f, 2), held(f, 3))
		}
	}
	repair(f, calm())
	for _, id := range ids {
		if holders := archive.HolderIDs(f.Item(id)); !slices.Contains(holders, 3) {
			t.Errorf("an item stays at %v", holders)
		}
	}
}

func TestPlaceChoosesAsItsDryRunDid(t *testing.T) { // so a run after a kill finds its uploads in place
	t.Parallel()
	f := archivetest.NewFixture(t, 6)
	f.ImportFiles(60)
	f.How.Random = nil
	choices := func(dryRun bool) (made []string) {
		how := f.How
		how.DryRun = dryRun
		for _, c := range must(Place(t.Context(), f.Archive, 3, how)).Copies.First {
			made = append(made, fmt.Sprint(c.Item, c.Provider))
		}
		slices.Sort(made)
		return made
	}
	if planned, made := choices(true), choices(false); len(made) != 180 || !slices.Equal(planned, made) {
		t.Errorf("the %d copies are not where the dry run put them", len(made))
	}
}

func TestReleaseReadsAnotherCopyIfTheOneThatItReadIsMovedMeanwhile(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Place(t.Context(), f.Archive, 2, only(f.How, 1)))
	f.How.Fetcher = f.How.Fetcher.Within(time.Hour) // the read waits for a whole move, however slow this machine is
	var moved atomic.Bool
	front(f, "p1", func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, content.SlicePrefix) && !moved.Swap(true) {
			must(Move(t.Context(), must(archive.Open(f.Dir, "")), "p1", nil, 0, only(by(f, calm()), 2)))
		}
		return false
	})
	check(t, f.Close())
	check(t, tryRelease(f, "p0", nil, calm()))
	if holders := archive.HolderIDs(f.Item(id)); !slices.Equal(holders, []mesh.ProviderID{2}) {
		t.Errorf("the copies are at %v", holders)
	}
}
