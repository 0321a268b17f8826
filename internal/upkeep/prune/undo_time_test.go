package prune

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// inEarnest makes the keeper's client take the mesh for one that is no test, and restarts the keeper with no keep time.
func (w *world) inEarnest() {
	config := w.keeper.KeeperConfig
	config.Client.Genesis().Test, config.Keep = false, 0
	w.keeper = NewKeeper(config)
	w.t.Cleanup(func() { config.Client.Genesis().Test = true })
}

func TestACopyCountsAsReleasedOnlyOnceNoVerdictOfTheKeepTimePlacesIt(t *testing.T) {
	w := released(t)
	c := w.keeper.Client
	w.keeper = nil
	isFree := func() bool {
		free, err := must(c.Latest(t.Context())).UnplacedFor(t.Context(), 0, []client.ItemID{id(1)}, keepEpochs*time.Hour)
		return len(must(free, err)) == 1
	}
	waitOut := func(when string) {
		for i := range keepEpochs {
			if w.epochs(1); isFree() {
				t.Fatalf("%s: it is free after %d verdicts", when, i+1)
			}
		}
		if w.epochs(1); !isFree() {
			t.Fatalf("%s: it is not free after the keep time", when)
		}
	}
	waitOut("released")

	w.place(1, 0, 1)
	w.epochs(1)
	w.Change(t, catalog.Draft{Drop: []mesh.ItemID{id(1)}})
	waitOut("listed again for one verdict, and dropped")
}

func TestOnlyATestMeshKeepsAReleasedCopyForLessThanAWeek(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{0: client.UndoTime, time.Hour: client.UndoTime, 2 * client.UndoTime: 2 * client.UndoTime} {
		if got, inTest := client.KeepIn(&client.Genesis{}, asked), client.KeepIn(&client.Genesis{Test: true}, asked); got != want || inTest != asked {
			t.Errorf("asked for %v: got %v, and %v in a test mesh", asked, got, inTest)
		}
	}
	w := released(t)
	w.inEarnest()
	if w.keeper.Keep != client.UndoTime || w.keeper.keep != 7*24 {
		t.Errorf("a daemon keeps copies for %v and %d verdicts", w.keeper.Keep, w.keeper.keep)
	}
}

func TestARetiredProviderMustKeepItsStoreForAWeek(t *testing.T) {
	w := newWorld(t)
	c := w.keeper.Client
	w.epochs(1)
	w.place(0, 1, 2)
	retired := w.listed[0]
	retired.Retired = true
	w.Change(t, catalog.Draft{Providers: []catalog.Provider{retired}})
	mayDelete := func(epochs int) bool {
		for range epochs {
			w.Close(publishtest.Epoch{})
		}
		v := must(c.Latest(t.Context()))
		c.Genesis().Test = false
		defer func() { c.Genesis().Test = true }()
		return must(v.RetiredForGood(t.Context(), 0))
	}
	if mayDelete(7 * 24) {
		t.Error("it may delete its store within the week")
	}
	if !mayDelete(3) {
		t.Error("it must keep its store after the week")
	}
}

func TestAProgramIsNotToldThatACopyIsReleasedWithinTheWeek(t *testing.T) {
	w := released(t)
	c := w.keeper.Client
	w.keeper = nil
	w.epochs(2 * keepEpochs)
	v := must(c.Latest(t.Context()))
	if len(must(v.Released(t.Context(), 0, []client.ItemID{id(1)}))) != 1 {
		t.Fatal("a test mesh does not release it")
	}
	c.Genesis().Test = false
	defer func() { c.Genesis().Test = true }()
	if len(must(v.Released(t.Context(), 0, []client.ItemID{id(1)}))) != 0 {
		t.Error("a mesh that is no test releases it")
	}
}

func TestVerdictsThatCameLateDoNotCountTowardsTheKeepTime(t *testing.T) {
	w := newWorld(t)
	c := w.keeper.Client
	w.keeper = nil
	w.place(1, 0, 1)
	w.epochs(3)
	known := w.Version.Ref().Seq
	w.place(1, 1)
	isFreeAfter := func(epochs int, e publishtest.Epoch) bool {
		for range epochs {
			w.Close(e)
		}
		return len(must(must(c.Latest(t.Context())).UnplacedFor(t.Context(), 0, []client.ItemID{id(1)}, keepEpochs*time.Hour))) == 1
	}
	outage := publishtest.Epoch{Edit: func(h *batch.Header, _ *batch.Body) { h.Catalog = known }} // the auditors lack the release
	if isFreeAfter(2*keepEpochs, outage) || isFreeAfter(keepEpochs, publishtest.Epoch{}) {
		t.Error("it is free within the keep time of the outage's end")
	}
	if !isFreeAfter(1, publishtest.Epoch{}) {
		t.Error("it is not free after that")
	}
}
