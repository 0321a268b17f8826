package auditor

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Auditor 3 is down, and no seal may name the change that auditor 0 has.
func TestAnAuditorGivesUpARivalThatKeepsTheOtherChainFromAQuorum(t *testing.T) {
	c, dir := newCluster(t, nil), t.TempDir()
	give := func(id mesh.AuditorID, from string) {
		if err := os.CopyFS(c.dataDir(id, CatalogDir), os.DirFS(from)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.CopyFS(dir, os.DirFS(c.Dir)); err != nil {
		t.Fatal(err)
	}
	must(must(catalog.Open(dir)).Commit(c.Archive, catalog.Draft{NotBefore: 9000}))
	plain := must(c.Store.Commit(c.Archive, catalog.Draft{NotBefore: 1})).Ref()
	give(0, dir)
	give(1, c.Dir)
	give(2, c.Dir)
	c.start(0, 1, 2)
	c.await(0, Final, 1)
	c.eventually("the chain of the two is adopted", func() bool { return c.head(0).After.Catalog == plain })
	c.progress(0, 1, 2)
}
