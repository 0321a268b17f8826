package recovery_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// runningIn opens a folder as one command does.
func runningIn(dir, command string) *archive.Archive {
	a := must(archive.Open(dir, ""))
	a.Command = command
	return a
}

// loseTo lets another folder's change win, and makes a catch up.
func loseTo(t *testing.T, other, a *archive.Archive) {
	check(t, archivetest.Touch(other, 9))
	must(deliver.Submit(t.Context(), other))
	must(recovery.CatchUp(t.Context(), a, nil))
}

func foundedTwice(t *testing.T) (*archivetest.Fixture, *archive.Archive) {
	f := archivetest.NewFounded(t)
	must(deliver.Submit(t.Context(), f.Archive))
	check(t, f.Close())
	return f, archivetest.BackUp(t, f.Archive)
}

func wantLost(t *testing.T, a *archive.Archive, commands string) {
	t.Helper()
	err := recovery.CheckNothingLost(a)
	if commands == "" && err != nil || commands != "" && (err == nil || !strings.Contains(err.Error(), `"`+commands+`"`)) {
		t.Errorf("want %q to be lost, and got: %v", commands, err)
	}
}

func TestACommandThatRepeatsItsOwnWorkHidesNoOtherCommandsLoss(t *testing.T) {
	t.Parallel()
	f, other := foundedTwice(t)
	racing := runningIn(f.Dir, "racing")
	check(t, errors.Join(archivetest.Touch(runningIn(f.Dir, "unsent"), 6), archivetest.Touch(racing, 7)))
	loseTo(t, other, racing)
	if err := racing.NoteDone(); !errors.Is(err, archive.ErrSetAside) {
		t.Errorf("a command whose change is lost is done: %v", err)
	}
	check(t, errors.Join(racing.Repeating(), archivetest.Touch(racing, 7), racing.NoteDone()))
	wantLost(t, racing, "unsent")
	check(t, place.SignAgain(t.Context(), racing, f.How.Fetcher))
	wantLost(t, racing, "unsent")

	again := runningIn(f.Dir, "unsent")
	check(t, errors.Join(archivetest.Touch(again, 6), again.NoteDone()))
	wantLost(t, racing, "")
}

func TestTheSameCommandWithOtherInputHidesNoLoss(t *testing.T) {
	t.Parallel()
	f, other := foundedTwice(t)
	run := func(input string, n uint64) {
		a := runningIn(f.Dir, "update new.json")
		must(a.NewInput().Write([]byte(input)))
		check(t, errors.Join(archivetest.Touch(a, n), a.NoteDone()))
	}
	run("one", 6)
	loseTo(t, other, f.Archive)
	run("two", 7)
	wantLost(t, f.Archive, "update new.json")
	run("one", 6)
	wantLost(t, f.Archive, "")
}

func TestTheServicesLostChangesCallNobody(t *testing.T) {
	t.Parallel()
	f, other := foundedTwice(t)
	f.Unattended = true
	check(t, archivetest.Touch(f.Archive, 6))
	loseTo(t, other, f.Archive)
	wantLost(t, f.Archive, "")
}

func TestAChangeThatComesBackIsNoLongerLost(t *testing.T) {
	t.Parallel()
	f, _ := foundedTwice(t)
	f.Command = "params"
	check(t, archivetest.Touch(f.Archive, 6))
	must(deliver.Submit(t.Context(), f.Archive))
	check(t, errors.Join(f.Store.GoBack(f.Store.Head().Seq-1), f.Reload()))
	wantLost(t, f.Archive, "params")
	must(recovery.CatchUp(t.Context(), f.Archive, nil))
	wantLost(t, f.Archive, "")
}

// The folder has fetched the thief's change, and signed one of its own on top. It may even have edited the same item.
func TestOnlyTheFoldersOwnCopiesAreListedAgain(t *testing.T) {
	t.Parallel()
	for _, sameItem := range []bool{false, true} {
		f := archivetest.NewFounded(t)
		id := f.Write("a", []byte("a"))
		placeTwoCopies(f)
		item := must(f.Listed(id))
		both := item.Holders
		list := func(a *archive.Archive, holders ...catalog.Holder) {
			item.Holders = holders
			check(t, errors.Join(a.Begin(), a.Commit(catalog.Draft{Items: catalog.Sorted(item)}), a.Close()))
		}
		list(f.Archive)
		must(deliver.Submit(t.Context(), f.Archive))
		thief, other := runningIn(archivetest.BackUp(t, f.Archive).Dir, ""), archivetest.BackUp(t, f.Archive)
		list(thief, both[0])
		check(t, errors.Join(f.Store.Fetch(t.Context(), catalog.Goal{Ref: thief.Store.Head()}, catalog.Changes(thief.Path(archive.CatalogDir))), f.Reload()))
		if sameItem {
			list(f.Archive, both...)
		} else {
			check(t, archivetest.Touch(f.Archive, 6))
		}
		loseTo(t, other, f.Archive)
		check(t, place.SignAgain(t.Context(), f.Archive, f.How.Fetcher))
		now := must(f.Listed(id))
		_, thiefs := now.Holder(both[0].Provider)
		if _, own := now.Holder(both[1].Provider); thiefs || own != sameItem {
			t.Errorf("with the same item (%t), the thief's copy is listed: %t, and the folder's: %t", sameItem, thiefs, own)
		}
	}
}

func TestWhatAnEarlierReleaseSignedOrLostIsStillTold(t *testing.T) {
	t.Parallel()
	for _, lostBefore := range []bool{false, true} {
		f, other := foundedTwice(t)
		check(t, errors.Join(archivetest.Touch(f.Archive, 6), archivetest.Touch(f.Archive, 7)))
		unsent := f.Store.Head()
		if lostBefore {
			loseTo(t, other, f.Archive)
			check(t, errors.Join(f.WriteNote("set-aside.json", unsent), f.WriteNote("overtaken.json", []string{"publish x"})))
		}
		check(t, os.RemoveAll(f.Path("signed")))
		if lostBefore {
			wantLost(t, f.Archive, "publish x")
		} else {
			loseTo(t, other, f.Archive)
		}
		if err := recovery.CheckNothingLost(f.Archive); err == nil || !strings.Contains(err.Error(), "must be repeated") {
			t.Errorf("lost before the upgrade (%t): %v", lostBefore, err)
		}
		must(recovery.ForgetLost(f.Archive))
		wantLost(t, f.Archive, "")
	}
}
