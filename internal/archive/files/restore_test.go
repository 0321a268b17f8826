package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// describe returns all that a restore must keep of a folder, by path.
func describe(t *testing.T, root string) map[string]string {
	all := map[string]string{}
	check(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		info := must(entry.Info())
		what, _ := os.Readlink(path)
		if info.Mode().IsRegular() {
			what = fmt.Sprint(content.ID(must(os.ReadFile(path))), info.Sys().(*syscall.Stat_t).Nlink)
		}
		all[strings.TrimPrefix(path, root)] = fmt.Sprint(info.Mode(), info.ModTime().UnixNano(), what)
		return err
	}))
	return all
}

func placeTwoCopies(f *archivetest.Fixture) {
	f.T.Helper()
	f.Reimport()
	if got := must(place.PlaceWithNames(f.T.Context(), f.Archive, 2, f.How)); got.Failed.Count > 0 || got.NamesFailed != "" {
		f.T.Fatalf("%+v", got)
	}
}

func restore(f *archivetest.Fixture, target string, overwrite bool) *files.Restored {
	return must(files.Restore(f.T.Context(), f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher, Overwrite: overwrite}))
}

func TestRestoreGivesBackTheFolderAsItWas(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	for i, name := range []string{"empty", "a.txt", "a/b/c", "a/run", "not\xffUTF-8/new\nline", strings.Repeat("x", 255)} {
		f.Write(name, bytes.Repeat([]byte(name), i*3000))
	}
	f.Write("same", bytes.Repeat([]byte("a.txt"), 3000))
	check(t, errors.Join(
		os.Mkdir(f.DataPath("bare"), 0o710), os.Chmod(f.DataPath("a/run"), 0o555), os.Chmod(f.DataPath("a/b"), 0o750),
		os.Symlink("../a.txt", f.DataPath("a/up")), os.Symlink("/no\xfe/where", f.DataPath("dangling")), os.Link(f.DataPath("a/run"), f.DataPath("hard")),
		os.Chtimes(f.DataPath("a/b/c"), time.Time{}, time.Unix(1e9, 123)),
	))
	placeTwoCopies(f)
	f.Hosts[0].Down.Store(true)
	target := filepath.Join(t.TempDir(), "new", "place")
	for _, present := range []uint64{0, 8} {
		if got := restore(f, target, false); got.Files != 8 || got.Links != 2 || got.Present != present || got.Failed.Count != 0 {
			t.Errorf("%+v", got)
		}
		if got, want := describe(t, target), describe(t, f.Data); !maps.Equal(got, want) {
			t.Errorf("restored\n%q\nwant\n%q", got, want)
		}
	}

	one := t.TempDir()
	must(files.Restore(t.Context(), f.Archive, f.DataPath("a.txt"), one, files.Restoring{Fetcher: f.How.Fetcher}))
	must(files.Restore(t.Context(), f.Archive, f.DataPath("a"), one, files.Restoring{Fetcher: f.How.Fetcher}))
	if got := describe(t, one); len(got) != 6 || got["/a.txt"] == "" || got["/b/c"] == "" {
		t.Errorf("a file and a subfolder gave %q", got)
	}
	_, err := files.Restore(t.Context(), f.Archive, f.DataPath("a.t"), one, files.Restoring{})
	wantError(t, err, "nothing was imported under")
}

func TestRestoreResumesAndOverwritesOnlyWhenTold(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	const size = 6 << 20
	f.Write("large", bytes.Repeat([]byte("123"), size/3))
	placeTwoCopies(f)
	target := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	f.Progress = func(_, _ uint64) { interrupt() }
	first, err := files.Restore(ctx, f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher})
	if _, absent := os.Stat(filepath.Join(target, "large")); !errors.Is(err, context.Canceled) || absent == nil || first.Bytes == 0 {
		t.Fatalf("%+v, %v", first, err)
	}
	if rest := restore(f, target, false); first.Bytes+rest.Bytes != size || len(describe(t, target)) != 2 {
		t.Errorf("%d bytes, and then %+v", first.Bytes, rest)
	}

	mine := bytes.Repeat([]byte("x"), size)
	check(t, os.WriteFile(filepath.Join(target, "large"), mine, 0o644))
	if got := restore(f, target, false); got.Failed.Count != 1 || !bytes.Equal(must(os.ReadFile(filepath.Join(target, "large"))), mine) {
		t.Errorf("over another file: %+v", got)
	}
	if restore(f, target, true); describe(t, target)["/large"] != describe(t, f.Data)["/large"] {
		t.Error("it was not overwritten")
	}
}

func TestRestoreNeverWritesOutsideItsTarget(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.Write("file", []byte("data"))
	f.Write("folder/file", []byte("data"))
	placeTwoCopies(f)
	outside := t.TempDir()
	victim, target := filepath.Join(outside, "file"), filepath.Join(outside, "target")
	check(t, errors.Join(os.WriteFile(victim, []byte("mine"), 0o400), os.Mkdir(target, 0o755),
		os.Symlink("..", filepath.Join(target, "folder")), os.Symlink(victim, filepath.Join(target, "file"))))
	f.PutNames(
		names.File{Path: f.Data + "/../", Mode: 0o777}, names.File{Path: f.Data + "/../new", ID: id, Size: 4},
		names.File{Path: f.Data + "/out", Link: outside}, names.File{Path: f.Data + "/out/file", Link: "x"},
	)
	inTarget := func(path, _ string) bool { return strings.HasPrefix(path, "/target") }
	before := describe(t, outside)
	maps.DeleteFunc(before, inTarget)
	for _, overwrite := range []bool{false, true} {
		got, after := restore(f, target, overwrite), describe(t, outside)
		if maps.DeleteFunc(after, inTarget); !maps.Equal(before, after) || got.Failed.Count < 4 {
			t.Errorf("outside is %q, and was %q: %+v", after, before, got)
		}
	}
}

func TestARestoreOutlastsThePruningOfItsCatalog(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	for i := range 3 { // each leaves files of its own in the catalog
		f.ImportFiles(30 * (i + 1))
		placeTwoCopies(f)
	}
	a := must(archive.Open(f.Dir, ""))
	a.Progress = func(_, _ uint64) { check(t, os.RemoveAll(a.Path(archive.CatalogDir))) }
	if got := must(files.Restore(t.Context(), a, f.Data, t.TempDir(), files.Restoring{Fetcher: f.How.Fetcher, Parallel: 1})); got.Files != 90 {
		t.Errorf("%+v", got)
	}
}
