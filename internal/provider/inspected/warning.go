package inspected

import (
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
)

// warning keeps the archive's newest warning.
type warning struct {
	mu            sync.Mutex
	newest        inspection.Warning
	issued, until time.Time
}

// take reports whether the order begins a warning. A replayed order changes nothing.
func (w *warning) take(order *inspection.Order, now time.Time) (begins bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !order.Issued.After(w.issued) {
		return false
	}
	begins = !now.Before(w.until)
	w.newest, w.issued, w.until = order.Warning, order.Issued, now.Add(order.Lasts)
	return begins
}

// Warning returns the archive's warning, or nil if none holds.
func (d *Desk) Warning() *inspection.Warning {
	d.warning.mu.Lock()
	defer d.warning.mu.Unlock()
	if !time.Now().Before(d.warning.until) {
		return nil
	}
	return new(d.warning.newest)
}
