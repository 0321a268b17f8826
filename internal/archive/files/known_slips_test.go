package files_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bugs/private/private-import-over-waiting-plain-files.md.
//
// Known issue (harm): If a folder is imported in the clear by mistake, and then with `--private` under an `--as` name that is private already, `place` uploads the plain files with no warning.
// So it does if the mistaken import went through a bind mount, or if `place` is run although `import --private` has refused.
// To avoid it: After such a mistake, `drop --recursive` the plain import before any `place`.
func TestKnownBugASecondFolderUnderAPrivateNameLeavesItsPlainFilesWaiting(t *testing.T) {
	t.Parallel()
	w, secret := newWard(t), []byte("third secret")
	how := w.how()
	how.As = "/study"
	must(files.Import(t.Context(), w.Archive, w.dir, how))
	w.place()
	w.Write("later/a", secret)
	w.Write("later/sub/b", secret)
	must(files.Import(t.Context(), w.Archive, w.DataPath("later"), files.Importing{}))
	_, err := files.Import(t.Context(), w.Archive, w.DataPath("later"), how)
	w.place()
	item, _, _ := w.Version.Item(content.ID(secret))
	knownbug.Expect(t, err == nil && len(item.Holders) > 0, "the private import gives %v, and the plain file has %d holders", err, len(item.Holders))
}

// See journal/bugs/private/moved-folder-draft-was-signed.md.
//
// Known issue (harm): If an import in the clear is interrupted, and its folder is moved, replaced by a new one and then imported with `--private`, the hashes of the plain files get into the public catalog.
// To avoid it: Import the folder with `--private` before you move it.
func TestKnownBugAnInterruptedImportOfAMovedAndReplacedFolderIsSigned(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.Write("zebra", []byte("for anyone"))
	if importUntil(t, w.Archive, w.Data, 3) {
		t.Fatal("the import was not interrupted")
	}
	check(t, os.Rename(w.dir, w.dir+"-moved"))
	check(t, os.MkdirAll(filepath.Join(w.dir, "sub"), 0o755))
	must(files.Import(t.Context(), w.Archive, w.dir+"-moved", w.how()))
	_, listed, _ := w.Version.Item(content.ID([]byte("first secret")))
	knownbug.Expect(t, listed, "the plain file is listed: %t", listed)
}

// See journal/bugs/names/bind-mount-marked-all-deleted.md.
//
// Known issue (harm): If a folder is bind-mounted under its own last name, and its parent is mounted there by mistake, `import` marks its files as deleted and takes the parent's other folders.
// To avoid it: Put a `.auditmesh-source` in the folder.
func TestKnownBugABindMountOfTheParentCountsAsTheSameSource(t *testing.T) {
	f, part := archivetest.NewFixture(t, 0), "/srv/data"
	mountAt(f, "disk", "disk")
	files.Bind(t, filepath.Join(must(filepath.EvalSymlinks(f.Data)), "disk", "data"), &part)
	f.Write("disk/data/a", []byte("a"))
	importPaths(f, "disk/data")
	part = "/srv"
	check(t, os.Remove(f.DataPath("disk/data/a")))
	f.Write("disk/data/payroll/salaries", []byte("salaries"))
	got := importPaths(f, "disk/data")
	knownbug.Expect(t, got.Deleted.Count == 1 && got.NewItems == 1, "the import says %+v", got)
}
