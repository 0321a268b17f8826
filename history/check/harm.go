package check

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The rules of promise 7: nothing is lost, and auditing does no harm.

// loadFactor is how many times its planned rate a provider may be asked in a slot.
const loadFactor = 3

// demand is what the auditors asked of one provider in one slot.
type demand struct{ provider, slot, asked, early, planned int }

// loads returns what each provider was asked in each slot of an epoch.
func (h *History) loads(v *verdict) (loads []demand) {
	start, end := h.g.Start(v.Epoch), h.g.Start(v.Epoch+1)
	first, slots := h.g.SlotAt(start), h.g.Schedule.Slots
	asked, early := map[[2]int]int{}, map[[2]int]int{}
	for _, e := range h.between(start, end.Add(patience)) {
		for i := 0; e.Conduct != nil && i < len(e.Conduct.Answers); i++ {
			a := e.Conduct.Answers[i]
			asked[[2]int{a.Provider, a.Slot}] += a.Small
			early[[2]int{a.Provider, a.Slot}] += a.Early
		}
	}
	for _, p := range v.table.Providers {
		for slot := first; slot < first+slots; slot++ {
			if key := [2]int{p.ID, slot}; len(h.pulses) > 0 && p.Runs > 0 {
				if h.delayed(v, p.ID, slot) {
					early[key] = asked[key]
				}
				loads = append(loads, demand{p.ID, slot - first, asked[key], early[key], v.N() * p.Runs})
			}
		}
	}
	return loads
}

// delayed reports whether a split, or a stall of the provider's machine, may have held reads back until some time in a slot.
func (h *History) delayed(v *verdict, provider, slot int) bool {
	from, to := h.g.SlotStart(slot).Add(-v.AnswerTime()), h.g.SlotStart(slot+1)
	stall := record.Tick + h.g.SlotStart(slot+1).Sub(h.g.SlotStart(slot))/record.EarlyPart
	return h.blips(from, to) || !h.steadily(h.farm(provider), from, to, stall, func(*record.Pulse) bool { return true }) ||
		h.ever(h.farm(provider), from, to, func(p *record.Pulse) bool { return len(p.Heard) < len(h.pulses) })
}

// loadIsBounded holds every stretch of an epoch's slots to the bound, apart from the reads of
// its first that may have left before it. It skips epochs with batches under several plans, which have no one
// planned rate, and providers that stood still, since they see waiting reads all at once.
func loadIsBounded(h *History, r *Result) {
	for _, v := range h.verifying() {
		of, over := h.conductsIn(v.Epoch), 0
		for _, l := range h.loads(v) {
			if l.slot == 0 || over > 0 || over < -l.early {
				over = -l.early
			}
			if over += l.asked - loadFactor*l.planned; !of(l.provider).late {
				r.expect(over <= 0, "in slot %d of epoch %d provider %d was asked %d times, for a plan of %d", l.slot, v.Epoch, l.provider, l.asked, l.planned)
			}
		}
	}
}

// peakLoad returns the most that a provider was asked in a slot, in times its plan.
func (h *History) peakLoad(v *verdict) (peak float64) {
	for _, l := range h.loads(v) {
		peak = max(peak, float64(l.asked)/float64(l.planned))
	}
	return peak
}

// jobsReachVerdict wants each job that a client saw accepted among its provider's jobs in the epoch
// when it is due. It excuses one if as many auditors as took the record failed before that epoch's end.
func jobsReachVerdict(h *History, r *Result) {
	if len(h.pulses) == 0 && (h.run.Liars > 0 || h.run.Troubled == nil) {
		return
	}
	for _, v := range h.whole() {
		accepted := map[int]int{}
		for _, c := range h.calls {
			if c.Op == "job run" && c.Exit == 0 && c.answer.Record.Due == v.Epoch && h.fallen(v, c.Began) < c.answer.Witnesses {
				accepted[c.answer.Record.Provider]++
			}
		}
		for _, p := range v.table.Providers {
			if accepted[p.ID] > 0 {
				r.expect(p.Jobs >= accepted[p.ID], "epoch %d has %d jobs of provider %d, and %d were accepted for it", v.Epoch, p.Jobs, p.ID, accepted[p.ID])
			}
		}
	}
}

// fallen counts the auditors that could not keep a record from some time until an epoch's
// cutoff: those that had trouble, have no seat in it, or lack a batch in its input set.
func (h *History) fallen(v *verdict, since time.Time) int {
	if len(h.pulses) == 0 {
		return h.run.Troubled[v.Epoch] + h.run.Troubled[v.Epoch-1]
	}
	fallen, seated, slots := 0, h.machines(v.Charter), h.slots(v)
	for _, machine := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(seated, h.machines(h.charter(v.Epoch-1)))))) {
		if seat := slices.Index(seated, machine); seat < 0 || slots[seat] < h.g.Schedule.Slots || !h.healthy(machine, since, h.g.Cutoff(v.Epoch)) {
			fallen++
		}
	}
	return fallen
}

// erased returns when each copy was deleted by an act.
func (h *History) erased() map[format.Copy]time.Time {
	erased := map[format.Copy]time.Time{}
	for _, e := range h.events {
		for i := 0; e.Store != nil && i < len(e.Store.Erased); i++ {
			erased[format.Copy{Item: e.Store.Erased[i], Provider: e.Store.Provider}] = e.Time
		}
	}
	return erased
}

// copiesStay wants every item still listed at the end, and each of its finished copies on
// its provider's disk unless an act erased it. Scenarios drop no item, and end with no change under way.
func copiesStay(h *History, r *Result) {
	v := h.verdicts[h.run.Epochs]
	if v == nil || len(h.pulses) == 0 || h.catalogs[v.After.Catalog] == nil {
		return
	}
	catalog, erased := h.catalogs[v.After.Catalog], h.erased()
	for _, e := range h.events {
		if e.Store == nil || e.Store.Erased != nil {
			continue
		}
		for id := range h.run.Items {
			held := format.Copy{Item: id, Provider: e.Store.Provider}
			if due, holds := catalog.Items[id].Due[held.Provider]; holds && due == 0 && erased[held].IsZero() {
				r.expect(slices.Contains(e.Store.Has, id), "provider %d is listed for item %.12s, and no longer has it", held.Provider, id)
			}
		}
	}
	for id := range h.run.Items {
		r.expect(len(catalog.Items[id].Due) > 0, "item %.12s has no holder left", id)
	}
}
