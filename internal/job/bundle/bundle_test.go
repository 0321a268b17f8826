package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func manifestOf(t *testing.T, seed string, files ...File) *job.Manifest {
	set, err := New(files...)
	if err != nil {
		t.Fatal(err)
	}
	return set.Manifest(job.Part{Size: 1}, seed)
}

func TestSmallFilesSharePartsAndALargeOneKeepsItsOwn(t *testing.T) {
	files := []File{{Name: "reference", Data: bytes.Repeat([]byte("abc"), job.PartBytes/2)}}
	alone := manifestOf(t, "", files...).Parts
	for i := range 5000 {
		files = append(files, File{Name: fmt.Sprint("counts/", i), Data: []byte(fmt.Sprint(i))}, File{Name: fmt.Sprint("script", i), Data: []byte{1}})
	}
	if together := manifestOf(t, "", files...).Parts; len(together) != 4 || !slices.Equal(together[1:3], alone) {
		t.Errorf("the parts are %v, and the large file's own %v", together, alone)
	}
}

func TestTheSeedDependsOnWhatFilesHoldAndNotOnTheirSource(t *testing.T) {
	local := File{Name: "a", Data: []byte("data")}
	seed := manifestOf(t, "", local).Seed
	if manifestOf(t, "", File{Name: "a", Item: content.ID(local.Data), Size: 4}).Seed != seed ||
		manifestOf(t, "", File{Name: "a", Data: []byte("date")}).Seed == seed || manifestOf(t, "1", local).Seed == seed {
		t.Fail()
	}
}

func TestASavedFolderHasAllFilesOrNoneAndNothingLandsOutsideIt(t *testing.T) {
	parent := t.TempDir()
	dir, good := filepath.Join(parent, "out"), []File{{Name: "a/b", Data: []byte("1")}, {Name: "c", Data: []byte{}}}
	for _, bad := range []string{"../escaped", "/escaped", "a/../../escaped", "c", "c/d"} {
		err := Save(dir, append(slices.Clone(good), File{Name: bad}))
		if left, _ := os.ReadDir(parent); err == nil || len(left) > 0 {
			t.Fatalf("%s gave %v, and left %v", bad, err, left)
		}
	}
	if err := errors.Join(os.Mkdir(dir, 0o700), Save(dir, good)); err != nil {
		t.Fatal(err)
	}
	if Save(dir, []File{{Name: "c", Data: []byte("other")}}) == nil {
		t.Error("a folder with files was replaced")
	}
	if got, err := Read(".", dir, 1); err != nil || !reflect.DeepEqual(got, good) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := Read(".", dir, 0); err == nil {
		t.Error("a folder over the limit was read")
	}
	if os.Symlink(filepath.Join(dir, "c"), filepath.Join(dir, "link")) == nil {
		if _, err := Read(".", dir, 100); err == nil {
			t.Error("a link was followed")
		}
	}
}

func TestAFileWithASecretKeyIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.key")
	if err := meshtest.Key("client").Save(path); err != nil {
		t.Fatal(err)
	}
	files, err := Read("project", filepath.Dir(path), 1<<20)
	if err == nil {
		_, err = New(files...)
	}
	if !errors.Is(err, intake.ErrSecretKey) || !strings.Contains(err.Error(), "project/client.key") {
		t.Errorf("got %v", err)
	}
}

func TestAnEmptyFolderThatGetsFilesIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	before, _ := os.Stat(dir)
	if err := Save(dir, []File{{Name: "a"}, {Name: "a/b"}}); err == nil || CheckUnused(dir) != nil {
		t.Fatalf("it gave %v, or left files", err)
	}
	err := Save(dir, []File{{Name: "a/b"}, {Name: "c"}})
	after, _ := os.Stat(dir)
	if entries, _ := os.ReadDir(dir); err != nil || !os.SameFile(before, after) || after.Mode() != before.Mode() || len(entries) != 2 {
		t.Errorf("the folder has mode %v and %v: %v", after.Mode(), entries, err)
	}
}

func TestFilesAreSavedAndReadWhereTheShellLooks(t *testing.T) {
	top := t.TempDir()
	if err := errors.Join(os.MkdirAll(top+"/disk/project", 0o700), os.Symlink(top+"/disk/project", top+"/link")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(top + "/link")
	files := []File{{Name: "a", Data: []byte("1")}}
	err := Save("../new/out", files)
	if got, errRead := Read(".", top+"/link/../new/out", 1); !reflect.DeepEqual(got, files) {
		t.Errorf("got %v: %v", got, errors.Join(err, errRead))
	}
}

func TestOnlyTheEmptyFoldersOfAMountAreListed(t *testing.T) {
	dir := t.TempDir()
	if err := Save(dir, []File{{Name: "a/b/file"}, {Name: "a/c", Folder: true}, {Name: "d/e", Folder: true}, {Name: "d.f", Folder: true}}); err != nil {
		t.Fatal(err)
	}
	files, errFull := Read("in", dir, 0)
	empty, errEmpty := Read("none", dir+"/d.f", 0)
	set, err := New(slices.Concat(files, empty, []File{{Name: "in/d.f/added"}})...)
	if err := errors.Join(err, errFull, errEmpty); err != nil {
		t.Fatal(err)
	}
	if got, _ := job.EmptyFoldersField.Get(set.DatedManifest(job.Part{}, "").Fields); !slices.Equal(got, []string{"in/a/c", "in/d/e", "none"}) {
		t.Errorf("got %q", got)
	}
	for _, name := range []string{"file", "file/folder"} {
		if _, err := New(File{Name: "file"}, File{Name: name, Folder: true}); err == nil {
			t.Errorf("%s is both a file and a folder", name)
		}
	}
}
