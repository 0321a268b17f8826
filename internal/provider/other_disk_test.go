package provider

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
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

// Tests have one file system, so this shows only that prune renames a copy out of v1/items.
//
// Known issue (delay): `prune` fails, and frees nothing, if a store's `v1/items` is a mount of its own.
// To avoid it: Keep a store on one file system.
func TestKnownBugPruneSetsCopiesAsideOnAnotherFileSystem(t *testing.T) {
	f, err := OpenFolder(t.TempDir())
	check(t, err)
	if within, err := filepath.Rel(f.path(itemsDir), f.asidePath(content.ID(nil))); err != nil || filepath.IsLocal(within) {
		t.Fatalf("the known bug did not show: %v", err)
	}
	t.Skip("known bug: if v1/items is a mount of its own, that rename fails")
}
