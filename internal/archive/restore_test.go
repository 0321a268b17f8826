package archive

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

func (f *fixture) place() {
	f.t.Helper()
	f.reimport()
	if got := must(f.PlaceWithNames(f.t.Context(), 2, f.how)); got.Failed.Count > 0 || got.NamesFailed != "" {
		f.t.Fatalf("%+v", got)
	}
}

func (f *fixture) restore(target string, overwrite bool) *Restored {
	return must(f.Restore(f.t.Context(), f.data, target, Restoring{Fetcher: f.how.Fetcher, Overwrite: overwrite}))
}

func TestRestoreGivesBackTheFolderAsItWas(t *testing.T) {
	f := newFixture(t, 3)
	for i, name := range []string{"empty", "a.txt", "a/b/c", "a/run", "not\xffUTF-8/new\nline", strings.Repeat("x", 255)} {
		f.write(name, bytes.Repeat([]byte(name), i*3000))
	}
	f.write("same", bytes.Repeat([]byte("a.txt"), 3000))
	check(t, errors.Join(
		os.Mkdir(f.path("bare"), 0o710), os.Chmod(f.path("a/run"), 0o555), os.Chmod(f.path("a/b"), 0o750),
		os.Symlink("../a.txt", f.path("a/up")), os.Symlink("/no\xfe/where", f.path("dangling")), os.Link(f.path("a/run"), f.path("hard")),
		os.Chtimes(f.path("a/b/c"), time.Time{}, time.Unix(1e9, 123)),
	))
	f.place()
	f.hosts[0].down.Store(true)
	target := filepath.Join(t.TempDir(), "new", "place")
	for _, present := range []uint64{0, 8} {
		if got := f.restore(target, false); got.Files != 8 || got.Links != 2 || got.Present != present || got.Failed.Count != 0 {
			t.Errorf("%+v", got)
		}
		if got, want := describe(t, target), describe(t, f.data); !maps.Equal(got, want) {
			t.Errorf("restored\n%q\nwant\n%q", got, want)
		}
	}

	one := t.TempDir()
	must(f.Restore(t.Context(), f.path("a.txt"), one, Restoring{Fetcher: f.how.Fetcher}))
	must(f.Restore(t.Context(), f.path("a"), one, Restoring{Fetcher: f.how.Fetcher}))
	if got := describe(t, one); len(got) != 6 || got["/a.txt"] == "" || got["/b/c"] == "" {
		t.Errorf("a file and a subfolder gave %q", got)
	}
	_, err := f.Restore(t.Context(), f.path("a.t"), one, Restoring{})
	wantError(t, err, "nothing was imported under")
}

func TestRestoreResumesAndOverwritesOnlyWhenTold(t *testing.T) {
	f := newFixture(t, 2)
	const size = 6 << 20
	f.write("large", bytes.Repeat([]byte("123"), size/3))
	f.place()
	target := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	f.Progress = func(_, _ uint64) { interrupt() }
	first, err := f.Restore(ctx, f.data, target, Restoring{Fetcher: f.how.Fetcher})
	if _, absent := os.Stat(filepath.Join(target, "large")); !errors.Is(err, context.Canceled) || absent == nil || first.Bytes == 0 {
		t.Fatalf("%+v, %v", first, err)
	}
	if rest := f.restore(target, false); first.Bytes+rest.Bytes != size || len(describe(t, target)) != 2 {
		t.Errorf("%d bytes, and then %+v", first.Bytes, rest)
	}

	mine := bytes.Repeat([]byte("x"), size)
	check(t, os.WriteFile(filepath.Join(target, "large"), mine, 0o644))
	if got := f.restore(target, false); got.Failed.Count != 1 || !bytes.Equal(must(os.ReadFile(filepath.Join(target, "large"))), mine) {
		t.Errorf("over another file: %+v", got)
	}
	if f.restore(target, true); describe(t, target)["/large"] != describe(t, f.data)["/large"] {
		t.Error("it was not overwritten")
	}
}

func TestRestoreNeverWritesOutsideItsTarget(t *testing.T) {
	f := newFixture(t, 2)
	id := f.write("file", []byte("data"))
	f.write("folder/file", []byte("data"))
	f.place()
	outside := t.TempDir()
	victim, target := filepath.Join(outside, "file"), filepath.Join(outside, "target")
	check(t, errors.Join(os.WriteFile(victim, []byte("mine"), 0o400), os.Mkdir(target, 0o755),
		os.Symlink("..", filepath.Join(target, "folder")), os.Symlink(victim, filepath.Join(target, "file"))))
	check(t, f.mergeManifest(func(visit func(File) error) error {
		return errors.Join(
			visit(File{Path: f.data + "/../", Mode: 0o777}), visit(File{Path: f.data + "/../new", ID: id, Size: 4}),
			visit(File{Path: f.data + "/out", Link: outside}), visit(File{Path: f.data + "/out/file", Link: "x"}),
		)
	}))
	inTarget := func(path, _ string) bool { return strings.HasPrefix(path, "/target") }
	before := describe(t, outside)
	maps.DeleteFunc(before, inTarget)
	for _, overwrite := range []bool{false, true} {
		got, after := f.restore(target, overwrite), describe(t, outside)
		if maps.DeleteFunc(after, inTarget); !maps.Equal(before, after) || got.Failed.Count < 4 {
			t.Errorf("outside is %q, and was %q: %+v", after, before, got)
		}
	}
}

func TestARestoreOutlastsThePruningOfItsCatalog(t *testing.T) {
	f := newFixture(t, 2)
	for i := range 3 { // each leaves files of its own in the catalog
		f.importFiles(30 * (i + 1))
		f.place()
	}
	a := must(Open(f.dir, ""))
	a.Progress = func(_, _ uint64) { check(t, os.RemoveAll(a.Path(CatalogDir))) }
	if got := must(a.Restore(t.Context(), f.data, t.TempDir(), Restoring{Fetcher: f.how.Fetcher, Parallel: 1})); got.Files != 90 {
		t.Errorf("%+v", got)
	}
}
