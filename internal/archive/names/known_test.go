package names_test

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// These tests are expected to fail, and are skipped when they do.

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
