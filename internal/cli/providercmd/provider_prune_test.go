package providercmd

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func TestPruneConsidersOnlyCopiesOlderThanKeep(t *testing.T) {
	dir, cutoff := t.TempDir(), time.Now().Add(-time.Hour)
	old, recent := mesh.ItemID{1}, mesh.ItemID{2}
	store, err := folderstore.Open(dir)
	for id, written := range map[mesh.ItemID]time.Time{old: cutoff.Add(-time.Minute), recent: cutoff.Add(time.Minute)} {
		path := filepath.Join(dir, content.ItemPath(id))
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("data"), 0o600), os.Chtimes(path, written, written))
	}
	if err != nil {
		t.Fatal(err)
	}
	if copies, err := oldCopies(store, cutoff); err != nil || len(copies) != 1 || copies[0].Item != old {
		t.Errorf("the old copies are %v: %v", copies, err)
	}
}
