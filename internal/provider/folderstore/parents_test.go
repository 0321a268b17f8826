//go:build linux || windows

package folderstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderCountsAsDeletedOnlyIfItsDiskIsStillThere(t *testing.T) {
	for name, c := range map[string]struct {
		deleted bool
		change  func(disk, dir string) error
	}{
		"untouched":               {false, func(_, _ string) error { return nil }},
		"deleted":                 {true, func(_, dir string) error { return os.Remove(dir) }},
		"deleted with its parent": {true, func(_, dir string) error { return os.RemoveAll(filepath.Dir(dir)) }},
		"renamed":                 {false, func(_, dir string) error { return os.Rename(dir, dir+"~") }},
		"its parent renamed":      {false, func(_, dir string) error { return os.Rename(filepath.Dir(dir), filepath.Dir(dir)+"~") }},
		"unmounted":               {false, func(disk, _ string) error { return errors.Join(os.Rename(disk, disk+"~"), os.Mkdir(disk, 0o755)) }},
		"its mount point removed": {false, func(disk, _ string) error { return os.RemoveAll(disk) }},
	} {
		f, err := Open(t.TempDir())
		media, pathErr := RealPath(t.TempDir())
		disk, dir := filepath.Join(media, "disk"), filepath.Join(media, "disk", "films", "old")
		check(t, errors.Join(err, pathErr, os.MkdirAll(dir, 0o755)))
		f.disks = newDisks(func() (mounts, error) { return mounts{disk: "second"}, nil })
		stamp, err := f.stamp(dir)
		check(t, errors.Join(err, f.noteParents(dir, stamp), c.change(disk, dir)))
		if got := f.wasDeleted(t.Context(), dir, stamp); got != c.deleted {
			t.Errorf("%s: it counts as deleted: %v", name, got)
		}
	}
}
