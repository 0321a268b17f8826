//go:build e2e

package archive

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestImportAndDropKeepTheStoredNamesAndABackupIsNotTakenForCurrent(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.CopyFS(s.path("backup"), os.DirFS(s.path("archive"))))
	wantRecovered := func(folder string) {
		t.Helper()
		s.run("archive", "recover", "--archive", folder, "--genesis", "archive/genesis.json", "--archive-secret", "archive/archive.key")
		if got, want := s.run("archive", "files", "--all", "--archive", folder), s.run("archive", "files", "--all"); got != want {
			t.Errorf("%s has\n%s\nwant\n%s", folder, got, want)
		}
	}

	// Neither command changes which items there are.
	s.check(os.Rename(s.path("files", "0"), s.path("files", "renamed")))
	s.run("archive", "import", "files")
	wantRecovered("after-import")
	s.run("archive", "drop", "files/0")
	wantRecovered("after-drop")

	s.refused("out of date", "restore", "--archive", "backup", "files", "out")
	s.refused("out of date", "archive", "found", "--archive", "backup", "--name", "e2e", "--anew", "--test")
	s.run("restore", "--archive", "backup", "--stale", "files", "old")
	must(os.Stat(s.path("old", "0")))
	wantRecovered("backup")
	s.run("restore", "--archive", "backup", "files", "out")
	must(os.Stat(s.path("out", "renamed")))
}

func TestAnEditWhoseNamesReachNoProviderExitsWith3UntilPlaceStoresThem(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	providers := []string{"p0", "p1", "p2", "p3"}
	s.kill(providers...)
	s.check(os.Link(s.path("files", "0"), s.path("files", "second-name")))
	for _, edit := range [][]string{{"archive", "import", "files"}, {"archive", "drop", "files/0"}} {
		if code, _, stderr := s.try(edit...); code != 3 || !strings.Contains(stderr, "archive place") {
			t.Errorf("%v exited with %d: %s", edit, code, stderr)
		}
	}
	s.run("archive", "import", "files/1", "--no-submit")
	for _, name := range providers {
		s.startProvider(name)
	}
	s.run("archive", "place", "--copies", "2")
	s.run("archive", "recover", "--archive", "new", "--genesis", "archive/genesis.json", "--archive-secret", "archive/archive.key")
	if got, want := s.run("archive", "files", "--archive", "new"), s.run("archive", "files"); got != want || !strings.Contains(got, "second-name") {
		t.Errorf("the recovered folder has\n%s\nwant\n%s", got, want)
	}
}

func TestAnInventoryKeepsAnImportedItemAlsoAfterTheFolderIsLost(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rows := strings.SplitAfter(s.run("archive", "export"), "\n")
	rows = slices.DeleteFunc(rows, func(row string) bool { return !strings.HasPrefix(row, s.items[0].String()) })
	s.check(os.WriteFile(s.path("inventory.csv"), []byte(strings.Join(rows, "")), 0o644))
	s.run("archive", "inventory", "inventory.csv")
	if again := s.run("archive", "inventory", "inventory.csv"); !strings.Contains(again, "unchanged") {
		t.Errorf("the same inventory again: %s", again)
	}
	s.run("archive", "recover", "--archive", "new", "--genesis", "archive/genesis.json", "--archive-secret", "archive/archive.key")
	s.run("archive", "drop", "--archive", "new", "--archive-secret", "archive/archive.key", "files/0")
	if !strings.Contains(s.run("archive", "export", "--archive", "new"), s.items[0].String()) {
		t.Error("dropping a path gave up an item that an inventory had listed")
	}
}
