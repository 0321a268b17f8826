package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// confirmedBy has some seats confirm all the admissions of an epoch's batches, in each of their last two slots.
func (c *chain) confirmedBy(batches []*batch.Batch, seats ...int) []*batch.Batch {
	var digests []mesh.Hash
	for _, b := range batches {
		for a := range b.Admissions.All() {
			if a.Catalog != batch.Confirmation {
				digests = append(digests, a.Digest(c.last.Mesh))
			}
		}
	}
	for i, b := range batches {
		if int(b.Slot) < slots-2 || len(digests) == 0 {
			continue
		}
		h, body := b.Header, b.Body
		if h.Version, body.Admissions = max(h.Version, batch.V2), batch.NewAdmissionList(); slices.Contains(seats, int(b.Author)) {
			body.Admissions = batch.NewAdmissionList(batch.NewConfirmation(digests))
		}
		batches[i] = batch.Sign(c.Auditors[b.Author], c.last.Mesh, h, body)
	}
	return batches
}

func TestAnAdmissionCountsOnlyIfMoreThanFAuditorsConfirmIt(t *testing.T) {
	for others, want := range []uint32{0, 0, 1} { // beside its carrier; f is 2
		c := newDaemonChainUnder(t, lastAdmitting)
		if rows := c.finish(c.confirmedBy(c.admitting(1, c.heldBy(0)[0]), everyone[:others]...)); rows[0].Lost != want {
			t.Errorf("with %d further confirmers, %d copies are lost", others, rows[0].Lost)
		}
	}
}
