package files_test

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

func TestWhatHadTheNameOfSomethingSkippedIsDeleted(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	for _, name := range []string{"folder/job", "file", "key", "stays"} {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	wantRestored(f, "", false, "file folder folder/job key stays")
	for _, name := range []string{"folder", "file"} {
		check(t, errors.Join(os.RemoveAll(f.DataPath(name)), syscall.Mkfifo(f.DataPath(name), 0o600)))
	}
	f.Write("key", must(os.ReadFile(f.KeyPath)))
	if got := f.Reimport(); got.Skipped.Count != 3 || got.Deleted.Count != 4 {
		t.Errorf("%+v", got)
	}
	wantRestored(f, "", false, "stays")
	wantRestored(f, "", true, "file folder folder/job key stays")
}

func TestABackupOfTheArchivesFolderPublishesNothingThatOpensTheNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("film", []byte("film"))
	f.Reimport()
	check(t, os.CopyFS(f.DataPath("backup"), os.DirFS(f.Dir)))
	head := must(filepath.Glob(f.DataPath("backup/names/*.names")))[0]
	f.Write("backup/renamed", must(os.ReadFile(head)))
	f.Write("backup/"+names.ConvertedFile, f.Version2(archivetest.FileLine("/private", 1, `"mode":33188`)))
	if got := f.Reimport(); got.Skipped.Count != 5 || got.Refused.Count != 0 {
		t.Errorf("%+v", got)
	}
	for _, path := range []string{head, f.DataPath("backup/names-index/list"), f.DataPath("backup/" + names.ConvertedFile)} {
		if _, err := f.Listed(content.ID(must(os.ReadFile(path)))); err == nil {
			t.Errorf("%s is listed", path)
		}
	}
}

func TestAPackedBackupThatOpensTheNamesIsRefused(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("film", []byte("film"))
	f.Reimport()
	for _, folder := range []string{"names", "names-index"} {
		var packed bytes.Buffer
		for suffix, w := range map[string]interface {
			AddFS(fs.FS) error
			io.Closer
		}{".tar": tar.NewWriter(&packed), ".zip": zip.NewWriter(&packed)} {
			packed.Reset()
			check(t, errors.Join(w.AddFS(os.DirFS(f.Path(folder))), w.Close()))
			f.Write(folder+suffix, packed.Bytes())
		}
	}
	if got := f.Reimport(); got.Refused.Count != 4 || got.NewItems != 0 {
		t.Errorf("%+v", got)
	}
}

// It is not parallel, since it lowers the size of a pack.
func TestAHeadIsRecognizedHoweverManyPacksItHas(t *testing.T) {
	defer func(usual uint64) { nametree.PackSize = usual }(nametree.PackSize)
	nametree.PackSize = 16 << 10
	f := archivetest.NewFixture(t, 0)
	for round, count := range []int{200, 1, 1, 1, 5000} {
		for i := range count {
			f.Write(fmt.Sprint(round, "/", i), fmt.Append(nil, round, i))
		}
		importPaths(f, fmt.Sprint(round))
		head := must(os.ReadFile(must(filepath.Glob(f.Path("names/*.names")))[0]))
		if _, err := intake.Hash(bytes.NewReader(head), uint64(len(head)), nil); !errors.Is(err, intake.ErrSecretKey) {
			t.Errorf("with %d items of names, the search gives %v", len(must(names.Items(f.Archive))), err)
		}
	}
}
