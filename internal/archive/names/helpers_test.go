package names_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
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

// overlay copies the files of one flat folder into another, as unpacking a backup does.
func overlay(t *testing.T, to, from string) {
	check(t, os.MkdirAll(to, 0o700))
	for _, entry := range must(os.ReadDir(from)) {
		check(t, os.WriteFile(filepath.Join(to, entry.Name()), must(os.ReadFile(filepath.Join(from, entry.Name()))), 0o600))
	}
}

func snapshots(a *archive.Archive) (all []names.Snapshot) {
	must(0, names.Snapshots(a, func(s names.Snapshot) error {
		all = append(all, s)
		return nil
	}))
	return all
}
