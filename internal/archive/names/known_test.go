package names_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// These tests are expected to fail, and are skipped when they do.

// Known issue (harm): `import` misses a secret key inside a compressed file, or one of over 64 KiB, so `place`
// publishes it.
// To avoid it: Import no backup that holds a key.
func TestKnownBugASecretKeyInACompressedFileIsImported(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write(must(os.ReadFile(f.Path(archive.KeyFile))))
	check(t, errors.Join(err, w.Close()))
	f.Write("backup.gz", packed.Bytes())
	if f.Reimport().NewItems == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the key is listed, and place would publish it")
}

// Known issue (harm): If `import` or `drop` reaches no provider, it warns and exits 0, and `recover` lacks that
// edit.
// To avoid it: Run `place`.
func TestKnownBugRecoverLacksAnEditThatReachedNoProvider(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(1)
	placeTwoCopies(f)
	f.Write("later", []byte("later"))
	f.Reimport()
	f.SetDown(true, 0, 1)
	_, _ = place.UpdateNames(t.Context(), f.Archive, f.How) // import only warns of this
	f.SetDown(false, 0, 1)
	files := 0
	check(t, names.Files(must(f.RecoverWith(f.Secret)), func(file names.File) error {
		if file.Path == f.DataPath("later") {
			files++
		}
		return nil
	}))
	if files > 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the recovered folder lacks the name")
}

// Known issue (harm): A retired archive key reads the names that were stored under it, from any provider that has
// not pruned them.
func TestKnownBugARetiredKeyReadsTheNamesThatWereStoredUnderIt(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(1)
	placeTwoCopies(f)
	head, _ := f.StoredNames()
	retired, next, path := sealed.KeyOf(f.Secret), meshtest.Key("next"), f.CopyPath(f.Item(head).Holders[0].Provider, head)
	check(t, f.RotateKey(next))
	if _, err := retired.OpenHead(must(os.ReadFile(path))); err != nil {
		t.Fatal("the known bug did not show:", err)
	}
	t.Skip("known bug: until it prunes them, a provider serves names that the retired key opens")
}

// Nothing shows whether the newer manifest dropped the name, or descends from a copy that never had it.
//
// Known issue (delay): A name that an earlier release dropped comes back if an older copy of the manifest is merged.
// To avoid it: Drop it again.
func TestKnownBugABackupBringsBackANameThatAnEarlierReleaseDropped(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	kept := archivetest.FileLine("/kept", 1, `"mode":33188`)
	storeAsItIs(f, f.Version2(kept))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(archivetest.FileLine("/dropped", 1, `"mode":33188`), kept), 0o600))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	if _, err := names.Resolve(f.Archive, f.DataPath("dropped")); err != nil {
		t.Fatal("the known bug did not show:", err)
	}
	t.Skip("known bug: the name is back")
}
