package files_test

import (
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestNoSecretKeyIsImportedOrUploaded(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("snapshot/notes.txt", must(os.ReadFile(f.Path(archive.KeyFile))))
	f.Write("snapshot/film", []byte("film"))
	check(t, meshtest.Key("auditor").Save(f.DataPath("north")))
	if got := f.Reimport(); got.Skipped.Count != 2 || got.Unreadable.Count != 0 || got.NewItems != 1 {
		t.Errorf("%+v", got)
	}
	f.WantNames("snapshot/film")

	// An earlier release may have listed one.
	if _, err := files.HashFile(t.Context(), f.DataPath("north"), uint64(must(os.Stat(f.DataPath("north"))).Size())); !errors.Is(err, transfer.ErrSecret) {
		t.Errorf("a key may be uploaded: %v", err)
	}
}
