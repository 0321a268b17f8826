package files_test

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func TestRestoreDoesNotWriteThroughALinkInsideItsTarget(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("latest/page", []byte("old"))
	placeTwoCopies(f)
	target := t.TempDir()
	newest := filepath.Join(target, "2026", "page")
	check(t, errors.Join(durable.WriteFile(newest, []byte("newest")), os.Symlink("2026", filepath.Join(target, "latest"))))
	if got := restore(f, target, true); got.Failed.Count != 2 || string(must(os.ReadFile(newest))) != "newest" {
		t.Errorf("the newest file reads %q: %+v", must(os.ReadFile(newest)), got)
	}
}

func TestRestoreKeepsAFileThatIsSavedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, overwrite := range []bool{false, true} {
		f := archivetest.NewFixture(t, 2)
		f.Write("notes", []byte("old"))
		placeTwoCopies(f)
		path := filepath.Join(t.TempDir(), "notes")
		save := sync.OnceFunc(func() { check(t, os.WriteFile(path, []byte("new work"), 0o600)) })
		f.Progress = func(_, _ uint64) { save() }
		if got := restore(f, filepath.Dir(path), overwrite); got.Failed.Count != 1 || string(must(os.ReadFile(path))) != "new work" {
			t.Errorf("the file reads %q: %+v", must(os.ReadFile(path)), got)
		}
	}
}

func TestOverwritingRefusesANameThatTheDiskSpellsOtherwise(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "img.jpg")
	check(t, os.WriteFile(path, nil, 0o600))
	r := &files.Restorer{Restoring: files.Restoring{Overwrite: true}}
	for listed, want := range map[string]error{"img.jpg": nil, "IMG.JPG": files.ErrAlias} {
		dir := files.TargetFolder{Names: func() ([]string, error) { return []string{listed}, nil }}
		if err := r.MayReplace(dir, must(os.Lstat(path))); !errors.Is(err, want) {
			t.Errorf("with %s on the disk: %v", listed, err)
		}
	}
}

func TestRestoreGivesBothAFileAndAnImportedPartOfIt(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	film := bytes.Repeat([]byte("film"), 1<<18)
	id := f.Write("film", film)
	dir := must(os.OpenRoot(f.Data))
	defer dir.Close()
	_ = durable.Resumable{Dir: dir, Name: "film", Version: id[:], Perm: 0o600}.Write(func(part *os.File) error {
		must(part.Write(film[:1000]))
		return errors.New("interrupted")
	})
	placeTwoCopies(f)
	target := t.TempDir()
	got := must(files.Restore(t.Context(), f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher, Parallel: 1}))
	if got, want := describe(t, target), describe(t, f.Data); len(want) != 3 || !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
	if got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
}

func TestRestoreChangesNothingThroughAHardLink(t *testing.T) {
	t.Parallel()
	for mode, overwrite := range map[os.FileMode]bool{0o444: false, 0o400: true} { // only overwriting may open a file to more users
		f := archivetest.NewFixture(t, 2)
		f.Write("diary", []byte("private"))
		placeTwoCopies(f)
		want, snapshot := describe(t, f.Data)["/diary"], t.TempDir()
		check(t, errors.Join(os.Chmod(f.DataPath("diary"), mode), os.Chtimes(f.DataPath("diary"), time.Time{}, time.Unix(1e9, 0))))
		live := describe(t, f.Data)["/diary"]
		check(t, os.Link(f.DataPath("diary"), filepath.Join(snapshot, "diary")))
		if got := restore(f, snapshot, overwrite); got.Failed.Count != 0 || describe(t, snapshot)["/diary"] != want {
			t.Errorf("%+v", got)
		}
		if got := describe(t, f.Data)["/diary"]; got != live {
			t.Errorf("the file outside is %s, and was %s", got, live)
		}
	}
}

func TestOverwritingKeepsHardLinksTogether(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("a", []byte("right"))
	check(t, errors.Join(os.Link(f.DataPath("a"), f.DataPath("b")), os.Link(f.DataPath("a"), f.DataPath("c"))))
	placeTwoCopies(f)
	target := filepath.Join(t.TempDir(), "back")
	restore(f, target, false)
	check(t, os.WriteFile(filepath.Join(target, "b"), []byte("wrong"), 0))
	restore(f, target, true)
	if got, want := describe(t, target), describe(t, f.Data); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

func TestRestoreKeepsApartFilesOfTwoDisksWithOneStamp(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	one, two := f.Write("one", []byte("one")), f.Write("two", []byte("two"))
	placeTwoCopies(f)
	found := []names.File{
		{Path: "/disks/one/a", ID: one}, {Path: "/disks/one/b", ID: one},
		{Path: "/disks/two/a", ID: two}, {Path: "/disks/two/b", ID: two},
		{Path: "/disks/two2/a", ID: two, Device: 1}, {Path: "/disks/two2/b", ID: two, Device: 1},
	}
	for i := range found {
		found[i].Size, found[i].Stamp, found[i].Linked = 3, "1-1-1", true
	}
	f.PutNames(found...)
	target := t.TempDir()
	must(files.Restore(t.Context(), f.Archive, "/disks", target, files.Restoring{Fetcher: f.How.Fetcher}))
	for _, file := range found {
		name := strings.TrimPrefix(file.Path, "/disks")
		if got, want := describe(t, target)[name], file.ID.String()+" 2"; !strings.HasSuffix(got, want) {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}
