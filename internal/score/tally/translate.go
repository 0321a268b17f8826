package tally

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A translation matches each provider's runs in a report with its runs on the hearing.
type translation struct {
	runs int // in the report's plan
	// By the report's run, with -1 for none, and by the hearing's. Both are nil if
	// the layouts are the same.
	toHearing, toReport []int32
	lacking             []batch.Word // the hearing's runs that the report's plan does not have
	moved, rest         []batch.Word // scratch
}

func newTranslation(r *Report, hearing Layout) *translation {
	report := r.Layout
	if report == nil {
		return &translation{runs: hearing.Total()}
	}
	t := &translation{runs: report.Total(), toHearing: make([]int32, report.Total()), toReport: make([]int32, hearing.Total())}
	for run := range t.toHearing {
		t.toHearing[run] = -1
	}
	for p := range mesh.ProviderID(hearing.Providers()) {
		from, theirs := report.Span(p)
		if r.Ignored != nil && r.Ignored(p) {
			theirs = 0
		}
		first, ours := hearing.Span(p)
		for k := range ours {
			if k < theirs {
				t.toHearing[from+k], t.toReport[first+k] = int32(first+k), int32(from+k)
			} else {
				t.lacking = appendRun(t.lacking, first+k)
			}
		}
	}
	return t
}

func appendRun(words []batch.Word, run int) []batch.Word {
	if len(words) == 0 || words[len(words)-1].Index != run/tileRuns {
		words = append(words, batch.Word{Index: run / tileRuns})
	}
	words[len(words)-1].Bits |= 1 << (run % tileRuns)
	return words
}

// onHearing returns where a report's runs are on the hearing. It may change its
// argument, and the result is valid until the next call.
func (t *translation) onHearing(words []batch.Word) []batch.Word {
	for len(words) > 0 && words[len(words)-1].Index*tileRuns >= t.runs {
		words = words[:len(words)-1]
	}
	if last := len(words) - 1; last >= 0 && words[last].Index == t.runs/tileRuns {
		words[last].Bits &= 1<<(t.runs%tileRuns) - 1
	}
	if t.toHearing == nil {
		return words
	}
	t.moved = t.moved[:0]
	for _, w := range words {
		for run := range w.All() {
			if at := t.toHearing[run]; at >= 0 {
				t.moved = appendRun(t.moved, int(at))
			}
		}
	}
	return t.moved
}

// from is onHearing for all of a report's runs from first on.
func (t *translation) from(first int) []batch.Word {
	t.rest = t.rest[:0]
	for run := first; run < t.runs; run += tileRuns - run%tileRuns {
		t.rest = append(t.rest, batch.Word{Index: run / tileRuns, Bits: ^uint64(0) << (run % tileRuns)})
	}
	return t.onHearing(t.rest)
}

// lacked returns a copy of lacking, which is valid until the next call of it or of from.
func (t *translation) lacked() []batch.Word {
	t.rest = append(t.rest[:0], t.lacking...)
	return t.rest
}

// inReport returns the report's position for a run that onHearing gave.
func (t *translation) inReport(run int) int {
	if t.toReport != nil {
		return int(t.toReport[run])
	}
	return run
}
