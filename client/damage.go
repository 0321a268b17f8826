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

// A damageReporter makes the reads of one download, and reports each damaged copy as soon as
// it is met. The download may take hours, or be cancelled, and the report waits for neither.
type damageReporter struct {
	download.Reader
	verdict *Verdict
	holders []Holder

	reported sync.Map // a set of ProviderID
	reports  sync.WaitGroup
}

func (d *damageReporter) Read(ctx context.Context, w io.Writer, from fetch.Source, id ItemID, size, offset, length uint64) (uint64, error) {
	n, err := d.Reader.Read(ctx, w, from, id, size, offset, length)
	if fetch.OutcomeOf(err) != mesh.BadData {
		return n, err
	}
	for _, h := range d.holders {
		if h.Provider.URL != from.URL || h.Provider.Key != from.Key || h.Status == CopyLost || h.Status == CopyNotDue && errors.Is(err, fetch.ErrMissing) {
			continue
		}
		if _, again := d.reported.LoadOrStore(h.Provider.ID, true); !again {
			d.reports.Go(func() {
				_ = d.verdict.ReportDamage(context.WithoutCancel(ctx), h.Provider.ID, id, offset+n) // challenges find it too, only later
			})
		}
	}
	return n, err
}
