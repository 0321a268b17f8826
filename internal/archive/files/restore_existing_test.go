package files_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// The files are restored one at a time, and one is saved while the first is being fetched.
func TestRestoreReplacesNoFileThatIsSavedAfterItBegan(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	for _, name := range []string{"a", "b", "later/c"} {
		f.Write(name, []byte("archived "+name))
	}
	check(t, errors.Join(os.Symlink("c", f.DataPath("later/link")), os.Link(f.DataPath("b"), f.DataPath("later/twin"))))
	placeTwoCopies(f)
	work := []byte("a day's work")
	for _, c := range []struct {
		name, had string
		overwrite bool
	}{
		{"a", "differs", true}, {"a", "archived a", false},
		{"later/c", "differs", true}, {"later/c", "", true},
		{"later/link", "differs", true}, {"later/link", "", true},
		{"later/twin", "differs", true}, {"later/twin", "", true},
	} {
		for way, save := range map[string]func(string) error{
			"in place":    func(path string) error { return os.WriteFile(path, work, 0o644) },
			"by renaming": func(path string) error { return durable.WriteFile(path, work) },
		} {
			target := t.TempDir()
			path := filepath.Join(target, c.name)
			if check(t, os.MkdirAll(filepath.Dir(path), 0o755)); c.had != "" {
				check(t, errors.Join(os.WriteFile(path, []byte(c.had), 0o644), os.Link(path, filepath.Join(target, "second name"))))
			}
			once := sync.OnceFunc(func() { check(t, save(path)) })
			f.Progress = func(_, _ uint64) { once() }
			got := must(files.Restore(t.Context(), f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher, Parallel: 1, Overwrite: c.overwrite}))
			if has := string(must(os.ReadFile(path))); has != string(work) || got.Failed.Count != 1 {
				t.Errorf("%+v, saved %s: it has %q, and %d paths failed", c, way, has, got.Failed.Count)
			}
		}
	}
}

func TestAFileStaysIfTheDiskRefusesTheLinkThatWouldReplaceIt(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.PutNames(names.File{Path: "/top/name", Link: strings.Repeat("too long for any disk/", 200)})
	path := filepath.Join(t.TempDir(), "name")
	check(t, os.WriteFile(path, []byte("mine"), 0o644))
	got := must(files.Restore(t.Context(), f.Archive, "/top", filepath.Dir(path), files.Restoring{Fetcher: f.How.Fetcher, Overwrite: true}))
	if has, err := os.ReadFile(path); string(has) != "mine" || got.Failed.Count != 1 {
		t.Errorf("the file has %q (%v), and %d paths failed", has, err, got.Failed.Count)
	}
}

func setModes(f *archivetest.Fixture, modes map[string]fs.FileMode) {
	for name, mode := range modes {
		check(f.T, os.Chmod(f.DataPath(name), mode))
	}
}

func wantModes(f *archivetest.Fixture, modes map[string]fs.FileMode) {
	f.T.Helper()
	for name, want := range modes {
		if got := must(os.Stat(f.DataPath(name))).Mode() &^ fs.ModeDir; got != want {
			f.T.Errorf("%s has mode %v, want %v", name, got, want)
		}
	}
}

func TestRestoringInPlaceKeepsSetIDBits(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("team/tool", []byte("tool"))
	f.Write("team/lost", []byte("lost"))
	modes := map[string]fs.FileMode{".": fs.ModeSetgid | 0o775, "team": fs.ModeSetgid | 0o770, "team/tool": fs.ModeSetuid | 0o755}
	setModes(f, modes)
	placeTwoCopies(f)
	for _, overwrite := range []bool{false, true} {
		check(t, os.Remove(f.DataPath("team/lost")))
		if got := restore(f, f.Data, overwrite); got.Files != 2 || got.Failed.Count+got.Incomplete.Count > 0 {
			t.Errorf("%+v", got)
		}
		wantModes(f, modes)
	}
}

func TestOnlyOverwritingOpensWhatWasMadePrivate(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("letters/one", []byte("one"))
	open, private := map[string]fs.FileMode{"letters": 0o755, "letters/one": 0o644}, map[string]fs.FileMode{"letters": 0o700, "letters/one": 0o600}
	setModes(f, open)
	placeTwoCopies(f)
	setModes(f, private)
	if got := restore(f, f.Data, false); got.Failed.Count != 2 {
		t.Errorf("%+v", got)
	}
	wantModes(f, private)
	if got := restore(f, f.Data, true); got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	wantModes(f, open)
}
