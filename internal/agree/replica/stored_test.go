package replica

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestABatchThatWasShownComesBeforeOneOfItsSlotThatWasParked(t *testing.T) {
	m := meshtest.New(4)
	sign := func(catalog uint64) *batch.Batch {
		return batch.Sign(m.Auditors[0], m.Genesis.ID(), batch.Header{Version: 2, Epoch: 9, Catalog: catalog}, batch.Body{})
	}
	ahead, shown := sign(1), sign(2)
	log := []Record{
		{Epoch: 9, Data: Packet{Epoch: 9, Message: &parked{ahead.Bytes()}}.Encode()},
		{Epoch: 9, Data: Packet{Epoch: 9, Message: &exchange.Batch{Raw: shown.Bytes()}}.Encode()},
	}
	if got := StoredBatches(m.Genesis.ID(), log); len(got) != 1 || got[0].ID() != shown.ID() {
		t.Errorf("of %d batches, the first is not the one that peers have", len(got))
	}
}
