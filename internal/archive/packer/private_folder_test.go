package packer_test

import (
	"io"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// The folder gets its mark as from an import with --private that refuses to go on.
func TestPlainFilesAreUploadedFromAPrivateFolderOnlyAfterAnImportWithPublic(t *testing.T) {
	t.Parallel()
	for _, request := range []packer.Request{packertest.Coded(), {PreferCopies: true}} {
		w := packertest.New(t, 8)
		secret, open := w.Add("ward", 30_000)[0], w.Add("open", 30_000)[0]
		w.Check(guard.Note(w.Dir, "trial", w.DataPath("ward")))
		got, err := w.TryPlace(t.Context(), request)
		if w.Check(err); got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "is now private") {
			t.Errorf("place says %+v", got.Failed)
		}
		if len(w.Layouts(secret))+names.Holders(w.Archive, secret) > 0 || len(w.Layouts(open))+names.Holders(w.Archive, open) == 0 {
			t.Fatal("the private file is stored, or the other is not")
		}
		_, err = files.Import(t.Context(), w.Archive, w.DataPath("ward"), files.Importing{Public: true})
		w.Check(err)
		if w.Place(request); len(w.Layouts(secret))+names.Holders(w.Archive, secret) == 0 {
			t.Error("the file is not stored after an import with --public")
		}
	}
}

func TestARoundThatHasBegunOpensNoFileOfAFolderThatBecomesPrivate(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 1)
	folders := []string{"ward", "clinic"}
	ids := append(w.Add(folders[0], 100), w.Add(folders[1], 100)...)
	originals, err := place.FindOriginals(t.Context(), w.Archive, ids, transfer.Copying{})
	w.Check(err)
	for i, id := range ids {
		read := func() error {
			file := originals.At(originals.Paths[id][0], catalog.Item{ID: id, Size: 100}, transfer.OriginalPatience).OpenRange(t.Context(), 0, 100)
			defer file.Close()
			_, err := io.Copy(io.Discard, file)
			return err
		}
		w.Check(read())
		w.Check(guard.Note(w.Dir, "trial", w.DataPath(folders[i])))
		if err := read(); err == nil || !strings.Contains(err.Error(), "is now private") {
			t.Errorf("%s: got %v", folders[i], err)
		}
	}
}
