package provider

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestUploadsReachAnotherFileSystemThanTheScratchFolders(t *testing.T) {
	f, err := OpenFolder(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { rename = os.Rename })
	rename = func(from, to string) error {
		if filepath.Dir(from) == f.scratch() {
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EXDEV}
		}
		return os.Rename(from, to)
	}
	data := bytes.Repeat([]byte{7}, 4*content.GroupSize)
	id, size := content.ID(data), uint64(len(data))
	if err := Put(t.Context(), f, id, size, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	if tree, err := os.ReadFile(f.path(content.TreePath(id))); err != nil || uint64(len(tree)) != content.TreeSize(size) {
		t.Errorf("the tree has %d bytes: %v", len(tree), err)
	}
	if !isIntact(t.Context(), f.path(content.ItemPath(id)), id) {
		t.Error("the item is not intact")
	}
	if left, _ := filepath.Glob(f.path("v1/*/" + scratchPattern)); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}

// Tests have one file system, so this shows only that a copy never leaves v1/items, which may be a mount.
func TestPruneSetsCopiesAsideWithinTheirFileSystem(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100)
	id := d.add(data).ID
	d.prune(data, func() bool {
		if found, _ := filepath.Glob(d.folder.path(itemsDir + "/*/" + id.String())); len(found) != 1 || d.passesChallenge(data) {
			t.Errorf("while it is set aside the copy is served, or is at %q", found)
		}
		return false
	})
	d.expect("put back", data, mesh.Pass, "intact", true)
}

func TestACopyThatAnEarlierReleaseLeftAsideIsPutBack(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100)
	id := d.add(data).ID
	check(t, os.Rename(d.folder.path(content.ItemPath(id)), d.folder.path("v1/aside/"+id.String())))
	check(t, d.folder.health(t.Context()))
	d.expect("put back", data, mesh.Pass, "intact", true)
}
