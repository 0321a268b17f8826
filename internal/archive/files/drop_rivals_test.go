package files_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
)

// overtakenDrop returns a folder whose unsent drop did not stand, since another folder changed "one/x". Nobody has been told yet.
func overtakenDrop(t *testing.T, drop func(*archivetest.Fixture)) *archivetest.Fixture {
	f, other := twoFolders(t, "one/x", "two/x", "a", "b")
	drop(f)
	f.Write("one/x", []byte("changed"))
	must(files.ImportFolder(t.Context(), other, f.DataPath("one")))
	send(f, other)
	recoverFolder(f, f.Archive)
	check(t, place.SignAgain(t.Context(), f.Archive, f.How.Fetcher))
	return f
}

func TestOnlyTheSameDropClearsTheNoteThatOneWasOvertaken(t *testing.T) {
	type drop = func(*archivetest.Fixture)
	in := func(folder string, paths ...string) drop {
		return func(f *archivetest.Fixture) {
			f.T.Chdir(f.DataPath(folder))
			must(names.Drop(f.T.Context(), f.Archive, paths...))
		}
	}
	everyVersion := func(f *archivetest.Fixture) { must(names.DropFolders(f.T.Context(), f.Archive, f.DataPath("one/x"))) }
	newestVersion := func(f *archivetest.Fixture) { must(names.Drop(f.T.Context(), f.Archive, f.DataPath("one/x"))) }
	for name, c := range map[string]struct {
		first, second drop
		repeats       bool
	}{
		"another working folder": {in("one", "x"), in("two", "x"), false},
		"another list":           {in(".", "a", "one/x"), in(".", "a", "b"), false},
		"fewer versions":         {everyVersion, newestVersion, false},
		"the same paths":         {in(".", "a", "one/x"), in("one", "../a", "x"), true},
	} {
		t.Run(name, func(t *testing.T) {
			f := overtakenDrop(t, c.first)
			c.second(f)
			if err := recovery.CheckNothingLost(f.Archive); (err == nil) != c.repeats {
				t.Errorf("after the second drop, the report is %v", err)
			}
		})
	}
}
