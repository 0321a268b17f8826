package check

import (
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
)

// The rules of promise 5 that concern auditors, and those of recovery.

// patience is how long a sound quorum may take over an overdue verdict.
const patience = 10 * time.Second

func inOrder(h *History, r *Result) {
	prev := h.g.Origin()
	for epoch := h.g.Schedule.FirstEpoch; epoch <= h.run.Epochs; epoch++ {
		v := h.verdicts[epoch]
		if r.expect(v != nil, "epoch %d never became final", epoch); v == nil {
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
		if len(h.pulses) > 0 && !h.quorumPossible(from, from.Add(2*slack)) {
			r.expect(h.quorumPossible(from, v.seen.Add(slack)), "epoch %d was final at %s, before any quorum could connect", v.Epoch, h.when(v.seen))
		}
	}
}

func neverPartial(h *History, r *Result) {
	whole := h.whole()
	for _, v := range h.verdicts {
		r.expect(v.Epoch > h.run.Epochs || slices.Contains(whole, v), "nobody served both the table and the input set of epoch %d", v.Epoch)
	}
	providers := 0
	for _, v := range whole {
		shares := v.Unallocated
		for _, p := range v.table.Providers {
			shares += p.Share
		}
		providers = max(providers, len(v.table.Providers))
		r.expect(shares == 1e12 && len(v.table.Auditors) == h.g.N() && len(v.table.Providers) == providers,
			"epoch %d has %d auditors, %d providers and shares of %d", v.Epoch, len(v.table.Auditors), len(v.table.Providers), shares)
	}
	for _, e := range h.events {
		if s := e.Served; s != nil && (s.File == record.Table || s.File == record.Offer) {
			r.expect(s.Status == http.StatusOK || h.launched(e.Machine, s.Asked.Add(-gap), e.Time),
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
		if from.Before(before) {
			from = before
		}
		for from.Add(patience).Before(seen) && h.sound(from, from.Add(patience)) < h.g.Quorum() {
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
		for seat := range h.g.N() {
			if slots[seat] < h.g.Schedule.Slots-1 && (len(h.pulses) == 0 || h.healthy(seat, from, to)) {
				short = append(short, seat)
			}
		}
		excused := h.g.N() - h.g.Quorum()
		if h.sound(from, to) == h.g.N() {
			excused = 0
		}
		if troubled, planned := h.run.Troubled[v.Epoch]; planned {
			r.expect(len(short) <= h.run.Liars+troubled, "epoch %d lacks slots of the auditors %v, and only %d lie or have trouble", v.Epoch, short, h.run.Liars+troubled)
		} else if len(h.pulses) > 0 {
			r.expect(len(short) <= excused, "epoch %d lacks slots of the healthy auditors %v", v.Epoch, short)
		}
	}
}

// auditorsRejoin relies on scenarios ending with a calm epoch.
func auditorsRejoin(h *History, r *Result) {
	last := h.verdicts[h.run.Epochs]
	if len(h.pulses) == 0 && !h.run.Afar || last == nil || last.inputs == nil {
		return
	}
	reported := map[int]bool{}
	for _, b := range last.inputs.Batches {
		reported[b.Seat] = true
	}
	for seat := range h.g.N() {
		_, forked := last.inputs.Forks[seat]
		r.expect(reported[seat] || forked, "the last epoch has no batch of auditor %d", seat)
		r.expect(slices.ContainsFunc(h.heads, func(s sighting) bool { return s.seat == seat && s.Epoch >= last.Epoch }),
			"auditor %d never served the last epoch", seat)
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
			if e.Machine == s.seat && e.Launch != nil {
				if started = e.Time; e.Launch.LostDisk {
					lostDisk = e.Time
				}
			}
		}
		own, others := 0, make([]int, h.g.N())
		for _, earlier := range h.heads {
			if earlier.seat == s.seat && earlier.latest && earlier.got.After(lostDisk) && earlier.got.Before(s.asked) {
				own = max(own, earlier.Epoch)
			} else if earlier.seat != s.seat && earlier.latest && earlier.got.Before(started.Add(-slack)) {
				others[earlier.seat] = max(others[earlier.seat], earlier.Epoch)
			}
		}
		slices.Sort(others)
		floor := max(own, others[h.g.Quorum()-1])
		r.expect(s.Epoch >= floor, "auditor %d served epoch %d as the latest at %s, and should have known %d", s.seat, s.Epoch, h.when(s.got), floor)
	}
}

// neverBackFromOutside sees no restarts. But an auditor that served an epoch after
// a quorum had done so would learn of it again at any later start, whatever its disk.
func neverBackFromOutside(h *History, r *Result) {
	servedBy, common := map[int]map[int]bool{}, map[int]time.Time{}
	floors := make([]int, h.g.N())
	for _, s := range h.heads {
		if !s.latest {
			continue
		}
		if floors[s.seat] > 0 {
			r.expect(s.Epoch >= floors[s.seat], "auditor %d served epoch %d as the latest at %s, after %d", s.seat, s.Epoch, h.when(s.got), floors[s.seat])
		}
		if since, is := common[s.Epoch]; is && since.Before(s.got.Add(-slack)) {
			floors[s.seat] = max(floors[s.seat], s.Epoch)
		}
		if servedBy[s.Epoch] == nil {
			servedBy[s.Epoch] = map[int]bool{}
		}
		if servedBy[s.Epoch][s.seat] = true; len(servedBy[s.Epoch]) == h.g.Quorum() && common[s.Epoch].IsZero() {
			common[s.Epoch] = s.got
		}
	}
}
