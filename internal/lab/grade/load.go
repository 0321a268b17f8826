package grade

import (
	"github.com/auditmesh/auditmesh/internal/lab/record"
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
