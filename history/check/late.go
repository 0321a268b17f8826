package check

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// leastSteadySlots are the two slots that a provider always has to return in, and one to fail in.
const leastSteadySlots = 3

// droppersAreNotSpared is deadAreNotSpared for a provider that drops only some reads. A late return looks like silence
// and then answers to the end of the epoch, and the proxy's log says how likely each auditor was to see that.
// So the rule also catches auditors that leave later failures out of their reports.
func droppersAreNotSpared(h *History, r *Result) {
	if len(h.pulses) == 0 {
		return
	}
	for _, v := range h.counted() {
		if !v.Sixth() {
			continue
		}
		of, cut, steady := h.conductsIn(v.Epoch), h.mayHaveBeenCut(v), h.steadySlots(v)
		for _, p := range v.table.Providers {
			if read := v.inputs.Readings[p.ID]; !p.Failed() || p.Unverified || !read.TenPercentAsPlanned || read.OnSmallSide || of(p.ID).late {
				continue
			}
			var convinced []float64 // for each auditor, the chance that at most half of the runs looked like a late return
			for seat, machine := range h.machines(v.Charter) {
				if steady[seat] >= leastSteadySlots {
					shares := h.dropsBySlot(v.Epoch, p.ID, machine)
					convinced = append(convinced, chanceOfAtMost(p.Runs/2, p.Runs, looksLate(shares[len(shares)-steady[seat]:], cut)))
				}
			}
			if chanceOfAtMostAmong(v.F(), convinced) < byChance {
				r.expect(!p.Disputed, "epoch %d spares provider %d, which dropped reads that no late return explains: %+v", v.Epoch, p.ID, p)
			}
		}
	}
}

// looksLate returns the chance that a run meets only silence and then only answers, given the share of reads
// dropped in each slot. If nothing has cut the provider off, the silence must end with the first slot.
func looksLate(dropped []float64, cut bool) float64 {
	away, back := dropped[0], 1-dropped[0]
	for _, share := range dropped[1:] {
		if away, back = away*share, (away+back)*(1-share); !cut {
			away = 0
		}
	}
	return back
}

// mayHaveBeenCut reports whether anything up to the end of an epoch could have kept auditors from providers.
// Restarts cannot, while a quorum runs.
func (h *History) mayHaveBeenCut(v *verdict) bool {
	from, to := h.g.Start(h.g.Schedule.FirstEpoch), h.g.Start(v.Epoch+1)
	slot := to.Sub(h.g.Start(v.Epoch)) / time.Duration(h.g.Schedule.Slots)
	for at := from; at.Before(to); at = at.Add(slot) {
		if h.sound(v.Charter, at, at.Add(slot)) < v.Quorum() {
			return true
		}
	}
	return slices.ContainsFunc(h.between(time.Time{}, to), func(e record.Event) bool {
		return e.Fault != nil && e.Fault.Do != "kill" && e.Fault.Do != "drop" || e.Pulse != nil && e.Pulse.Stall > v.Tolerance()
	})
}

// steadySlots counts, by seat, the slots at the end of an epoch in which an auditor had every pass of every
// good provider. One that lies, was cut off or had a wrong clock has none.
func (h *History) steadySlots(v *verdict) []int {
	isGood, steady := h.Good(v.Epoch), make([]int, v.N())
	good := slices.DeleteFunc(slices.Clone(v.table.Providers), func(p format.Provider) bool { return !isGood(p.ID) || p.Runs == 0 })
	for seat, machine := range h.machines(v.Charter) {
		if len(good) == 0 || slices.Contains(h.script.Lying, v.Roster[seat].ID) || slices.Contains(v.inputs.CutOff, seat) ||
			h.ever(machine, h.g.Start(v.Epoch-1), h.g.Start(v.Epoch+2), skewed) {
			continue
		}
		batches, results := v.inputs.Series(seat)
		for i, b := range slices.Backward(batches) {
			if b.Slot != h.g.Schedule.Slots-1-steady[seat] || b.Catalog != v.Plan || !passesAll(results[i], good) {
				break
			}
			steady[seat]++
		}
	}
	return steady
}

func passesAll(results format.Results, providers []format.Provider) bool {
	for _, p := range providers {
		for run := range p.Runs {
			if results.At(p.FirstRun+run).Passes == 0 {
				return false
			}
		}
	}
	return true
}

// dropsBySlot returns the share of a machine's reads that a provider left unanswered in each slot of an epoch.
// A run that has failed for good is asked no more, so a slot with no read counts as the one before it.
func (h *History) dropsBySlot(epoch, provider, machine int) []float64 {
	slots := h.g.Schedule.Slots
	first, bySlot := (epoch-h.g.Schedule.FirstEpoch)*slots, make([]conduct, slots)
	for _, e := range h.between(h.g.Start(epoch), h.g.Start(epoch+1).Add(patience)) {
		if e.Conduct == nil {
			continue
		}
		for _, a := range e.Conduct.Answers {
			if slot := a.Slot - first; a.Provider == provider && a.From == machine && 0 <= slot && slot < slots {
				bySlot[slot].served += a.Served
				bySlot[slot].refused += a.Refused
			}
		}
	}
	shares, share := make([]float64, slots), 0.0
	for slot, c := range bySlot {
		if c.served+c.refused > 0 {
			share = float64(c.refused) / float64(c.served+c.refused)
		}
		shares[slot] = share
	}
	return shares
}

// chanceOfAtMostAmong is the chance of k hits or fewer in tries that each have a chance of their own.
func chanceOfAtMostAmong(k int, tries []float64) float64 {
	atMost := slices.Repeat([]float64{1}, k+1)
	for _, hit := range tries {
		for hits := k; hits > 0; hits-- {
			atMost[hits] = atMost[hits]*(1-hit) + atMost[hits-1]*hit
		}
		atMost[0] *= 1 - hit
	}
	return atMost[k]
}
