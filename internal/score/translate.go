package score

import (
	"github.com/auditmesh/auditmesh/internal/exchange/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A translation matches each provider's runs in a report with its runs on the sheet.
type translation struct {
	runs     int32           // in the report's plan
	to, from []int32         // by the report's run, -1 for none, and by the sheet's; nil if the layouts are the same
	lacking  []batch.Stretch // the sheet's runs that the report's plan does not have
	scratch  []batch.Stretch
}

func newTranslation(report, sheet Layout) *translation {
	if report == nil {
		return &translation{runs: int32(sheet.Total())}
	}
	t := &translation{runs: int32(report.Total()), to: make([]int32, report.Total()), from: make([]int32, sheet.Total())}
	for run := range t.to {
		t.to[run] = -1
	}
	for p := range mesh.ProviderID(sheet.Providers()) {
		from, theirs := report.Span(p)
		first, ours := sheet.Span(p)
		for k := range min(theirs, ours) {
			t.to[from+k], t.from[first+k] = int32(first+k), int32(from+k)
		}
		if theirs < ours {
			t.lacking = append(t.lacking, batch.Stretch{First: int32(first + theirs), End: int32(first + ours)})
		}
	}
	return t
}

// onSheet returns where a report's runs are on the sheet. It may change its
// argument, and the result is valid until the next call.
func (t *translation) onSheet(runs []batch.Stretch) []batch.Stretch {
	for i := len(runs) - 1; i >= 0 && runs[i].End > t.runs; i-- {
		runs[i].End = t.runs
	}
	if t.to == nil {
		return runs
	}
	t.scratch = t.scratch[:0]
	for _, s := range runs {
		for run := s.First; run < s.End; run++ {
			if at := t.to[run]; at >= 0 {
				t.scratch = append(t.scratch, batch.Stretch{First: at, End: at + 1})
			}
		}
	}
	return t.scratch
}

// inReport returns the report's position for a run that onSheet gave.
func (t *translation) inReport(run int32) int {
	if t.from != nil {
		run = t.from[run]
	}
	return int(run)
}
