package files_test

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestNothingSignsAnInterruptedImportOfAFolderThatIsNowPrivate(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(w *ward){
		"a private import": func(w *ward) { w.deposit(); w.want(bothSecrets) },
		"one under another name": func(w *ward) {
			how := w.how()
			how.As = "/deposits/ward"
			must(files.Import(t.Context(), w.Archive, w.dir, how))
		},
		"one after a move": func(w *ward) {
			must(0, os.Rename(w.dir, w.dir+"-moved"))
			must(files.Import(t.Context(), w.Archive, w.dir+"-moved", w.how()))
		},
		"one after a move, with a new folder in its place": func(w *ward) {
			must(0, os.Rename(w.dir, w.dir+"-moved"))
			w.Write("ward/a", []byte("next week's"))
			w.Write("ward/sub/c", []byte("next week's"))
			must(files.Import(t.Context(), w.Archive, w.dir+"-moved", w.how()))
		},
		"one that fails, and then place": func(w *ward) { must(0, guard.Note(w.Dir, "trial", w.dir)); w.place() },
		"one that fails, and then the same import": func(w *ward) {
			must(0, guard.Note(w.Dir, "trial", w.dir))
			if got := w.Reimport(); got.NewItems != 1 {
				t.Errorf("the import says %+v", got)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.Write("zebra", []byte("for anyone"))
			if importUntil(t, w.Archive, w.Data, 3) || !must(names.HasInterruptedImport(w.Archive)) {
				t.Fatal("the import left no draft")
			}
			next(w)
			w.wantNothingInTheClear()
		})
	}
}

func TestAnInterruptedImportIsKeptIfItsFoldersStay(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.deposit()
	for _, name := range []string{"a", "b", "log/c", "z"} {
		w.Write("open/"+name, []byte(name))
	}
	if importUntil(t, w.Archive, w.DataPath("open"), 3) {
		t.Fatal("the import finished")
	}
	check(t, os.Remove(w.DataPath("open/a")))
	check(t, os.WriteFile(w.DataPath("open/log/c"), []byte("it has grown"), 0o644))
	must(files.Import(t.Context(), w.Archive, w.dir, w.how()))
	if _, listed, _ := w.Version.Item(content.ID([]byte("b"))); !listed {
		t.Error("the interrupted import was given up")
	}
}

func TestASecondFolderWhosePlainFilesWaitDoesNotGoUnderAPrivateName(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	how := w.how()
	how.As = "/study"
	must(files.Import(t.Context(), w.Archive, w.dir, how))
	w.place()
	w.Write("later/c", []byte("third secret"))
	must(files.Import(t.Context(), w.Archive, w.DataPath("later"), files.Importing{}))
	if _, err := files.Import(t.Context(), w.Archive, w.DataPath("later"), how); err == nil || !strings.Contains(err.Error(), "waits to be uploaded") {
		t.Errorf("got %v", err)
	}
}

func TestAFolderWhosePlainFilesWaitForTheirUploadDoesNotBecomePrivate(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"", "/slip"} {
		w := newWard(t)
		must(files.Import(t.Context(), w.Archive, w.dir, files.Importing{As: first}))
		how := w.how()
		how.As = "/study"
		for _, how.DryRun = range []bool{true, false} {
			if _, err := files.Import(t.Context(), w.Archive, w.dir, how); err == nil || !strings.Contains(err.Error(), "waits to be uploaded") {
				t.Errorf("after an import as %q, dry: %v: got %v", first, how.DryRun, err)
			}
		}
		must(names.DropFolders(t.Context(), w.Archive, cmp.Or(first, w.dir)))
		must(files.Import(t.Context(), w.Archive, w.dir, how))
		w.place()
		w.wantNothingInTheClear()
	}
}

func TestADryRunListsTheFilesOfAnInterruptedImport(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.Write("open/a", []byte("read before the interruption"))
	w.Write("other/b", []byte("new"))
	if importUntil(t, w.Archive, w.DataPath("open"), 1) {
		t.Fatal("the import finished")
	}
	for _, c := range []struct {
		root, group string
		want        []string
	}{
		{"ward", "trial", []string{w.DataPath("open/a")}},
		{"open", "", []string{w.DataPath("open/a")}},
		{"other", "", []string{w.DataPath("open/a"), w.DataPath("other/b")}},
	} {
		got := must(files.Import(t.Context(), w.Archive, w.DataPath(c.root), files.Importing{DryRun: true, Private: c.group, Member: w.ada}))
		if !slices.Equal(got.Opened.First, c.want) {
			t.Errorf("a dry run of %s lists %q, want %q", c.root, got.Opened.First, c.want)
		}
	}
}

func TestAFileThatCannotBeSearchedIsImportedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	rar := []byte("Rar!\x1a\x07\x01\x00 packed")
	f.Write("backup.rar", rar)
	f.Write("backup.7z.002", []byte("more of an archive"))
	f.Write("with-key.rar", append(rar, must(os.ReadFile(f.KeyPath))...))
	for _, step := range []struct {
		allow            bool
		refused, created uint64
	}{{false, 3, 0}, {true, 1, 2}, {false, 1, 0}} {
		got := must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{AllowUnsearched: step.allow}))
		if uint64(got.Refused.Count) != step.refused || got.NewItems != step.created {
			t.Errorf("step %+v gives %+v", step, got)
		}
	}
}
