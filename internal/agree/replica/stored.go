package replica

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// StoredBatches returns each batch in a log once, the auditor's own included.
// A restarted auditor learns from them which of its runs have ended. Records
// that do not decode are left for New to notice.
func StoredBatches(meshID mesh.Hash, log []Record) []*batch.Batch {
	lasting, voidable := SplitBatches(meshID, log)
	return append(lasting, voidable...)
}

// SplitBatches is StoredBatches, with those apart that may still be voided. A slot that a wrong clock
// ran may have been run again, and its batch is then the one that was shown.
func SplitBatches(meshID mesh.Hash, log []Record) (lasting, voidable []*batch.Batch) {
	var held, kept, waiting []*batch.Batch
	reopen := func(to []*batch.Batch, raw []byte) []*batch.Batch {
		if b, err := batch.Reopen(meshID, raw); err == nil {
			return append(to, b)
		}
		return to
	}
	for _, rec := range log {
		switch p, _ := Decode(rec.Data); msg := p.Message.(type) {
		case *exchange.Batch:
			held = reopen(held, msg.Raw)
		case *parked:
			waiting = reopen(waiting, msg.raw)
		case *timely:
			kept = reopen(kept, msg.raw)
		case voided:
			waiting = slices.DeleteFunc(waiting, func(b *batch.Batch) bool { return b.Epoch == p.Epoch && msg.covers(parkedBatch{Batch: b}) })
		}
	}
	seen := map[batch.Origin]bool{}
	repeats := func(b *batch.Batch) (again bool) {
		again, seen[b.Origin()] = seen[b.Origin()], true
		return again
	}
	lasting = slices.DeleteFunc(append(held, kept...), repeats)
	return lasting, slices.DeleteFunc(waiting, repeats)
}

// LastNeeded returns the last epoch of which the machine has use for a record. Later ones are of voided batches.
func (m *Machine) LastNeeded() mesh.Epoch {
	last := max(m.open[1].Epoch, m.firstUnsigned())
	for e := range m.shelved {
		last = max(last, e)
	}
	for e := range m.parked {
		last = max(last, e)
	}
	return last
}

// StoredProofs returns the Proofs of a machine that resumes after base with those certificates.
func StoredProofs(g *mesh.Genesis, base Verdict, certificates []*verdict.Certificate, now Now) []*verdict.Certificate {
	m := New(Config{Genesis: g}, base, Log{Certificates: certificates})
	m.now = now
	return m.Proofs()
}
