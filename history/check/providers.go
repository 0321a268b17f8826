package check

import (
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The rules of promises 4 and 6, which compare verdicts with what providers did.

// byChance is how unlikely a count of failures must be before it is put down to the auditors.
const byChance = 1e-4

// conduct is what one provider did in a span of time.
type conduct struct {
	servedTo        map[int]int
	served, refused int
	wrongJobs       int
	missing         []string // the items of the refusals that named one
	late            bool     // it was slow, or its machine stood still
}

func (c conduct) perfect() bool { return c.refused == 0 && !c.late }

// conducts covers every request that may have been made between two times.
func (h *History) conducts(from, to time.Time) func(provider int) conduct {
	all := map[int]conduct{}
	for _, e := range h.between(from, to.Add(patience)) {
		if e.Conduct == nil || !e.Conduct.Since.Before(to) || !e.Time.After(from) {
			continue
		}
		for _, a := range e.Conduct.Answers {
			c := all[a.Provider]
			if c.servedTo == nil {
				c.servedTo = map[int]int{}
			}
			c.servedTo[a.From] += a.Served
			c.served, c.refused, c.missing = c.served+a.Served, c.refused+a.Refused, append(c.missing, a.Missing...)
			c.late, c.wrongJobs = c.late || a.Slow > 0, c.wrongJobs+a.WrongJobs
			all[a.Provider] = c
		}
	}
	stalled := map[int]bool{}
	for side := range 2 {
		machine, always := h.farm(side), func(*record.Pulse) bool { return true }
		stalled[side] = len(h.pulses) > 0 && !h.steadily(machine, from, to, record.Tick+h.g.Charter.AnswerTime()/2, always)
	}
	return func(provider int) conduct {
		c := all[provider]
		c.late = c.late || stalled[provider%2]
		return c
	}
}

// conductsIn covers the challenges of an epoch, the last of which may be answered after its end.
func (h *History) conductsIn(epoch int) func(provider int) conduct {
	if len(h.pulses) == 0 { // the laboratory's farms log by whole epochs
		return h.conducts(h.g.Start(epoch), h.g.Start(epoch+1))
	}
	return h.conducts(h.g.Start(epoch).Add(-record.Tick), h.g.Start(epoch+1).Add(h.g.Charter.AnswerTime()))
}

// passesWereServed catches an auditor that signs for challenges it did not make.
func passesWereServed(h *History, r *Result) {
	if len(h.pulses) == 0 {
		return
	}
	for _, v := range h.readable() {
		of, tallies := h.conductsIn(v.Epoch), h.g.Tallies(v.Head, v.table, v.inputs)
		for _, p := range v.table.Providers {
			for seat, machine := range h.machines(v.Charter) {
				c, t := of(p.ID), tallies[p.ID][seat]
				r.expect(t.Passes <= c.servedTo[machine] && t.BadData <= len(c.missing) || h.ever(machine, h.g.Start(v.Epoch-1), h.g.Start(v.Epoch+2), skewed),
					"in epoch %d auditor %d reports %+v of provider %d, which served it %d times", v.Epoch, machine, t, p.ID, c.servedTo[machine])
			}
		}
	}
}

// badProvidersFail takes any f auditors for the liars. It also wants a provider
// that served nobody to fail, unless no quorum was sound for half of the epoch.
func badProvidersFail(h *History, r *Result) {
	for _, v := range h.readable() {
		start, end := h.g.Start(v.Epoch), h.g.Start(v.Epoch+1)
		middle, of := start.Add(end.Sub(start)/2), h.conducts(start.Add(slack), end.Add(-slack))
		audited := max(h.sound(v.Charter, start, middle), h.sound(v.Charter, middle, end)) >= v.Quorum()
		for _, p := range v.table.Providers {
			if c := of(p.ID); v.inputs.Readings[p.ID].TenPercent && !h.releases(v, p.ID) || audited && c.served == 0 && c.refused > 0 && h.keeps(v, p.ID) {
				r.expect(p.Failed(), "epoch %d does not fail provider %d, which refused %d of %d", v.Epoch, p.ID, c.refused, c.refused+c.served)
			}
		}
	}
}

// droppersFail asks the proxy what badProvidersFail asks the reports. It catches
// auditors that leave out a provider's failures more readily than its passes.
func droppersFail(h *History, r *Result) {
	if len(h.pulses) == 0 {
		return
	}
	for _, v := range h.whole() {
		dropped := h.steadyDrops(v.Epoch)
		for _, p := range v.table.Providers {
			if share, failures := dropped(p.ID), p.Silences+p.BadData; share >= 0.1 && !p.Unverified {
				r.expect(p.Failed() || chanceOfAtMost(failures, p.Challenges, share) > byChance,
					"epoch %d passes provider %d on %d failures in %d challenges, though it dropped at least %.0f%% throughout",
					v.Epoch, p.ID, failures, p.Challenges, 100*share)
			}
		}
	}
}

// steadyDrops gives the least share of reads that a provider left unanswered in
// any third of an epoch, since auditors may rightly have reported on only a part.
func (h *History) steadyDrops(epoch int) func(provider int) float64 {
	start := h.g.Start(epoch)
	third := h.g.Start(epoch+1).Sub(start) / 3
	var parts []func(int) conduct
	for i := range time.Duration(3) {
		parts = append(parts, h.conducts(start.Add(i*third), start.Add((i+1)*third)))
	}
	return func(provider int) float64 {
		var shares []float64
		for _, of := range parts {
			c := of(provider)
			if dropped := c.refused - len(c.missing); dropped+c.served > 0 {
				shares = append(shares, float64(dropped)/float64(dropped+c.served))
			}
		}
		if shares == nil {
			return 0
		}
		return slices.Min(shares)
	}
}

// chanceOfAtMost is the binomial chance of k hits or fewer in n tries.
func chanceOfAtMost(k, n int, hit float64) (chance float64) {
	ways := 1.0
	for i := range k + 1 {
		chance += ways * math.Pow(hit, float64(i)) * math.Pow(1-hit, float64(n-i))
		ways *= float64(n-i) / float64(i+1)
	}
	return chance
}

// slanderFailsNobody is promise 6 for every choice of faulty auditors. If all
// but f made every challenge and saw no failure, the provider may be perfect.
func slanderFailsNobody(h *History, r *Result) {
	for _, v := range h.readable() {
		for _, p := range v.table.Providers {
			if doubters := v.inputs.Readings[p.ID].Doubters; doubters <= v.F() && p.Runs > 0 && p.ShutOutBy <= v.F() {
				r.expect(p.Standing == "passing", "epoch %d has provider %d %s on the word of %d auditors", v.Epoch, p.ID, p.Standing, doubters)
			}
		}
	}
}

// goodProvidersPass makes no allowance for faults in a run without liars.
func goodProvidersPass(h *History, r *Result) {
	for _, v := range h.whole() {
		if !h.conduct || h.run.Generated || h.run.Liars > 0 && h.run.Liars+h.incomplete(v) > v.F() {
			continue
		}
		of := h.conductsIn(v.Epoch)
		for _, p := range v.table.Providers {
			if of(p.ID).perfect() && !p.Unverified { // that is an earlier epoch's standing; see reachableAreJudged
				r.expect(!p.Failed(), "epoch %d has provider %d %s, which answered all it was asked: %d accusers, %d silences in %d challenges",
					v.Epoch, p.ID, p.Standing, p.Accusers, p.Silences, p.Challenges)
			}
		}
	}
}

// incomplete counts the auditors that lack a slot, apart from those proved to lie.
func (h *History) incomplete(v *verdict) (count int) {
	for _, n := range h.slots(v) {
		if n < h.g.Schedule.Slots {
			count++
		}
	}
	return count - len(v.inputs.Forks)
}

// slots counts each seat's batches.
func (h *History) slots(v *verdict) []int {
	slots := make([]int, v.N())
	for _, b := range v.inputs.Batches {
		slots[b.Seat]++
	}
	return slots
}

// lostCopiesFail follows a copy that its provider was refusing before an epoch, and still
// refused after it. Once lost it must stay so. Once met it must be lost, if a quorum was sound.
func lostCopiesFail(h *History, r *Result) {
	for _, v := range h.whole() {
		last := h.verdicts[v.Epoch-1]
		if len(h.pulses) == 0 || last == nil || last.table == nil {
			continue
		}
		start, end := h.g.Start(last.Epoch), h.g.Start(v.Epoch+1)
		before, after := h.conducts(start, h.g.Start(v.Epoch)), h.conducts(end, h.g.Cutoff(h.run.Epochs))
		sound := h.sound(v.Charter, start, v.seen) >= v.Quorum()
		for _, was := range last.table.Providers {
			for _, item := range slices.Compact(slices.Sorted(slices.Values(after(was.ID).missing))) {
				held := format.Copy{Item: item, Provider: was.ID}
				met := sound && was.BadData > 0 && !was.Failed() && slices.Contains(before(was.ID).missing, item)
				if catalog := h.catalogs[v.After.Catalog]; catalog == nil || !catalog.Holds(held) {
					continue // a release clears a loss
				}
				if last.table.Lost[held] || met && !v.table.Providers[was.ID].Failed() {
					r.expect(v.table.Lost[held], "epoch %d passes item %.12s on provider %d, which still lacks it", v.Epoch, item, was.ID)
				}
			}
		}
	}
}

// intactItemsPass lets a copy be lost only if its provider refused that item, or left requests unanswered.
func intactItemsPass(h *History, r *Result) {
	if !h.conduct || h.run.Generated {
		return
	}
	for _, v := range h.whole() {
		of := h.conducts(h.g.Start(h.g.Schedule.FirstEpoch), h.g.Cutoff(v.Epoch))
		for held, lost := range v.table.Lost {
			c := of(held.Provider)
			r.expect(!lost || slices.Contains(c.missing, held.Item) || c.refused > len(c.missing),
				"epoch %d has item %.12s lost on provider %d, which never refused it", v.Epoch, held.Item, held.Provider)
		}
	}
}

func rightJobsPass(h *History, r *Result) {
	if !h.conduct {
		return
	}
	for _, v := range h.whole() {
		of := h.conducts(h.g.Start(h.g.Schedule.FirstEpoch), h.g.Start(v.Epoch+1))
		accused := func(p format.Provider) bool { return p.BarredUntil > 0 || slices.Contains(v.table.Cheats, p.ID) }
		for _, p := range v.table.Providers {
			if of(p.ID).wrongJobs == 0 {
				r.expect(!accused(p), "epoch %d accuses provider %d of a wrong job", v.Epoch, p.ID)
			}
		}
	}
}
