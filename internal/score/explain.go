package score

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// Seen counts the outcomes of challenges to one provider.
type Seen struct {
	Passes   int64 `json:"passes"`
	Silences int64 `json:"silences"`
	BadData  int64 `json:"bad_data"`
}

// Tally returns the counts as rule 1 takes them.
func (s Seen) Tally() Tally {
	return Tally{Challenges: s.Passes + s.Silences + s.BadData, Failures: s.Silences + s.BadData}
}

func (s *Seen) add(other Seen) {
	*s = Seen{s.Passes + other.Passes, s.Silences + other.Silences, s.BadData + other.BadData}
}

// Witness is what one auditor reported of one provider.
type Witness struct {
	Auditor mesh.AuditorID `json:"auditor"`
	Name    string         `json:"name"`
	Slots   []Seen         `json:"slots"` // all zeros where it did not ask
	Seen                   // over all slots
	// Disbelieved marks the auditors, f at most, that rule 1 leaves out because
	// they speak most for the provider.
	Disbelieved bool `json:"disbelieved"`
}

// Breakdown is who saw what of one provider, and when.
type Breakdown struct {
	Witnesses []Witness `json:"witnesses"` // by seat
	Slots     []Seen    `json:"slots"`     // over all auditors
	Seen                // over everything
	Harsh     Tally     `json:"harsh"` // over those believed; its Excess is minus the row's Margin
	// Exact reports whether the counts equal the row's. They differ when the
	// verdict excused failures on released placements, counted batches drawn from
	// another version of the catalog, or cut short made-up passes.
	Exact bool `json:"exact"`
}

// Explain spells out a provider's row from the epoch's input set. It needs no
// catalog, so it reads only batches that follow the plan that h names.
func Explain(set *inputs.Set, h *verdict.Header, row *verdict.ProviderRow, auditors mesh.Roster, slots int) Breakdown {
	out := Breakdown{Witnesses: make([]Witness, len(auditors)), Slots: make([]Seen, slots)}
	order := make([]*Witness, len(auditors))
	var series batch.Series
	for seat, a := range auditors {
		w := &out.Witnesses[seat]
		*w, order[seat] = Witness{Auditor: a.ID, Name: a.Name, Slots: make([]Seen, slots)}, w
		ended := make([]bool, min(row.Runs, batch.MaxRuns))
		series.Reset()
		for slot := range w.Slots {
			if b := set.Batch(a.ID, mesh.Slot(slot)); b != nil && b.Catalog == h.Plan {
				w.Slots[slot] = seenIn(series.Read(b, int(row.FirstRun), len(ended)), ended)
			}
			w.add(w.Slots[slot])
			out.Slots[slot].add(w.Slots[slot])
		}
		out.add(w.Seen)
	}

	slices.SortStableFunc(order, func(a, b *Witness) int { return cmp.Compare(a.Tally().Mark(), b.Tally().Mark()) })
	tallies := make([]Tally, len(order))
	for i, w := range order {
		tallies[i] = w.Tally()
		w.Disbelieved = i < mesh.Faulty(len(order)) && tallies[i].Excess() < 0
	}
	out.Harsh = tally.Harshest(tallies, mesh.Faulty(len(tallies)))
	out.Exact = uint64(out.Tally().Challenges) == row.Challenges && uint64(out.Silences) == row.Silences &&
		uint64(out.BadData) == row.BadData && -out.Harsh.Excess() == row.Margin()
	return out
}

// seenIn counts one slot's results of the runs that have not ended, and marks
// those that end.
func seenIn(results []batch.Result, ended []bool) (s Seen) {
	for run, r := range results {
		if ended[run] {
			continue
		}
		s.Passes += int64(r.Passes)
		if ended[run] = r.End.Failed(); r.End == mesh.BadData {
			s.BadData++
		} else if r.End == mesh.NoAnswer {
			s.Silences++
		}
	}
	return s
}
