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

// dropped counts the refusals that were mere silence.
func (c conduct) dropped() int { return c.refused - len(c.missing) }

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

// badProvidersFail takes any f auditors for the liars. It also wants a provider to fail by its own conduct: if it served
// nobody, unless no quorum was sound for half of the epoch, or if it logged refusing half of honest requests. That log
// has rechecks and clients' reads too, so only refusals far above the line count.
func badProvidersFail(h *History, r *Result) {
	for _, v := range h.counted() {
		start, end := h.g.Start(v.Epoch), h.g.Start(v.Epoch+1)
		middle, of := start.Add(end.Sub(start)/2), h.conducts(start.Add(slack), end.Add(-slack))
		audited := max(h.sound(v.Charter, start, middle), h.sound(v.Charter, middle, end)) >= v.Quorum()
		logged := h.run.Script != nil && !h.run.Generated && h.faulty(v) <= v.F()
		for _, p := range v.table.Providers {
			c := of(p.ID)
			if audited && c.served == 0 && c.refused > 0 && h.keeps(v, p.ID) {
				r.expect(p.Failed(), "epoch %d does not fail provider %d, which refused all of %d", v.Epoch, p.ID, c.refused)
			} else if v.inputs.Readings[p.ID].TenPercent && !h.excused(v, p.ID) || logged && c.dropped() >= max(c.served, v.Quorum()) {
				r.expect(h.failsOrWaits(v, p), "epoch %d does not fail provider %d, which refused %d of %d: %+v", v.Epoch, p.ID, c.refused, c.refused+c.served, p)
			}
		}
	}
}

// failsOrWaits reports whether a counted verdict fails a provider. With reports
// from f auditors or fewer, it must instead keep the last standing, unverified.
func (h *History) failsOrWaits(v *verdict, p format.Provider) bool {
	if !v.Verifies() || v.inputs.Readings[p.ID].Reporters > v.F() {
		return p.Failed()
	}
	was, known := h.before(v, p.ID)
	return p.Unverified && (p.Standing == was.Standing || !known || p.Runs == 0)
}

// faulty counts the seats that lie or lack a slot.
func (h *History) faulty(v *verdict) (count int) {
	for seat, n := range h.slots(v) {
		if n < h.g.Schedule.Slots || slices.Contains(h.script.Lying, v.Roster[seat].ID) {
			count++
		}
	}
	return count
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
			if share, failures := dropped(p.ID), p.Silences+p.BadData; share >= 0.1 && p.Reporters > v.F() {
				r.expect(p.Failed() || chanceOfAtMost(failures, p.Challenges, share) > byChance,
					"epoch %d passes provider %d on %d failures in %d challenges, though it dropped at least %.0f%% throughout",
					v.Epoch, p.ID, failures, p.Challenges, 100*share)
			}
		}
	}
}

// shirkersFail requires that each provider that the script lists as shirking for two epochs has failed.
func shirkersFail(h *History, r *Result) {
	for _, v := range h.counted() {
		of := h.conductsIn(v.Epoch)
		for _, id := range h.script.Shirking[v.Epoch] {
			if !of(id).perfect() && h.faulty(v) <= v.F() && id < len(v.table.Providers) {
				r.expect(h.failsOrWaits(v, v.table.Providers[id]), "epoch %d passes provider %d, which has refused reads for two epochs", v.Epoch, id)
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
			if dropped := c.dropped(); dropped+c.served > 0 {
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
	if k >= n || hit >= 1 {
		return float64(min(1, max(0, k-n+1)))
	}
	logTerm := float64(n) * math.Log1p(-hit)
	for i := range k + 1 {
		chance += math.Exp(logTerm)
		logTerm += math.Log(float64(n-i) / float64(i+1) * hit / (1 - hit))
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

// accountable returns the verdicts that promise 6 binds, if the record says what providers did.
func (h *History) accountable() []*verdict {
	return slices.DeleteFunc(h.whole(), func(v *verdict) bool { return !h.conduct || h.run.Liars > v.F() })
}

// Good returns the test of whether a provider answered all that it was asked in an epoch, and in time.
func (h *History) Good(epoch int) func(provider int) bool {
	of := h.conductsIn(epoch)
	return func(provider int) bool { return of(provider).perfect() }
}

// goodProvidersPass makes one allowance in a run without liars: a provider may be disputed if more than f
// auditors had their link and could not reach it, since those reads count. With liars, a provider may be disputed
// if they and the auditors that are missing for it are more than f. One that made nine-tenths of its challenges is not
// missing: f+1 such auditors have over nine passes for each failure that f liars can report.
func goodProvidersPass(h *History, r *Result) {
	for _, v := range h.accountable() {
		if !v.Verifies() && h.run.Liars > 0 && h.faulty(v) > v.F() {
			continue
		}
		good, counted := h.Good(v.Epoch), slices.Contains(h.counted(), v)
		for _, p := range v.table.Providers {
			if good(p.ID) && (p.Reporters > v.F() || !p.Unverified) { // otherwise it is an earlier epoch's standing; see reachableAreJudged
				mayBeDisputed := v.Verifies() && h.run.Liars > 0 && (!counted || h.run.Liars+v.inputs.Readings[p.ID].Missing > v.F())
				r.expect(!p.Failed() || p.Disputed && (mayBeDisputed || v.Verifies() && h.stranded(v, p.ID) > v.F()), "epoch %d has provider %d %s, which answered all it was asked: %d accusers, %d silences in %d challenges",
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

func rightJobsPass(h *History, r *Result) {
	for _, v := range h.accountable() {
		of := h.conducts(h.g.Start(h.g.Schedule.FirstEpoch), h.g.Start(v.Epoch+1))
		accused := func(p format.Provider) bool { return p.BarredUntil > 0 || slices.Contains(v.table.Cheats, p.ID) }
		for _, p := range v.table.Providers {
			if of(p.ID).wrongJobs == 0 {
				r.expect(!accused(p), "epoch %d accuses provider %d of a wrong job", v.Epoch, p.ID)
			}
		}
	}
}
