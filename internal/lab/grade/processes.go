package grade

import (
	"github.com/auditmesh/auditmesh/internal/lab/record"
)

// Process is the load of one of the laboratory's processes. Percentages are of one core.
type Process struct {
	MeanPercent float64 `json:"core_percent_mean"`
	// PeakPercent and WaitedPercent are those of its worst sample. The second is time in which it had no core to run on.
	PeakPercent   float64 `json:"core_percent_peak"`
	WaitedPercent float64 `json:"waited_percent_peak"`
	StallSeconds  float64 `json:"stall_s_max"`
}

// processes returns the load of each process by name, leaving out the warm-up.
func (h *history) processes() map[string]Process {
	all, sums := map[string]Process{}, map[string]record.Load{}
	for _, e := range h.entries[record.Sampled] {
		if e.Time.Before(h.Begins()) {
			continue
		}
		p, sum, l := all[e.Note], sums[e.Note], e.Load
		sum.Over, sum.CPU = sum.Over+l.Over, sum.CPU+l.CPU
		over := max(l.Over, record.SamplePace).Seconds() // the last sample is short, and includes the shutdown
		sums[e.Note] = sum
		all[e.Note] = Process{
			MeanPercent:   100 * sum.CPU.Seconds() / max(sum.Over.Seconds(), 1),
			PeakPercent:   max(p.PeakPercent, 100*l.CPU.Seconds()/over),
			WaitedPercent: max(p.WaitedPercent, 100*l.Waited.Seconds()/over),
			StallSeconds:  max(p.StallSeconds, l.Stall.Seconds()),
		}
	}
	return all
}

// overflows counts the connections that found a listen queue full, by where that was.
func (h *history) overflows() map[string]int {
	counts := map[string]int{}
	for _, e := range h.entries[record.Overflowed] {
		counts[e.Note] += e.Count
	}
	return counts
}
