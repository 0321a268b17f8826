package place

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The pool learns of convictions only from a verdict. It could also read them from the catalog, which it has.
//
// Known issue (harm): While no auditor gives a verdict, `place` warns that it chooses among all providers, and that includes those that
// the archive has convicted. Their copies do not count, so a file has fewer than it asked for until a repair replaces them.
// To avoid it: After that warning, run `repair` once verdicts are back, before you delete the originals.
func TestKnownBugWithNoVerdictAConvictGetsCopies(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	convict := f.Version.Providers()[1]
	convict.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: f.Store.Head().Seq + 1})
	check(t, f.Commit(catalog.Draft{Providers: []catalog.Provider{convict}}))
	if _, convicted := f.Version.Providers()[1].Conviction(); !convicted {
		t.Fatal("the catalog has no conviction")
	}
	f.ImportFiles(3)
	_, err := PlaceWithNames(t.Context(), f.Archive, 2, f.How)
	knownbug.Expect(t, held(f, 1) > 0, "the convict has %d copies, and the error is %v", held(f, 1), err)
}
