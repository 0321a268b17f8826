package folderstore

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// On a full ext4 disk, a rename into an empty folder succeeds, and making a folder does not.
func TestPruningNeedsNoNewFolder(t *testing.T) {
	dir := t.TempDir()
	for _, store := range []string{"a new store", "a store of an earlier release"} {
		f, err := Open(dir)
		if err == nil {
			_, err = storage.Claim(t.Context(), f, true)
		}
		if err == nil {
			err = os.Remove(f.path(aside.Dir))
		}
		if err != nil {
			t.Fatalf("%s: %v", store, err)
		}
	}
}

func TestACopyOnALinkedDiskIsPrunedAndIsPutBackAfterACrash(t *testing.T) {
	ostest.NeedLinks(t)
	f, err := Open(t.TempDir())
	check(t, err)
	data, disk := []byte("a copy"), filepath.Join(t.TempDir(), "disk")
	id := content.ID(data)
	check(t, storage.Put(t.Context(), f, id, uint64(len(data)), bytes.NewReader(data)))
	fan := filepath.Dir(f.path(content.ItemPath(id)))
	check(t, os.Rename(fan, disk))
	check(t, os.Symlink(disk, fan))
	real := aside.Rename
	t.Cleanup(func() { aside.Rename = real })
	aside.Rename = func(from, to string) error {
		if within(from, fan) != within(to, fan) {
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EXDEV}
		}
		return real(from, to)
	}
	remove := func(elsewhere func() bool) bool {
		files, err := f.Files()
		check(t, err)
		pruner, err := f.Pruner(t.Context())
		check(t, err)
		defer pruner.Close()
		_, removed, _ := pruner.Remove(id, files[id].Written, elsewhere)
		return removed
	}

	remove(func() bool { // the disk goes away, so nothing can be put back
		if _, err := f.ModifiedAside(id); err != nil || f.verify(t.Context(), id, f.copyPath(id)) == nil {
			t.Errorf("the copy is not set aside: %v", err)
		}
		check(t, os.Rename(disk, disk+" is away"))
		return false
	})
	check(t, aside.Recover(prunedFolder{f}))
	check(t, os.Rename(disk+" is away", disk))
	check(t, aside.Recover(prunedFolder{f}))
	check(t, f.verify(t.Context(), id, f.copyPath(id)))

	removed := remove(func() bool { return true })
	copies, _ := filepath.Glob(filepath.Join(disk, "*", "*"))
	notes, _ := filepath.Glob(f.path(aside.Dir + "/*/*"))
	if !removed || len(copies)+len(notes) > 0 {
		t.Errorf("removed: %v; %q and %q are left", removed, copies, notes)
	}
}
