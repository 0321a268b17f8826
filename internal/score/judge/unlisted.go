package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Under rules that bound absences, a verdict has at most verdict.MaxAbsences. The providers with most are left out until
// the rest fit. Auditors may have skipped their copies all the same, so each gets one row in verdict.Unlisted. With that row it
// earns nothing for storage, all its copies are suspect, and its passed epochs begin again, as those of each skipped copy would.

// boundParts returns the parts of the providers whose copies fit. It goes by the parts' counts, and looks up no copy.
func (e *scoring) boundParts(parts []batch.StatementPart) []batch.StatementPart {
	parts = slices.DeleteFunc(parts, func(part batch.StatementPart) bool { return int(part.Provider) >= e.Newest.Providers() })
	counts := map[mesh.ProviderID]int{}
	for _, part := range parts {
		counts[part.Provider] += part.Copies.Len()
	}
	leftOut := e.overflow(counts)
	for p := range leftOut {
		e.unlist(p, e.Header.Epoch)
	}
	return slices.DeleteFunc(parts, func(part batch.StatementPart) bool { return leftOut[part.Provider] })
}

// boundRecords deletes the records of the providers whose absences do not fit.
func (e *scoring) boundRecords(records verdict.Absences) verdict.Absences {
	if len(records) <= verdict.MaxAbsences {
		return records
	}
	counts := map[mesh.ProviderID]int{}
	for i := range records {
		counts[records[i].Provider]++
	}
	leftOut := e.overflow(counts)
	return slices.DeleteFunc(records, func(record verdict.Absence) bool {
		if leftOut[record.Provider] {
			e.forgotten[record.Provider] = true
			e.unlist(record.Provider, record.Stated)
		}
		return leftOut[record.Provider]
	})
}

// overflow returns the fewest providers without which the counts fit in a verdict. Among equals the highest ID goes first.
func (e *scoring) overflow(counts map[mesh.ProviderID]int) map[mesh.ProviderID]bool {
	if !e.rules.BoundsAbsences {
		return nil
	}
	leftOut, total := map[mesh.ProviderID]bool{}, 0
	for _, p := range slices.SortedFunc(maps.Keys(counts), func(a, b mesh.ProviderID) int { return cmp.Or(cmp.Compare(counts[a], counts[b]), cmp.Compare(a, b)) }) {
		if total += counts[p]; total > verdict.MaxAbsences {
			leftOut[p] = true
		}
	}
	return leftOut
}

// unlist gives a provider its one row, if a statement of that epoch still has copies skipped.
func (e *scoring) unlist(p mesh.ProviderID, stated mesh.Epoch) {
	if !verdict.Skips(e.rules.Copies, stated, e.Header.Epoch) {
		return
	}
	state := e.settled.State
	if state.Unlisted == nil {
		state.Unlisted = verdict.Unlisted{}
	}
	state.Unlisted[p], e.forgotten[p] = max(state.Unlisted[p], stated), true
}
