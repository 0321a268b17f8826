package grade

import (
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Spread gives the middle and the greatest of some values.
type Spread struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func spreadOf(values []float64) Spread {
	return Spread{record.Percentile(values, 50), record.Percentile(values, 100)}
}

// load fills in what an epoch asked of providers and of the machines.
func (h *history) load(e *Epoch, review *record.Review) {
	for _, entry := range h.of(record.Peak, e.Epoch) {
		planned := h.Auditors * max(1, review.Runs[entry.Provider])
		e.PeakLoad = max(e.PeakLoad, float64(entry.Count)/float64(planned))
	}
	busy := map[string][]float64{}
	for _, entry := range h.of(record.Busy, e.Epoch) {
		busy[entry.Note] = append(busy[entry.Note], float64(entry.Count))
	}
	e.BusyPercent = map[string]Spread{}
	for role, values := range busy {
		e.BusyPercent[role] = spreadOf(values)
	}
}

// downFarms returns the farms that did not run from before an epoch until its
// end. Their providers refused requests without logging it.
func (h *history) downFarms(epoch mesh.Epoch) map[int]bool {
	down := map[int]bool{}
	for _, e := range h.entries[record.FarmStarted] {
		down[e.Who] = true
	}
	for _, e := range h.of(record.Served, epoch) {
		down[e.Who] = e.Time.Before(h.Schedule.Start(epoch + 1)) // it logs early if it is stopped
	}
	for _, e := range h.entries[record.FarmStarted] {
		// Follow-ups of the epoch before, and reads of its last slot, reach across its borders.
		if e.Time.After(h.Schedule.Start(max(epoch-1, h.Schedule.First))) && !h.servedBefore(e.Who, epoch+1, e) {
			down[e.Who] = true
		}
	}
	return down
}

// servedBefore reports whether a farm had logged the end of an epoch before another entry.
func (h *history) servedBefore(farm int, epoch mesh.Epoch, other record.Entry) bool {
	for _, e := range h.of(record.Served, epoch) {
		if e.Who == farm && e.Time.Before(other.Time) {
			return true
		}
	}
	return false
}
