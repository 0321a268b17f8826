package folderstore

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// On a full ext4 disk, a rename into an empty folder succeeds, and making a folder does not.
func TestPruningNeedsNoNewFolder(t *testing.T) {
	dir := t.TempDir()
	for _, store := range []string{"a new store", "a store of an earlier release"} {
		f, err := Open(dir)
		if err == nil {
			_, err = storage.Claim(t.Context(), f, true)
		}
		if err == nil {
			err = os.Remove(f.path(aside.Dir))
		}
		if err != nil {
			t.Fatalf("%s: %v", store, err)
		}
	}
}
