package names_test

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Nothing shows whether the newer manifest dropped the name, or descends from a copy that never had it. See journal/limits/old-manifests.md.
//
// Limit (earlier): A name that was dropped from a manifest of version 1 or 2 can come back if an older copy of that manifest is merged.
// That takes a link, a folder or a file whose bytes have another name, which the first release imported, or of whose import no name is left.
// To avoid it: Drop it again.
func TestLimitABackupBringsBackANameThatAnEarlierReleaseDropped(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	kept := archivetest.FileLine("/kept", 1, `"mode":33188`)
	f.StoreManifest(f.Version2(kept))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(archivetest.FileLine("/dropped", 1, `"mode":33188`), kept), 0o600))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	_, err := names.Resolve(f.Archive, f.DataPath("dropped"))
	knownbug.Expect(t, err == nil, "the name is back")
}

// Limit (earlier): If a folder in a manifest of version 1 or 2 becomes a link before it is imported again,
// `restore` of that path gives its old files. That takes one that was first imported without the folder above it.
// To avoid it: Run `import` once after upgrading.
func TestLimitAFolderThatVersion2ImportedByItselfKeepsItsOldFilesOnceItIsALink(t *testing.T) {
	t.Parallel()
	got := folderThatBecomesALink(t, false, "cur")
	knownbug.Expect(t, got != "/cur", "the tree is %q", got)
}
