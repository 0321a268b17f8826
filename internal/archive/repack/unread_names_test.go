package repack_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// rotName flips one bit of the folder's own packs, such that the names of a path cannot be read and those of another can.
func (w *world) rotName(lost, kept string) {
	w.T.Helper()
	readable := func(path string) bool {
		return names.Under(w.Archive, path, func(names.File) error { return nil }) == nil
	}
	packs, err := names.Cached(w.Archive)
	w.Check(err)
	for _, path := range packs {
		sound, err := os.ReadFile(path)
		w.Check(err)
		for at := 0; at < len(sound); at += 64 {
			rotten := bytes.Clone(sound)
			rotten[at] ^= 1
			if w.Check(os.WriteFile(path, rotten, 0o600)); !readable(lost) && readable(kept) {
				return
			}
		}
		w.Check(os.WriteFile(path, sound, 0o600))
	}
	w.T.Fatal("no bit blocks only that path")
}

// addFarTwin gives some bytes a second name, in another node of the names.
func (w *world) addFarTwin(data []byte) (path string) {
	for i := range 40 {
		w.Write(fmt.Sprint("m/", i), nil)
	}
	w.Write("z/twin", data)
	w.Reimport()
	w.Place(packer.Request{})
	return w.DataPath("z/twin")
}

func TestATakedownByPathRefusesWhileAnotherNameOfTheBytesCannotBeRead(t *testing.T) {
	archivetest.LargeNames(t)
	w := newWorld(t)
	old := w.Write("a/named", []byte("old"))
	w.Reimport()
	w.Place(packer.Request{})
	w.Write("a/named", []byte("present"))
	w.rotName(w.addFarTwin([]byte("old")), w.DataPath("a/named"))
	if plan, err := takedown.Find(w.Archive, false, w.DataPath("a/named")); !errors.Is(err, names.ErrMissingPack) {
		t.Errorf("the plan is %+v, %v", plan, err)
	}
	if _, err := takedown.Find(w.Archive, false, old.String()); err != nil {
		t.Errorf("by its ID: %v", err)
	}
}

func TestCopiesStayWhileTheNameThatWantsThemCannotBeRead(t *testing.T) {
	archivetest.LargeNames(t)
	w := newWorld(t)
	id := w.convert(5000)[0]
	twin := w.addFarTwin(w.Bytes[id])
	w.Check(names.SetFolderCode(t.Context(), w.Archive, w.DataPath("z"), settings.WholeCopies))
	w.Place(packertest.Coded())
	w.rotName(twin, w.Paths[id])
	w.audit()
	if got, err := w.tryTidy(t.Context()); err != nil || got.Unfreed.Count == 0 || len(w.Item(id).Holders) != 2 {
		t.Errorf("the item has the holders %v, and the report is %+v, %v", w.Item(id).Holders, got.Unfreed, err)
	}
}

func TestNamesThatAnotherFolderHasSignedAreOpenedOrAnError(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.Add("data", 5000)
	forget := w.KeepNames()
	id := w.Write("data/theirs", []byte("theirs"))
	_, err := files.ImportFolder(t.Context(), w.Archive, w.Data)
	w.Check(errors.Join(err, w.Close()))
	count := func() (n int, err error) {
		forget()
		err = names.FilesOf(w.Archive, []mesh.ItemID{id}, func(names.File) error { n++; return nil })
		return n, err
	}
	if n, err := count(); n != 1 || err != nil {
		t.Errorf("with the key the item has %d names: %v", n, err)
	}
	w.Secret, w.KeyPath = nil, filepath.Join(t.TempDir(), "absent")
	if _, err := count(); !names.IsUnread(err) {
		t.Errorf("without the key: %v", err)
	}
	if err := names.KnownFilesOf(w.Archive, []mesh.ItemID{id}, func(names.File) error { return nil }); err != nil {
		t.Errorf("a search for sources: %v", err)
	}
}
