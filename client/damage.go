package client

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A damageReporter makes the reads of one download, and reports each damaged copy or shard as soon as
// it is met. The download may take hours, or be cancelled, and the report waits for neither.
type damageReporter struct {
	download.Reader
	verdict *Verdict

	mu       sync.Mutex
	holders  map[ItemID][]Holder
	reported map[heldShard]bool
	reports  sync.WaitGroup
}

func newDamageReporter(r download.Reader, v *Verdict) *damageReporter {
	return &damageReporter{Reader: r, verdict: v, holders: map[ItemID][]Holder{}, reported: map[heldShard]bool{}}
}

// watch names the holders of an item or shard that is about to be read.
func (d *damageReporter) watch(id ItemID, holders []Holder) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.holders[id] = holders
}

func (d *damageReporter) Read(ctx context.Context, w io.Writer, from fetch.Source, id ItemID, size, offset, length uint64) (uint64, error) {
	n, err := d.Reader.Read(ctx, w, from, id, size, offset, length)
	outcome := fetch.OutcomeOf(err)
	failed := outcome == mesh.NoAnswer && ctx.Err() == nil && !errors.As(err, new(*fetch.Paused)) && !errors.Is(err, fetch.ErrForbidden)
	if outcome != mesh.BadData && !failed {
		return n, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, h := range d.holders[id] {
		if h.Provider.URL != from.URL || h.Provider.Key != from.Key || h.Status == CopyLost || h.Status == CopyNotDue && errors.Is(err, fetch.ErrMissing) {
			continue
		}
		if failed {
			if h.Status == CopyPassing {
				d.verdict.client.complainer.complain(ctx, d.verdict, h.Provider.ID)
			}
			continue
		}
		if key := (heldShard{id, h.Provider.ID}); !d.reported[key] {
			d.reported[key] = true
			d.reports.Go(func() {
				_ = d.verdict.ReportDamage(context.WithoutCancel(ctx), h.Provider.ID, id, offset+n) // challenges find it too, only later
			})
		}
	}
	return n, err
}
