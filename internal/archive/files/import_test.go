package files_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pierrec/lz4/v4"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

func TestNoSecretKeyIsImportedOrUploaded(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("snapshot/notes.txt", must(os.ReadFile(f.Path(archive.KeyFile))))
	f.Write("snapshot/film", []byte("film"))
	check(t, meshtest.Key("auditor").Save(f.DataPath("north")))
	if got := f.Reimport(); got.Skipped.Count != 2 || got.Unreadable.Count != 0 || got.NewItems != 1 {
		t.Errorf("%+v", got)
	}
	f.WantNames("snapshot/film")
}

// backupWithKey returns a gzip file of 100 KiB of noise and the archive's key.
func backupWithKey(f *archivetest.Fixture) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(io.CopyN(w, rand.NewChaCha8([32]byte{}), 100<<10))
	must(w.Write(bytes.Repeat(must(os.ReadFile(f.Path(archive.KeyFile))), 50)))
	check(f.T, w.Close())
	return packed.Bytes()
}

func TestABackupThatHoldsAKeyIsRefused(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("backup.gz", backupWithKey(f))
	if got := f.Reimport(); got.Refused.Count != 1 || got.NewItems != 0 {
		t.Errorf("%+v", got)
	}
	f.WantNames("")
}

func TestAKeyThatAnEarlierReleaseListedIsReportedAndNeverUploaded(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	backup := backupWithKey(f)
	id, path := f.Write("backup.gz", backup), f.DataPath("backup.gz")
	check(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
	manifest := fmt.Sprintf(`{"manifest_version":3,"revision":7}
{"path":%q,"id":"%s","size":%d,"mode":33188,"modified":1000000000000000000,"stamp":%q,"revision":7}
`, path, id, len(backup), stamp.Of(path, must(os.Stat(path))))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), []byte(manifest), 0o600))
	check(t, f.Begin())
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: uint64(len(backup))})}))

	got := must(place.Place(t.Context(), f.Archive, 1, f.How))
	if got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "secret key") {
		t.Errorf("place: %+v", got)
	}
	f.WantCopies(0, id)
	if got := f.Reimport(); got.Refused.Count != 1 || !strings.Contains(got.Refused.First[0].Why, id.String()) {
		t.Errorf("import: %+v", got)
	}
	f.WantNames("backup.gz")
}

// A meddler is a context that runs a function when it is first watched, which HashFile
// does between opening a file and reading it.
type meddler struct {
	context.Context
	meddle func()
}

func (m meddler) Done() <-chan struct{} { m.meddle(); return nil }

func TestAFileThatIsWrittenToWhileItIsReadIsNotListed(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "file")
	check(t, errors.Join(os.WriteFile(path, []byte("old"), 0o600), os.Chtimes(path, time.Time{}, time.Unix(1e9, 0))))
	ctx := meddler{context.Background(), func() { check(t, os.WriteFile(path, []byte("new"), 0)) }}
	wantError(t, files.HashFile(ctx, &names.File{Path: path, Size: 3}), "changed while it was read")
}

// importedByAnEarlierRelease returns an archive whose converted names say that two files were searched. The second has a key after some text.
func importedByAnEarlierRelease(t *testing.T, text int, pack func([]byte) []byte) *archivetest.Fixture {
	f := archivetest.NewFixture(t, 0)
	manifest := []byte(`{"manifest_version":3}`)
	for _, file := range []struct {
		name string
		data []byte
	}{{"a", []byte("no key")}, {"backup", append(bytes.Repeat([]byte("\n"), text), must(os.ReadFile(f.Path(archive.KeyFile)))...)}} {
		packed := pack(file.data)
		id, path, size := f.Write(file.name, packed), f.DataPath(file.name), uint64(len(packed))
		check(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		line := names.File{Path: path, ID: id, Size: size, Mode: 0o100644, Modified: 1e18, Stamp: stamp.Of(path, must(os.Stat(path))), Searched: true, Revision: 1}
		manifest = append(append(manifest, '\n'), must(json.Marshal(line))...)
	}
	f.UseManifest(manifest)
	check(t, names.Upgrade(t.Context(), f.Archive, false))
	check(t, names.Confirm(t.Context(), f.Archive, f.Data)) // as the imports of the fifth release do
	return f
}

func inLZ4(data []byte) []byte {
	var packed bytes.Buffer
	w := lz4.NewWriter(&packed)
	must(w.Write(data))
	must(0, w.Close())
	return packed.Bytes()
}

func TestAKeyThatAnEarlierSearchMissedIsReportedByEveryImport(t *testing.T) {
	t.Parallel()
	for _, f := range []*archivetest.Fixture{importedByAnEarlierRelease(t, 0, inLZ4), importedByAnEarlierRelease(t, 2<<20, bytes.Clone)} {
		for range 2 {
			if got := f.Reimport(); got.Refused.Count != 1 || got.Files != 1 {
				t.Errorf("got %+v", got)
			}
		}
		check(t, names.Read(f.Archive, names.Newest, func(v names.View) error {
			return v.Under(f.DataPath("a"), func(file names.File) error {
				if file.SearchVersion == 0 {
					t.Error("the file with no key would be read by every import")
				}
				return nil
			})
		}))
	}
}
