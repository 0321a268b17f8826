package archive

import (
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestNoSecretKeyIsImportedOrUploaded(t *testing.T) {
	f := newFixture(t, 1)
	f.write("snapshot/notes.txt", must(os.ReadFile(f.Path(KeyFile))))
	f.write("snapshot/film", []byte("film"))
	check(t, meshtest.Key("auditor").Save(f.path("north")))
	if got := f.reimport(); got.Skipped.Count != 2 || got.Unreadable.Count != 0 || got.NewItems != 1 {
		t.Errorf("%+v", got)
	}
	f.wantNames("snapshot/film")

	// An earlier release may have listed one.
	if _, err := hashFile(t.Context(), f.path("north"), uint64(must(os.Stat(f.path("north"))).Size())); !errors.Is(err, errSecret) {
		t.Errorf("a key may be uploaded: %v", err)
	}
}
