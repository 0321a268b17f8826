package archive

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

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func TestRestoreDoesNotWriteThroughALinkInsideItsTarget(t *testing.T) {
	f := newFixture(t, 2)
	f.write("latest/page", []byte("old"))
	f.place()
	target := t.TempDir()
	newest := filepath.Join(target, "2026", "page")
	check(t, errors.Join(durable.WriteFile(newest, []byte("newest")), os.Symlink("2026", filepath.Join(target, "latest"))))
	if got := f.restore(target, true); got.Failed.Count != 2 || string(must(os.ReadFile(newest))) != "newest" {
		t.Errorf("the newest file reads %q: %+v", must(os.ReadFile(newest)), got)
	}
}

func TestRestoreKeepsAFileThatIsSavedMeanwhile(t *testing.T) {
	for _, overwrite := range []bool{false, true} {
		f := newFixture(t, 2)
		f.write("notes", []byte("old"))
		f.place()
		path := filepath.Join(t.TempDir(), "notes")
		save := sync.OnceFunc(func() { check(t, os.WriteFile(path, []byte("new work"), 0o600)) })
		f.Progress = func(_, _ uint64) { save() }
		if got := f.restore(filepath.Dir(path), overwrite); got.Failed.Count != 1 || string(must(os.ReadFile(path))) != "new work" {
			t.Errorf("the file reads %q: %+v", must(os.ReadFile(path)), got)
		}
	}
}

func TestOverwritingRefusesANameThatTheDiskSpellsOtherwise(t *testing.T) {
	path := filepath.Join(t.TempDir(), "img.jpg")
	check(t, os.WriteFile(path, nil, 0o600))
	r := &restorer{Restoring: Restoring{Overwrite: true}}
	for listed, want := range map[string]error{"img.jpg": nil, "IMG.JPG": errAlias} {
		dir := targetFolder{names: func() ([]string, error) { return []string{listed}, nil }}
		if err := r.mayReplace(dir, must(os.Lstat(path))); !errors.Is(err, want) {
			t.Errorf("with %s on the disk: %v", listed, err)
		}
	}
}

func TestRestoreGivesBothAFileAndAnImportedPartOfIt(t *testing.T) {
	f := newFixture(t, 2)
	film := bytes.Repeat([]byte("film"), 1<<18)
	id := f.write("film", film)
	dir := must(os.OpenRoot(f.data))
	defer dir.Close()
	_ = durable.Resumable{Dir: dir, Name: "film", Version: id[:], Perm: 0o600}.Write(func(part *os.File) error {
		must(part.Write(film[:1000]))
		return errors.New("interrupted")
	})
	f.place()
	target := t.TempDir()
	got := must(f.Restore(t.Context(), f.data, target, Restoring{Fetcher: f.how.Fetcher, Parallel: 1}))
	if got, want := describe(t, target), describe(t, f.data); len(want) != 3 || !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
	if got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
}

func TestRestoreChangesNothingThroughAHardLink(t *testing.T) {
	f := newFixture(t, 2)
	f.write("diary", []byte("private"))
	f.place()
	want, snapshot := describe(t, f.data)["/diary"], t.TempDir()
	check(t, errors.Join(os.Chmod(f.path("diary"), 0o400), os.Chtimes(f.path("diary"), time.Time{}, time.Unix(1e9, 0))))
	live := describe(t, f.data)["/diary"]
	check(t, os.Link(f.path("diary"), filepath.Join(snapshot, "diary")))
	if got := f.restore(snapshot, false); got.Failed.Count != 0 || describe(t, snapshot)["/diary"] != want {
		t.Errorf("%+v", got)
	}
	if got := describe(t, f.data)["/diary"]; got != live {
		t.Errorf("the file outside is %s, and was %s", got, live)
	}
}

func TestOverwritingKeepsHardLinksTogether(t *testing.T) {
	f := newFixture(t, 2)
	f.write("a", []byte("right"))
	check(t, errors.Join(os.Link(f.path("a"), f.path("b")), os.Link(f.path("a"), f.path("c"))))
	f.place()
	target := filepath.Join(t.TempDir(), "back")
	f.restore(target, false)
	check(t, os.WriteFile(filepath.Join(target, "b"), []byte("wrong"), 0))
	f.restore(target, true)
	if got, want := describe(t, target), describe(t, f.data); !maps.Equal(got, want) {
		t.Errorf("restored\n%q\nwant\n%q", got, want)
	}
}

func TestRestoreKeepsApartFilesOfTwoDisksWithOneStamp(t *testing.T) {
	f := newFixture(t, 2)
	one, two := f.write("one", []byte("one")), f.write("two", []byte("two"))
	f.place()
	files := []File{
		{Path: "/disks/one/a", ID: one}, {Path: "/disks/one/b", ID: one},
		{Path: "/disks/two/a", ID: two}, {Path: "/disks/two/b", ID: two},
		{Path: "/disks/two2/a", ID: two, Device: 1}, {Path: "/disks/two2/b", ID: two, Device: 1},
	}
	check(t, f.mergeManifest(func(visit func(File) error) (err error) {
		for _, file := range files {
			file.Size, file.Stamp, file.Linked = 3, "1-1-1", true
			err = errors.Join(err, visit(file))
		}
		return err
	}))
	target := t.TempDir()
	must(f.Restore(t.Context(), "/disks", target, Restoring{Fetcher: f.how.Fetcher}))
	for _, file := range files {
		name := strings.TrimPrefix(file.Path, "/disks")
		if got, want := describe(t, target)[name], file.ID.String()+" 2"; !strings.HasSuffix(got, want) {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}
