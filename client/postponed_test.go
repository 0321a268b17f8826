package client_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAPostponedCopyIsStillBeingCopiedAndReplacesNone(t *testing.T) {
	const copyEpochs, notBefore, adopted = 3, 3, 6
	w := newWorld(t)
	w.pass(adopted - 1)
	charter := *w.Genesis.Charter
	charter.Params.CopyEpochs = copyEpochs
	moved := catalog.Item{ID: content.ID(w.data), Size: uint64(len(w.data)), Holders: []catalog.Holder{{Provider: 3, Due: notBefore + copyEpochs}}}
	w.Change(t, catalog.Draft{NotBefore: notBefore, Charter: &charter, Items: catalog.Sorted(moved)})
	for epoch, due := mesh.Epoch(adopted), mesh.Epoch(adopted+2+copyEpochs); epoch <= due; epoch++ {
		w.pass(1)
		v := w.latest()
		holder := must(v.Item(t.Context(), moved.ID)).Holders[0]
		if holder.Status.Passes() != (epoch == due) || epoch < due && holder.Due != due {
			t.Errorf("in epoch %d the copy is %s, and due in %d", epoch, holder.Status, holder.Due)
		}
		must(0, v.Placements(t.Context(), 3, func(p client.Placement) error {
			if p.Item == moved.ID && p.Due != holder.Due {
				t.Errorf("in epoch %d its provider is told that it is due in %d", epoch, p.Due)
			}
			return nil
		}))
		if released := must(v.Released(t.Context(), 0, []client.ItemID{moved.ID})); (len(released) > 0) != (epoch == due) {
			t.Errorf("in epoch %d the old holder may delete %v", epoch, released)
		}
	}
}
