package check

import (
	"slices"

	"github.com/auditmesh/auditmesh/history/format"
)

// tally is what one auditor reported of one provider in an epoch.
type tally struct {
	passes, silences, badData int
	ended                     int // runs that ended outside a contest
}

func (t tally) failures() int   { return t.silences + t.badData }
func (t tally) challenges() int { return t.passes + t.failures() }

// tallies reads each provider's runs as docs/scoring.md says. It is indexed by provider and seat.
func (h *History) tallies(v *verdict) [][]tally {
	tallies := make([][]tally, len(v.table.Providers))
	for i := range tallies {
		tallies[i] = make([]tally, h.g.N())
	}
	bySeat := map[int][]*format.Batch{}
	for _, b := range v.inputs.Batches {
		bySeat[b.Seat] = append(bySeat[b.Seat], b)
	}
	slots := h.g.Schedule.Slots
	most := slots + h.g.Charter.Params["contest_extra"]
	for seat, batches := range bySeat {
		results := make([]format.Results, len(batches))
		for i, b := range batches {
			results[i] = b.Results()
		}
		for id, p := range v.table.Providers {
			t := &tallies[id][seat]
			for run := p.FirstRun; run < p.FirstRun+p.Runs; run++ {
				var result format.Result
				passes, i := 0, 0
				for ; i < len(batches) && result.End == 0; i++ {
					result = results[i].At(run)
					passes += result.Passes
				}
				t.count(min(passes, most), result.End, batches[i-1].Slot == slots-1 && result.Passes > 0)
			}
		}
	}
	return tallies
}

// count adds a run.
func (t *tally) count(passes, end int, inContest bool) {
	t.passes += passes
	switch end {
	case format.NoAnswer:
		t.silences++
	case format.BadData:
		t.badData++
	}
	if end != 0 && !inContest {
		t.ended++
	}
}

// reading is what an epoch's reports say of one provider.
type reading struct {
	row format.Provider
	// doubters counts the auditors that accuse it, or made fewer challenges than planned.
	doubters int
}

func (h *History) read(v *verdict) []reading {
	if v.readings == nil {
		for id, tallies := range h.tallies(v) {
			r := reading{row: h.derive(v, v.table.Providers[id], tallies)}
			for _, t := range tallies {
				if t.failures() > 0 || t.passes < h.g.Schedule.Slots*r.row.Runs {
					r.doubters++
				}
			}
			v.readings = append(v.readings, r)
		}
	}
	return v.readings
}

// readable returns the verdicts whose batches all number their runs as the table does.
func (h *History) readable() []*verdict {
	return slices.DeleteFunc(h.whole(), func(v *verdict) bool {
		return slices.ContainsFunc(v.inputs.Batches, func(b *format.Batch) bool { return b.Catalog != v.Plan })
	})
}

// tenPercent reports whether, for some choice of up to f auditors to
// disbelieve, the others saw a tenth of their challenges fail.
func tenPercent(tallies []tally, f int) bool {
	excess := func(t tally) int { return 10*t.failures() - t.challenges() }
	tallies = slices.Clone(tallies)
	slices.SortFunc(tallies, func(a, b tally) int { return excess(a) - excess(b) })
	sum, failures := 0, 0
	for disbelieved, t := range slices.Backward(tallies) {
		if sum, failures = sum+excess(t), failures+t.failures(); disbelieved <= f && sum >= 0 && failures > 0 {
			return true
		}
	}
	return false
}

// rowsFollowInputs works out each provider's counts and standing afresh.
func rowsFollowInputs(h *History, r *Result) {
	for _, v := range h.readable() {
		for _, row := range v.table.Providers {
			want := h.read(v)[row.ID].row
			r.expect(row == want, "epoch %d has the row %+v, and its inputs give %+v", v.Epoch, row, want)
		}
	}
}

func (h *History) derive(v *verdict, p format.Provider, tallies []tally) format.Provider {
	ended := 0
	p.Challenges, p.Silences, p.BadData, p.Reporters, p.Accusers, p.Unverified = 0, 0, 0, 0, 0, false
	for _, t := range tallies {
		p.Challenges, p.Silences, p.BadData = p.Challenges+t.challenges(), p.Silences+t.silences, p.BadData+t.badData
		p.Reporters, p.Accusers, ended = p.Reporters+min(1, t.challenges()), p.Accusers+min(1, t.failures()), ended+t.ended
	}
	switch {
	case tenPercent(tallies, h.g.F()):
		p.Standing = "failed-rate"
	case 100*ended > 45*h.g.N()*p.Runs:
		p.Standing = "failed-runs"
	case p.ShutOutBy > h.g.F():
		p.Standing = "failed-shut-out"
	case p.Reporters > h.g.F():
		p.Standing = "passing"
	default:
		p.Standing, p.Unverified = "unproven", true
		if last := h.verdicts[v.Epoch-1]; last != nil && last.table != nil && p.ID < len(last.table.Providers) {
			p.Standing = last.table.Providers[p.ID].Standing
		}
	}
	return p
}
