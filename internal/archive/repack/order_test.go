package repack_test

import (
	"bytes"
	"errors"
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

// A plain drop of a path leaves no mark, so after a purge only the order of the two stripes finishes it. The sizes give them other IDs.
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

// Each new stripe is its items' best, and needs a day to settle. If only the best could stand in for an old stripe, a takedown would wait for as long as new ones come.
func TestATakedownDoesNotWaitForStripesThatAreWrittenAfterItsOwn(t *testing.T) {
	t.Parallel()
	later := map[string]func(w *world, ids []mesh.ItemID){
		"a join":           func(*world, []mesh.ItemID) {},
		"another takedown": func(w *world, ids []mesh.ItemID) { w.drop(true, ids[3]) },
	}
	for name, happen := range later {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ids := w.Add("data", 5000, 6000, 7000, 8000)
			w.Place(packertest.Coded())
			w.Add("data", 9000)
			w.Place(packertest.Coded())
			w.RemoveFiles()
			takenDown := w.drop(true, ids[0])
			w.StoreStripe(packertest.Code, 0, w.Bytes[ids[1]]) // this one settles first
			w.audit()
			_, err := repack.Purge(t.Context(), w.Archive, w.Packer(), w.How, map[mesh.ItemID]bool{ids[0]: true})
			w.Check(errors.Join(err, w.Close(), w.Reload()))
			repacked := w.Version.Ref().Seq

			happen(w, ids)
			if got := w.tidy(); got.Stripes.Count == 0 || got.Stripes.Retired > 0 {
				t.Fatalf("before the new stripe has settled, the report is %+v", got.Stripes)
			}
			w.audited.Store(repacked)
			w.tidy()
			w.WantInNoShard(takenDown...)
			w.settle()
			w.WantCoded(0)
			w.wantEveryChangeSafe()
		})
	}
}
