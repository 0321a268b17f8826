//go:build e2e

package archive

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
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

func TestAnEditNeedsNoProviderToSurviveTheFolder(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.kill("p0", "p1", "p2", "p3")
	s.check(os.Link(s.path("files", "0"), s.path("files", "second-name")))
	s.run("archive", "import", "files")
	s.run("archive", "drop", "files/0")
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

func TestAStrangerReadsPublishedNamesAndNoOthersAndOldSnapshotsRestore(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.check(os.CopyFS(s.path("open", "2019"), os.DirFS(s.path("files"))))
	s.check(os.WriteFile(s.path("open", "notes"), []byte("public notes"), 0o644))
	s.run("archive", "import", "open")
	s.refused("archive place", "archive", "publish", "open")
	s.run("archive", "place")
	s.run("archive", "publish", "open", "--as", "films")
	untilListing := func(want int) {
		s.until("the published names change", func(*client.Verdict, *client.Table) bool {
			code, _, _ := s.try("ls", "films/2019", "--genesis", "archive/genesis.json")
			return code == want
		})
	}
	untilListing(0)

	s.check(os.Mkdir(s.path("stranger"), 0o755))
	stranger := func(args ...string) (string, int) {
		cmd := s.command(append(args, "--genesis", s.path("archive", "genesis.json"))...)
		cmd.Dir = s.path("stranger")
		out, _ := cmd.Output()
		return string(out), cmd.ProcessState.ExitCode()
	}
	if out, code := stranger("get", "films/notes"); out != "public notes" || code != 0 {
		t.Errorf("get gave %q, and exited with %d", out, code)
	}
	if out, _ := stranger("ls", "films"); strings.Count(out, "\n") != 2 || !strings.Contains(out, " films/2019/\n") {
		t.Errorf("ls gave %q", out)
	}
	if _, code := stranger("get", "files/0"); code != 3 {
		t.Errorf("get of a private path exited with %d", code)
	}

	before := fmt.Sprint(strings.Count(s.run("archive", "snapshots"), "\n"))
	s.refused("--recursive", "archive", "drop", "open")
	s.run("archive", "drop", "--recursive", "open")
	s.refused("1 paths were not restored", "restore", "open", "old", "--at", before)
	must(os.Stat(s.path("old", "2019", "0")))
	untilListing(3)
}
