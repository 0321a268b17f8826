package names_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("want an error with %q, got %v", reason, err)
	}
}

func placeTwoCopies(f *archivetest.Fixture) {
	f.T.Helper()
	f.Reimport()
	if got := must(place.PlaceWithNames(f.T.Context(), f.Archive, 2, f.How)); got.Failed.Count > 0 || got.NamesFailed != "" {
		f.T.Fatalf("%+v", got)
	}
}

// storeAsItIs puts a manifest's text in the mesh, unknown to the folder, and returns its head.
func storeAsItIs(f *archivetest.Fixture, text []byte) mesh.ItemID {
	key := sealed.KeyOf(f.Secret)
	part, item := key.SealPart(text)
	head := key.SealHead([]sealed.Part{part})
	st := &place.Storing{
		Archive: f.Archive, How: f.How, Copies: 2, Dir: f.T.TempDir(), Key: key, Head: content.ID(head), Parts: []mesh.ItemID{part.ID},
		Found: new(archive.SealedItems), Stored: must(names.LoadStored(f.Archive)),
	}
	check(f.T, errors.Join(
		os.WriteFile(filepath.Join(st.Dir, part.ID.String()), item, 0o600), os.WriteFile(filepath.Join(st.Dir, st.Head.String()), head, 0o600),
		st.Upload(f.T.Context()), st.List(), os.Remove(f.Path(names.StoredFile)),
	))
	return st.Head
}
