package prune

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// begin starts a run for item 1 as the command does, with no Keeper.
func (w *world) begin() (*Run, error) {
	ctx := w.t.Context()
	v := must(w.keeper.Client.Latest(ctx))
	copies := []Copy{{Item: id(1), Written: must(w.stores[0].Files())[id(1)].Written}}
	return Begin(ctx, w.keeper.Config, v, must(v.Provider(ctx, 0)), copies, math.MaxUint64)
}

func TestTheCommandDeletesNothingFromAnotherProvidersDisk(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		w := released(t)
		w.upload(1, 2)
		w.place(1, 1, 2)
		for _, p := range []int{0, 2} {
			must(0, w.stores[p].Note(folderstore.KeyUser(w.listed[p].Key)))
		}
		w.epochs(3)
		if a, b := filepath.Join(w.stores[0].String(), storage.ItemsDir), filepath.Join(w.stores[2].String(), storage.ItemsDir); swapped {
			must(0, errors.Join(os.Rename(a, a+"~"), os.Rename(b, a), os.Rename(a+"~", b)))
		}
		run, err := w.begin()
		if err == nil {
			err = run.Remove(t.Context(), 1, func(string) {})
		}
		if w.holds(1) != swapped || (err != nil) != swapped {
			t.Errorf("swapped %v: the copy is there: %v, after %v", swapped, w.holds(1), err)
		}
	}
}

func TestACopyThatIsListedAgainDuringARunStays(t *testing.T) {
	w := released(t)
	w.epochs(3)
	run := must(w.begin())
	w.place(1, 0)
	if must(0, run.Remove(t.Context(), 1, func(string) {})); !w.holds(1) || len(run.Done.Kept) != 1 {
		t.Errorf("the only listed copy is there: %v, after %+v", w.holds(1), run.Done)
	}
}

func TestALateVerdictDoesNotShortenTheKeepTime(t *testing.T) {
	w := released(t)
	w.skew.Store(int64(w.Genesis.Schedule.EpochLength() * 9 / 10))
	w.epochs(1)
	w.skew.Store(0)
	w.epochs(keepEpochs)
	early := !w.holds(1)
	if w.epochs(1); early || w.holds(1) {
		t.Errorf("the copy was deleted early: %v, or is still there", early)
	}
}

// A daemon with no key may be serving such a folder read-only, for another mesh.
func TestAFolderThatRecordsNoKeyIsNotPruned(t *testing.T) {
	w := released(t)
	w.epochs(3)
	for _, path := range must(folderstore.UsersOf(w.stores[0].String()))[folderstore.KeyUser(w.listed[0].Key)] {
		must(0, os.Remove(path))
	}
	run, err := w.begin()
	if err == nil {
		err = run.Remove(t.Context(), 1, func(string) {})
	}
	if !w.holds(1) || err == nil {
		t.Errorf("the copy is there: %v, after %v", w.holds(1), err)
	}
}
