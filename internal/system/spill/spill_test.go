package spill

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAPageThatTheDiskLosesIsAnErrorAndNotACrash(t *testing.T) {
	key, other, data := [32]byte{1}, [32]byte{2}, bytes.Repeat([]byte{7}, 2<<20)
	for name, spoil := range map[string]func(f *Folder, path string) error{
		"deleted":    func(_ *Folder, path string) error { return os.Remove(path) },
		"no folder":  func(f *Folder, _ string) error { return os.RemoveAll(f.dir) },
		"emptied":    func(_ *Folder, path string) error { return os.Truncate(path, 0) },
		"cut short":  func(_ *Folder, path string) error { return os.Truncate(path, 5000) },
		"zeroed":     func(_ *Folder, path string) error { return os.WriteFile(path, make([]byte, len(data)+4), 0o600) },
		"misplaced":  func(f *Folder, path string) error { return os.Rename(f.path(1, other), path) },
		"unreadable": func(_ *Folder, path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	} {
		f := New(t.TempDir())
		if !f.Put(1, key, data) || !f.Put(1, other, data[1:]) {
			t.Fatal("the data was not stored")
		}
		earlier := f.Get(1, key)
		if err := spoil(f, f.path(1, key)); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(earlier, data) || f.Err() != nil { // a mapped file would end the process here
			t.Fatalf("%s: what was read before the loss is not the data: %v", name, f.Err())
		}
		if got := f.Get(1, key); got != nil || f.Err() == nil {
			t.Errorf("%s: got %d bytes, and the error %v", name, len(got), f.Err())
		}
	}
}

func TestFilesLastUntilTheirGroupIsDroppedOrTheNextRun(t *testing.T) {
	dir, key := filepath.Join(t.TempDir(), "spill"), [32]byte{1}
	files := func() int {
		found, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
		return len(found)
	}
	f := New(dir)
	f.Put(1, key, []byte("one"))
	f.Put(2, key, []byte("two"))
	if f.DropUpTo(1); files() != 1 || f.Get(1, key) != nil || string(f.Get(2, key)) != "two" || f.Get(2, [32]byte{}) != nil || f.Err() != nil {
		t.Errorf("%d files are left, with the error %v", files(), f.Err())
	}
	if New(dir).Get(2, key) != nil || files() != 0 {
		t.Errorf("%d files of the last run are left", files())
	}
}
