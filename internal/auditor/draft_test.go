package auditor

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An epoch's first batches come before the verdict that its draft starts from.
func TestBatchesWaitForTheVerdictBeforeTheirEpoch(t *testing.T) {
	d := &drafter{due: make(chan struct{}, 1)}
	of := func(epochs ...mesh.Epoch) (batches []*batch.Batch) {
		for _, e := range epochs {
			batches = append(batches, &batch.Batch{Signed: batch.Signed{Header: batch.Header{Epoch: e}}})
		}
		return batches
	}
	d.hear(verdict.NewTable(verdict.Header{Epoch: 4}, nil), of(6, 5, 7, 6))
	if _, batches := d.take(); len(batches) != 1 || batches[0].Epoch != 5 {
		t.Fatalf("after verdict 4, %d batches are read", len(batches))
	}
	d.hear(verdict.NewTable(verdict.Header{Epoch: 5}, nil), of(6))
	if final, batches := d.take(); final.Epoch != 5 || len(batches) != 3 || len(d.waiting) != 0 {
		t.Fatalf("after verdict 5, %d batches are read and %d wait", len(batches), len(d.waiting))
	}
}
