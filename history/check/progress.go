package check

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The rules of promise 5 that concern auditors, and those of recovery.

// patience is how long a sound quorum may take over an overdue verdict.
const patience = 10 * time.Second

// inOrder wants every epoch final, in one chain, and the last at every survivor.
func inOrder(h *History, r *Result) {
	reached := h.reached()
	for _, a := range h.script.Survivors {
		r.expect(reached[a] >= h.run.Epochs, "auditor %d got no further than epoch %d", a, reached[a])
	}
	prev := h.g.Origin()
	for epoch := h.g.Schedule.FirstEpoch; epoch <= h.run.Epochs; epoch++ {
		v := h.verdicts[epoch]
		if r.expect(v != nil || h.unwitnessed(epoch), "epoch %d never became final", epoch); v == nil {
			return
		}
		r.expect(v.Prev == prev, "epoch %d does not follow the root before it", epoch)
		prev = v.Root
	}
}

func neverEarly(h *History, r *Result) {
	for _, v := range h.verdicts {
		r.expect(v.seen.Add(record.Tick).After(h.g.Cutoff(v.Epoch)), "epoch %d was final at %s", v.Epoch, h.when(v.seen))
	}
}

// noneWithoutQuorum has a case for each cutoff at which no quorum could connect.
func noneWithoutQuorum(h *History, r *Result) {
	for _, v := range h.verdicts {
		from := h.g.Cutoff(v.Epoch).Add(-slack)
		if len(h.pulses) > 0 && !h.quorumPossible(v.Charter, from, from.Add(2*slack)) {
			r.expect(h.quorumPossible(v.Charter, from, v.seen.Add(slack)), "epoch %d was final at %s, before any quorum could connect", v.Epoch, h.when(v.seen))
		}
	}
}

// neverPartial lets the head of an old handover stand alone, since it is needed to follow the roster.
func neverPartial(h *History, r *Result) {
	whole := h.whole()
	for _, v := range h.verdicts {
		r.expect(v.Epoch > h.run.Epochs || slices.Contains(whole, v), "nobody served both the table and the input set of epoch %d", v.Epoch)
	}
	providers := 0
	for _, v := range whole {
		shares := v.Unallocated
		for _, p := range v.table.Providers {
			shares += v.table.Published(p.ID).Share
		}
		providers = max(providers, len(v.table.Providers))
		r.expect(shares == wholeReward && len(v.table.Auditors) == v.N() && len(v.table.Providers) == providers,
			"epoch %d has %d auditors, %d providers and shares of %d", v.Epoch, len(v.table.Auditors), len(v.table.Providers), shares)
	}
	for _, e := range h.events {
		if s := e.Served; s != nil && (s.File == record.Table || s.File == record.Offer) {
			v := h.verdicts[s.Epoch]
			handover := v != nil && v.Next.Charter != v.Terms.Charter && h.verdicts[s.Epoch+1] != nil && h.verdicts[s.Epoch+1].seen.Before(s.Asked)
			r.expect(s.Status == http.StatusOK || handover || h.launched(e.Machine, s.Asked.Add(-gap), e.Time),
				"auditor %d served the head of epoch %d without its table at %s", e.Machine, s.Epoch, h.when(e.Time))
		}
	}
}

func finalWithQuorum(h *History, r *Result) {
	if len(h.pulses) == 0 {
		return
	}
	var before time.Time
	for epoch := h.g.Schedule.FirstEpoch; h.verdicts[epoch] != nil; epoch++ {
		from, seen := h.g.Cutoff(epoch), h.verdicts[epoch].seen
		roster := h.verdicts[epoch].Charter
		if from.Before(before) {
			from = before
		}
		for from.Add(patience).Before(seen) && h.sound(roster, from, from.Add(patience)) < roster.Quorum() {
			from = from.Add(slack)
		}
		r.expect(!from.Add(patience).Before(seen), "epoch %d was final only at %s, though a quorum was sound from %s", epoch, h.when(seen), h.when(from))
		before = seen
	}
}

// auditingGoesOn wants the batches of healthy auditors in the input set, but for
// the last, which may be late. In a split that holds only for those that sealed.
func auditingGoesOn(h *History, r *Result) {
	for _, v := range h.whole() {
		from, to := h.g.Start(v.Epoch).Add(-record.Settle), v.seen
		slots := h.slots(v)
		var short []int
		for seat, machine := range h.machines(v.Charter) {
			if slots[seat] < h.g.Schedule.Slots-1 && (len(h.pulses) == 0 || h.healthy(machine, from, to)) && !h.seatedLate(v, seat) {
				short = append(short, machine)
			}
		}
		excused := v.N() - v.Quorum()
		if h.sound(v.Charter, from, to) == v.N() {
			excused = 0
		}
		if troubled, planned := h.run.Troubled[v.Epoch]; planned {
			r.expect(len(short) <= h.run.Liars+troubled, "epoch %d lacks slots of the auditors %v, and only %d lie or have trouble", v.Epoch, short, h.run.Liars+troubled)
		} else if len(h.pulses) > 0 {
			r.expect(len(short) <= excused, "epoch %d lacks slots of the healthy auditors %v", v.Epoch, short)
		}
	}
}

// seatedLate reports whether a seat's key came with a verdict that was late, so that its auditor could not know of it in time.
func (h *History) seatedLate(v *verdict, seat int) bool {
	fixed := h.verdicts[v.Terms.Since-2]
	if fixed == nil || fixed.seen.Add(record.Settle).Before(h.g.Start(v.Epoch)) {
		return false
	}
	return !slices.ContainsFunc(fixed.Roster, func(a format.Auditor) bool {
		return bytes.Equal(a.Keys.Sign, v.Roster[seat].Keys.Sign) && a.ID == v.Roster[seat].ID
	})
}

// auditorsRejoin relies on scenarios ending with a calm epoch. Nothing is promised to a liar, whose peers may shut it out.
func auditorsRejoin(h *History, r *Result) {
	last := h.verdicts[h.run.Epochs]
	if len(h.pulses) == 0 && !h.run.Afar || last == nil || last.inputs == nil {
		return
	}
	reported := map[int]bool{}
	for _, b := range last.inputs.Batches {
		reported[b.Seat] = true
	}
	for seat, machine := range h.machines(last.Charter) {
		if slices.Contains(h.script.Lying, machine) {
			continue
		}
		_, forked := last.inputs.Forks[seat]
		r.expect(reported[seat] || forked, "the last epoch has no batch of auditor %d", machine)
		r.expect(slices.ContainsFunc(h.heads, func(s sighting) bool { return s.machine == machine && s.Epoch >= last.Epoch }),
			"auditor %d never served the last epoch", machine)
	}
	for _, e := range h.events {
		if e.Launch != nil {
			r.expect(e.Launch.Died == "", "auditor %d exited at %s: %s", e.Machine, h.when(e.Time), e.Launch.Died)
		}
	}
}

// auditorsNeverBack holds an auditor to what it has served since it last lost
// its disk, and after any start to what every quorum knew by then.
func auditorsNeverBack(h *History, r *Result) {
	if len(h.pulses) == 0 {
		neverBackFromOutside(h, r)
		return
	}
	for _, s := range h.heads {
		if !s.latest {
			continue
		}
		var started, lostDisk time.Time
		for _, e := range h.between(time.Time{}, s.got) {
			if e.Machine == s.machine && e.Launch != nil {
				if started = e.Time; e.Launch.LostDisk {
					lostDisk = e.Time
				}
			}
		}
		own, known := 0, map[int]int{}
		for _, earlier := range h.heads {
			if earlier.machine == s.machine && earlier.latest && earlier.got.After(lostDisk) && earlier.got.Before(s.asked) {
				own = max(own, earlier.Epoch)
			} else if earlier.machine != s.machine && earlier.latest && earlier.got.Before(started.Add(-slack)) {
				known[earlier.machine] = max(known[earlier.machine], earlier.Epoch)
			}
		}
		roster := h.charter(h.g.EpochAt(started))
		var others []int
		for _, machine := range h.machines(roster) {
			others = append(others, known[machine])
		}
		slices.Sort(others)
		floor := max(own, others[roster.Quorum()-1])
		r.expect(s.Epoch >= floor, "auditor %d served epoch %d as the latest at %s, and should have known %d", s.machine, s.Epoch, h.when(s.got), floor)
	}
}

// neverBackFromOutside checks that no auditor's latest epoch goes back, in a history that
// does not record restarts. An auditor may have lost its disk unseen, so it is held only to
// epochs that it served after a quorum had: it learns of those again at any start.
func neverBackFromOutside(h *History, r *Result) {
	servedBy, common := map[int]map[int]bool{}, map[int]time.Time{}
	floors := map[int]int{}
	for _, s := range h.heads {
		if !s.latest {
			continue
		}
		if floors[s.machine] > 0 {
			r.expect(s.Epoch >= floors[s.machine], "auditor %d served epoch %d as the latest at %s, after %d", s.machine, s.Epoch, h.when(s.got), floors[s.machine])
		}
		if since, is := common[s.Epoch]; is && since.Before(s.got.Add(-slack)) {
			floors[s.machine] = max(floors[s.machine], s.Epoch)
		}
		if servedBy[s.Epoch] == nil {
			servedBy[s.Epoch] = map[int]bool{}
		}
		if servedBy[s.Epoch][s.machine] = true; len(servedBy[s.Epoch]) == s.Quorum() && common[s.Epoch].IsZero() {
			common[s.Epoch] = s.got
		}
	}
}
