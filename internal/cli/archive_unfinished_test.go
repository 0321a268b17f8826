package cli

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// inArchive runs a command of the archive in a fixture's folder, and wants an exit code and some text.
func inArchive(f *archivetest.Fixture, code int, text string, args ...string) string {
	f.T.Helper()
	if err := f.Close(); err != nil {
		f.T.Fatal(err)
	}
	if args[0] != "submit" {
		args = append(args, "--allow", "127.0.0.0/8")
	}
	got, out := try(f.T, append([]string{"archive", "--archive", f.Dir}, args...)...)
	if got != code || !strings.Contains(out, text) {
		f.T.Errorf("%v exits with %d, want %d and %q:\n%s", args, got, code, text, out)
	}
	if err := f.Reload(); err != nil {
		f.T.Fatal(err)
	}
	return out
}

func withTwoPublished(t *testing.T) *archivetest.Fixture {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	f := archivetest.NewFounded(t)
	for _, name := range []string{"films/a", "films/b", "books/c"} {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	inArchive(f, 0, "", "place", "--copies", "2")
	inArchive(f, 0, "", "publish", f.DataPath("films"))
	inArchive(f, 0, "", "publish", f.DataPath("books"))
	return f
}

func wantStoredAndSent(f *archivetest.Fixture) {
	f.T.Helper()
	if unstored, err := names.Unstored(f.Archive); unstored || err != nil || deliver.Unsent(f.T.Context(), f.Archive) {
		f.T.Error("the edit is not finished")
	}
}

// Package names signs an edit and stores nothing, which is what a command leaves that is killed while it uploads.
func TestAKilledEditIsShownAndFinishedByRunningItAgain(t *testing.T) {
	f := withTwoPublished(t)
	if _, err := names.Drop(t.Context(), f.Archive, f.DataPath("films/a")); err != nil {
		t.Fatal(err)
	}
	inArchive(f, exit.Negative, "archive place", "published")
	if _, out := try(t, "archive", "submit", "--archive", f.Dir); !strings.Contains(out, "readers do not see") {
		t.Errorf("submit says only: %s", out)
	}
	inArchive(f, exit.Failure, "neither an item ID nor", "drop", f.DataPath("films/a"))
	wantStoredAndSent(f)

	// Readers see the first until the names are stored, and the last until the change is sent.
	shown := map[string]string{"films": f.DataPath("films"), "books": "archive submit"}
	for _, name := range []string{"films", "books"} {
		if _, err := names.Unpublish(t.Context(), f.Archive, name); err != nil {
			t.Fatal(err)
		}
		inArchive(f, exit.Negative, shown[name], "published")
		inArchive(f, 0, "", "unpublish", name)
		wantStoredAndSent(f)
		if out := inArchive(f, 0, "", "published"); strings.Contains(out, f.DataPath(name)) {
			t.Errorf("%s is still published", name)
		}
	}
	inArchive(f, exit.Failure, "nothing is published as", "unpublish", "films")
}

func TestPublishedFailsWhileAnEditIsUnsent(t *testing.T) {
	f := withTwoPublished(t)
	inArchive(f, 0, "", "unpublish", "films", "--no-submit")
	inArchive(f, exit.Negative, "archive submit", "published")
	inArchive(f, 0, "", "unpublish", "films")
	inArchive(f, 0, f.DataPath("books"), "published")
}
