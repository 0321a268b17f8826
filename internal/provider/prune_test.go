package provider

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestPruningSparesLinksAndNewUploads(t *testing.T) {
	d := start(t, nil)
	gone, again, recent, linked := randomBytes(1, 40_000), randomBytes(2, 40_000), randomBytes(3, 100), randomBytes(4, 100)
	own := filepath.Join(t.TempDir(), "own")
	check(t, os.WriteFile(own, linked, 0o600))
	check(t, d.folder.link(t.Context(), content.ID(linked), original{name: own}))
	before := time.Now().Add(-time.Hour)
	for _, data := range [][]byte{gone, again} {
		id := d.add(data).ID
		for _, path := range []string{d.folder.path(content.ItemPath(id)), d.folder.path(content.TreePath(id)), own} {
			check(t, os.Chtimes(path, time.Time{}, before.Add(-time.Hour)))
		}
	}
	d.add(recent)
	ids, err := d.folder.Copies(before)
	if check(t, err); len(ids) != 2 || !slices.Contains(ids, content.ID(gone)) || !slices.Contains(ids, content.ID(again)) {
		t.Fatalf("the old copies are %v", ids)
	}

	d.add(again)
	for i, data := range [][]byte{gone, again, recent, linked} {
		_, removed, err := d.folder.Remove(content.ID(data), before)
		if check(t, err); removed != (i == 0) || removed == (d.serves(data) == mesh.Pass) {
			t.Errorf("item %d: removed is %v, and a read gives %v", i, removed, d.serves(data))
		}
	}
	if _, err := os.Stat(d.folder.path(content.TreePath(content.ID(gone)))); !isMissing(err) {
		t.Errorf("the tree file is left: %v", err)
	}
}
