package challenge_test

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestABatchShowsWhatWasDrawnInPlaceOfLostAndReleasedCopies(t *testing.T) {
	items := catalogtest.Items(30, 1, 1)
	m := catalogtest.New(t, 4, catalogtest.Providers(1), items)
	p := plan(t, m, 1)
	var released, lost []mesh.ItemID
	for i := range 10 {
		released, lost = append(released, items[i].ID), append(lost, items[10+i].ID)
	}
	newest := m.Change(t, catalog.Draft{Drop: released})
	drawing := p.NewDrawing(batch.Seed(m.Auditors[0], m.Genesis.ID(), 1, 0), newest)
	var asked []batch.Target
	var redraws []batch.Redraw
	for run := range p.Runs() {
		target, redraw, err := drawing.Draw(0, drawing.Lot(run, 0), func(t batch.Target) bool { return slices.Contains(lost, t.Item) })
		if err != nil || slices.Contains(lost, target.Item) || slices.Contains(released, target.Item) || target.Length > batch.ChunkBytes {
			t.Fatalf("run %d asks for %+v, %v", run, target, err)
		}
		if asked = append(asked, target); redraw > 0 {
			redraws = append(redraws, batch.Redraw{Run: run, Draw: redraw})
		}
	}
	h := batch.Header{Version: batch.V2, Epoch: 1, Catalog: p.Catalog.Ref().Seq}
	b := batch.Sign(m.Auditors[0], m.Genesis.ID(), h, batch.Body{Newest: drawing.Newest(), Redraws: batch.NewRedrawList(redraws)})
	read, err := p.Drawing(b, func(seq uint64) (challenge.Catalog, error) { return m.Store.At(seq) })
	if err != nil || len(redraws) == 0 {
		t.Fatal(len(redraws), err)
	}
	for run, want := range asked {
		if got, err := read.Target(run, 0); got != want || err != nil {
			t.Fatalf("run %d reads as %+v, %v; it asked for %+v", run, got, err, want)
		}
	}
}
