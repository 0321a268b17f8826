package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// Tests have one file system, so this shows only that a copy never leaves v1/items, which may be a mount.
func TestPruneSetsCopiesAsideWithinTheirFileSystem(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100)
	id := d.add(data).ID
	d.prune(data, func() bool {
		if found, _ := filepath.Glob(d.inStore(storage.ItemsDir + "/*/" + id.String())); len(found) != 1 || d.passesChallenge(data) {
			t.Errorf("while it is set aside the copy is served, or is at %q", found)
		}
		return false
	})
	d.expect("put back", data, mesh.Pass, "intact", true)
}

func TestACopyThatAnEarlierReleaseLeftAsideIsPutBack(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100)
	id := d.add(data).ID
	check(t, os.Rename(d.inStore(content.ItemPath(id)), d.inStore("v1/aside/"+id.String())))
	check(t, d.folder.Health(t.Context()))
	d.expect("put back", data, mesh.Pass, "intact", true)
}
