package place

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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

func held(f *archivetest.Fixture, p mesh.ProviderID) uint64 {
	return must(f.Version.Holdings(p, catalog.Eventually)).Placements
}

func placeTwoCopies(f *archivetest.Fixture) {
	f.T.Helper()
	f.Reimport()
	if got := must(PlaceWithNames(f.T.Context(), f.Archive, 2, f.How)); got.Failed.Count > 0 || got.NamesFailed != "" {
		f.T.Fatalf("%+v", got)
	}
}
