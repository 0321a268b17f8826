package replica

import (
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// StoredBatches returns each batch in a log once, the auditor's own included.
// A restarted auditor learns from them which of its runs have ended. Records
// that do not decode are left for New to notice.
func StoredBatches(meshID mesh.Hash, log []Record) []*batch.Batch {
	shown, unshown := SplitBatches(meshID, log)
	return append(shown, unshown...)
}

// SplitBatches is StoredBatches, with those apart that are only parked. A slot that a wrong clock
// ran may have been run again, and its batch is then the one that was shown.
func SplitBatches(meshID mesh.Hash, log []Record) (shown, unshown []*batch.Batch) {
	var held, waiting [][]byte
	for _, rec := range log {
		switch p, _ := Decode(rec.Data); msg := p.Message.(type) {
		case *exchange.Batch:
			held = append(held, msg.Raw)
		case *parked:
			waiting = append(waiting, msg.raw)
		}
	}
	seen := map[batch.Origin]bool{}
	open := func(encoded [][]byte) (batches []*batch.Batch) {
		for _, raw := range encoded {
			if b, err := batch.Reopen(meshID, raw); err == nil && !seen[b.Origin()] {
				seen[b.Origin()], batches = true, append(batches, b)
			}
		}
		return batches
	}
	shown = open(held)
	return shown, open(waiting)
}
