package repack_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// wantReadable checks that the archive can read each item, in any way.
func (w *world) wantReadable() {
	w.T.Helper()
	w.Check(w.Reload())
	reader, err := transfer.NewReader(w.Archive, w.How.Fetcher, nil)
	w.Check(err)
	for id, want := range w.Bytes {
		if got, err := reader.Whole(w.T.Context(), id); err != nil || !bytes.Equal(got, want) {
			w.T.Errorf("%s cannot be read: %v", w.Paths[id], err)
		}
	}
}

// 'drop --now' of a path leaves no mark, so only the order of the two stripes finishes it. The sizes give them other IDs.
func TestALaterDropDoesNotTakeBackAPurge(t *testing.T) {
	t.Parallel()
	for size := 2000; size < 2006; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ids := w.Add("data", 100_000, size, size)
			w.Place(packertest.Coded())
			purged := w.drop(false, ids[1])
			_, err := repack.Purge(t.Context(), w.Archive, w.Packer(), w.How, map[mesh.ItemID]bool{ids[1]: true})
			w.Check(err)
			w.drop(false, ids[2])
			w.settle()
			w.WantInNoShard(purged...)
			w.WantCoded(0)
		})
	}
}
