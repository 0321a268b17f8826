package hashing

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func TestWhatAnEarlierReleaseHasPassedIsSearchedAgainOnce(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, rar := t.TempDir(), []byte("Rar!\x1a\x07\x01\x00 packed")
	store, err := folderstore.Open(t.TempDir())
	check(err)
	check(errors.Join(
		keys.Generate().Save(filepath.Join(dir, "key")),
		os.WriteFile(filepath.Join(dir, "served.rar"), rar, 0o600),
		os.WriteFile(filepath.Join(dir, "large"), bytes.Repeat([]byte("ACGT"), 300_000), 0o600),
	))
	config := Config{
		Store: store, Under: dir, ProgressFile: filepath.Join(t.TempDir(), "progress"), AllowUnsearched: true,
		Item: func(mesh.ItemID, uint64) error { return nil }, Failed: func(string, error) {}, Progress: func(Totals) {},
	}
	_, err = Run(t.Context(), config) // for the trees
	check(err)
	earlier := []byte(progressTag)
	for o, err := range store.Existing(t.Context(), dir) {
		check(err)
		data, err := os.ReadFile(o.Name)
		check(err)
		earlier = append(earlier, encodeRecord(keyFor(o, "hashed original, read to its end and searched"), content.ID(data))...)
	}
	check(os.WriteFile(config.ProgressFile, earlier, 0o600))
	config.AllowUnsearched = false
	for _, hashed := range []int{len(rar) + 1_200_000, 0} {
		if got, err := Run(t.Context(), config); err != nil || got.SecretKeys != 1 || got.Items != 2 || got.BytesHashed != uint64(hashed) {
			t.Errorf("got %+v, %v; want %d bytes hashed", got, err, hashed)
		}
	}
}
