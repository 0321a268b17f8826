package replica

import (
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// StoredBatches returns each batch in a log once, the auditor's own included.
// A restarted auditor learns from them which of its runs have ended. Records
// that do not decode are left for New to notice.
func StoredBatches(meshID mesh.Hash, log []Record) (batches []*batch.Batch) {
	seen := map[batch.Origin]bool{}
	for _, rec := range log {
		var raw []byte
		switch p, _ := Decode(rec.Data); msg := p.Message.(type) {
		case *exchange.Batch:
			raw = msg.Raw
		case *parked:
			raw = msg.raw
		default:
			continue
		}
		if b, err := batch.Reopen(meshID, raw); err == nil && !seen[b.Origin()] {
			seen[b.Origin()], batches = true, append(batches, b)
		}
	}
	return batches
}
