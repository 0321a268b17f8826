package carry

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Repeat takes an overdue record that the caller has verified, and that no verdict has counted, for one epoch's
// batches. That is no promise: it goes only in spare room, and its provider hands it to other auditors in the next epoch.
func (b *Book) Repeat(rec job.Record, epoch mesh.Epoch, c *mesh.Charter) error {
	e := &entry{Record: rec, key: key{rec.Due, rec.ID()}, weight: weightOf(rec), last: epoch, repeated: true}
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.held[e.key]; old != nil {
		old.last = max(old.last, epoch)
		return nil
	}
	if b.repeated+e.weight > b.schedule.Slots*usable(c) {
		return fmt.Errorf("%w in epoch %d", ErrFull, epoch)
	}
	b.held[e.key] = e
	b.repeated += e.weight
	return nil
}
