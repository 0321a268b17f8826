package files_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestWhatWasDroppedStaysDroppedUntilItIsBroughtBack(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"ID", "path", "folder"} {
		f := archivetest.NewFounded(t)
		id := f.Write("set/private", []byte("private"))
		f.Write("stays", []byte("stays"))
		placeTwoCopies(f)
		name := map[string]string{"ID": id.String(), "path": f.DataPath("set/private"), "folder": f.DataPath("set")}[by]
		must(names.DropFolders(t.Context(), f.Archive, name))
		if by == "ID" {
			check(t, os.Rename(f.DataPath("set/private"), f.DataPath("set/renamed")))
		}
		f.Archive = must(f.RecoverWith(f.Secret))
		for range 2 {
			if got := f.Reimport(); got.Dropped.Count != 1 || got.NewItems != 0 {
				t.Errorf("by %s: %+v", by, got)
			}
			wantRestored(f, "", false, "set stays")
		}
		must(files.Import(t.Context(), f.Archive, f.DataPath("set"), files.Importing{BringBack: true}))
		if got := f.Reimport(); got.Dropped.Count != 0 {
			t.Errorf("by %s, once it is brought back: %+v", by, got)
		}
		wantContents(f, "", onDisk(t, f.Data))
	}
}

func TestOtherBytesAtADroppedPathAreImported(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("survey", []byte("with the patients' names"))
	f.Reimport()
	must(names.Drop(t.Context(), f.Archive, f.DataPath("survey")))
	f.Write("survey", []byte("without them"))
	f.Reimport()
	wantContents(f, "", onDisk(t, f.Data))
	f.Write("survey", []byte("with the patients' names"))
	if got := f.Reimport(); got.Dropped.Count != 1 || got.NewItems != 0 {
		t.Errorf("%+v", got)
	}
	wantRestored(f, "", false, "")
}

func TestAnInventoryLeavesOutWhatWasTakenDown(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	id := f.Write("private", []byte("private"))
	placeTwoCopies(f)
	var rows bytes.Buffer
	check(t, f.ExportInventory(&rows, false))
	must(names.Drop(t.Context(), f.Archive, id.String()))
	how := archive.Inventory{TakenDown: func() (map[mesh.ItemID]bool, error) { return names.TakenDown(f.Archive) }}
	got, err := f.ImportInventory(t.Context(), bytes.NewReader(rows.Bytes()), how)
	if !errors.Is(err, archive.ErrNoChange) || got.Dropped != 1 || got.NewItems != 0 {
		t.Errorf("%+v, %v", got, err)
	}
	if got := must(f.ImportInventory(t.Context(), bytes.NewReader(rows.Bytes()), archive.Inventory{})); got.NewItems != 1 {
		t.Errorf("brought back: %+v", got)
	}
	if got, _ := f.ImportInventory(t.Context(), &rows, how); got.Dropped != 0 {
		t.Errorf("once it is back: %+v", got)
	}
}
