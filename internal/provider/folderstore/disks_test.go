package folderstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// mountPoints makes folders in a new one, and a table in which each is a disk.
func mountPoints(t *testing.T, names ...string) (root string, list func() (mounts, error)) {
	root, err := RealPath(t.TempDir())
	check(t, err)
	table := mounts{"/": "system"}
	for _, name := range names {
		check(t, os.MkdirAll(filepath.Join(root, name), 0o755))
		table[filepath.Join(root, name)] = name
	}
	return root, func() (mounts, error) { return table, nil }
}

func TestPathsAreFollowedToTheirDisks(t *testing.T) {
	ostest.NeedUnix(t, "pipes in folders, and no table of mounts")
	root, list := mountPoints(t, "a", "a/inner", "b")
	for link, target := range map[string]string{
		"a/file": root + "/b/x/file", "a/folder": "../b", "a/chain": "file", "b/back": root + "/a/inner", "a/loop": "loop",
	} {
		check(t, os.Symlink(target, filepath.Join(root, link)))
	}
	disks := newDisks(list)
	for path, want := range map[string]string{
		"a": "a", "a/none/none": "a", "a/inner/file": "a/inner", "a/file": "b", "a/chain": "b",
		"a/folder/file": "b", "a/folder/back/file": "a/inner", "a/loop": "a",
	} {
		if got, err := disks.holding(t.Context(), filepath.Join(root, path)); err != nil || got.name != filepath.Join(root, want) {
			t.Errorf("%s is on %+v, want %s: %v", path, got, want, err)
		}
	}
	table, err := systemMounts()
	if check(t, err); table["/"] == "" {
		t.Errorf("the system's mounts lack the root: %v", table)
	}
}
