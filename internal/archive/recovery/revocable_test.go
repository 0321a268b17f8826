package recovery_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestADepositThatRestsOnAnotherKeysChangeIsNotFinalBeforeAVerdict(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	own, lab := f.Secret, keys.Generate()
	wantFinal := func(after string, want error) {
		t.Helper()
		f.Secret = own
		delivered := must(deliver.Submit(t.Context(), f.Archive))
		if err := recovery.AwaitFinal(t.Context(), f.Archive, delivered, func() bool { return false }); !errors.Is(err, want) {
			t.Errorf("after %s: got %v, want %v", after, err, want)
		}
	}
	list := func(signer *keys.Secret, id byte) {
		f.Secret = signer
		check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{id}, Size: 1})}), f.Close()))
	}
	key := must(archive.NewWorkingKey("lab", lab.Public().Sign, "depositor"))
	check(t, errors.Join(f.ChangeKeys(func(e *archive.KeyEdit) error { return e.Add(key) }), f.Close()))
	wantFinal("the root's change", nil)
	list(lab, 1)
	wantFinal("another key's change", recovery.ErrNotFinal)
	list(own, 2)
	wantFinal("the folder's own change on top of that", nil)
}

func TestAStolenKeysCopiesAreListedAgainOnlyForAnItemThatHasNoOther(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		unattended     bool
		before, listed int
	}{{true, 0, 2}, {false, 0, 2}, {true, 1, 1}} {
		f := archivetest.NewFounded(t)
		id := f.Write("a", []byte("a"))
		placeTwoCopies(f)
		item := must(f.Listed(id))
		both := item.Holders
		list := func(holders []catalog.Holder) {
			item.Holders = holders
			check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(item)}), f.Close()))
		}
		list(both[:c.before])
		must(deliver.Submit(t.Context(), f.Archive))
		other := archivetest.BackUp(t, f.Archive)
		f.Command, f.Unattended = "place", c.unattended
		list(both)
		undoElsewhere(t, other, f)
		check(t, place.SignAgain(t.Context(), f.Archive, f.How.Fetcher))
		if got := len(must(f.Listed(id)).Holders); got != c.listed {
			t.Errorf("%+v: the item has %d holders", c, got)
		}
		if told := recovery.CheckNothingLost(f.Archive) != nil; told == c.unattended {
			t.Errorf("%+v: a person is told: %t", c, told)
		}
	}
}

// undoElsewhere has another folder sign what an undo of the fixture's key does to the charter. The fixture then catches up, and gets the new key.
func undoElsewhere(t *testing.T, other *archive.Archive, f *archivetest.Fixture) {
	var d catalog.Draft
	next := keys.Generate()
	check(t, errors.Join(other.Ready(), other.ActAsRoot()))
	head := other.Store.Head().Seq
	check(t, other.EditKeys(&d, func(e *archive.KeyEdit) error {
		e.ReplaceMain(next)
		e.Undone = append(e.Undone, mesh.Undo{After: head, Change: head + 1, Keys: []keys.SignKey{f.Secret.Public().Sign}})
		return nil
	}))
	check(t, errors.Join(other.Commit(d), other.Close()))
	must(deliver.Submit(t.Context(), other))
	f.Secret = next
	must(recovery.CatchUp(t.Context(), f.Archive, nil))
}

func TestAThiefsEditOfTheNamesIsNotSignedAgainAfterAnUndoInAnotherFolder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	id := f.Write("a", []byte("a"))
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	other := archivetest.BackUp(t, f.Archive)
	f.Command = "drop"
	must(names.Drop(t.Context(), f.Archive, f.DataPath("a")))
	check(t, f.Close())
	undoElsewhere(t, other, f)
	check(t, place.SignAgain(t.Context(), f.Archive, f.How.Fetcher))
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if _, err := f.Listed(id); err != nil || f.Names() != "a" {
		t.Errorf("the names are %q, and the item gives %v", f.Names(), err)
	}
	if recovery.CheckNothingLost(f.Archive) == nil {
		t.Error("nobody is told")
	}
}
