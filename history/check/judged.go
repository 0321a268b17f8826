package check

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// A mesh could satisfy goodProvidersPass by discarding every slot, which would
// leave all standings as they were. These rules bound what it may leave out.

// reachableAreJudged wants a fresh standing for a perfect provider, so a repaired
// one returns, if a healthy quorum could reach every provider. Auditors that are cut
// off from each other are excused while a provider not known to be bad misbehaves.
func reachableAreJudged(h *History, r *Result) {
	for _, v := range h.whole() {
		from, to := h.g.Start(v.Epoch).Add(-record.Settle), h.g.Cutoff(v.Epoch)
		if h.inReach(v.Charter, from, to) < v.Quorum() {
			continue
		}
		of, lately := h.conductsIn(v.Epoch), h.conducts(from, to)
		surprises := func(p format.Provider) bool { return !lately(p.ID).perfect() && !h.knownBad(p.ID, from) }
		if h.sound(v.Charter, from, to) < v.Quorum() && slices.ContainsFunc(v.table.Providers, surprises) {
			continue
		}
		for _, p := range v.table.Providers {
			if of(p.ID).perfect() && p.Runs > 0 && h.keeps(v, p.ID) {
				r.expect(!p.Unverified, "epoch %d leaves provider %d %s and unverified, though a quorum could reach it", v.Epoch, p.ID, p.Standing)
			}
		}
	}
}

// challengesAreMade wants the runs that the genesis asks for, and in an epoch with no trouble
// at least half of their challenges. The rest is allowed for auditors that were briefly busy.
func challengesAreMade(h *History, r *Result) {
	for _, v := range h.whole() {
		from, to := h.g.Start(v.Epoch).Add(-record.Settle), h.g.Cutoff(v.Epoch)
		if h.inReach(v.Charter, from, to) < v.N() || h.sound(v.Charter, from, v.seen) < v.N() {
			continue
		}
		of := h.conductsIn(v.Epoch)
		for _, p := range v.table.Providers {
			if runs := v.N() * p.Runs; of(p.ID).perfect() && runs > 0 && !h.releases(v, p.ID) {
				r.expect(runs >= min(v.Params["min_runs"], h.charter(v.Epoch - 2).Params["min_runs"]) && 2*p.Challenges >= runs*h.g.Schedule.Slots,
					"epoch %d had no trouble, and only %d challenges in %d runs to provider %d", v.Epoch, p.Challenges, runs, p.ID)
			}
		}
	}
}

// splitsFlatterNobody is droppersFail over all the epochs without a sound quorum together,
// since each has too few challenges to show anything. It takes providers that were already failed.
func splitsFlatterNobody(h *History, r *Result) {
	type pool struct {
		failures, challenges int
		expected             float64
		passed               []int
	}
	pools := map[int]pool{}
	for _, v := range h.whole() {
		from := h.g.Start(v.Epoch)
		if len(h.pulses) == 0 || h.sound(v.Charter, from, h.g.Cutoff(v.Epoch)) >= v.Quorum() {
			continue
		}
		dropped := h.steadyDrops(v.Epoch)
		for _, p := range v.table.Providers {
			if share := dropped(p.ID); share >= 0.1 && p.Challenges > 0 && h.knownBad(p.ID, from) {
				sum := pools[p.ID]
				sum.failures, sum.challenges = sum.failures+p.Silences+p.BadData, sum.challenges+p.Challenges
				if sum.expected += share * float64(p.Challenges); !p.Failed() {
					sum.passed = append(sum.passed, v.Epoch)
				}
				pools[p.ID] = sum
			}
		}
	}
	for id, sum := range pools {
		share := sum.expected / float64(sum.challenges)
		r.expect(sum.passed == nil || chanceOfAtMost(sum.failures, sum.challenges, share) > byChance,
			"provider %d dropped %.0f%% and passed in the epochs %v: without a quorum, %d of %d challenges were reported to fail",
			id, 100*share, sum.passed, sum.failures, sum.challenges)
	}
}

// knownBad reports whether the latest verdict at some time failed a provider.
func (h *History) knownBad(provider int, at time.Time) (failed bool) {
	for _, v := range h.whole() {
		if v.seen.Before(at) && provider < len(v.table.Providers) {
			failed = v.table.Providers[provider].Failed()
		}
	}
	return failed
}

// inReach counts the healthy auditors that heard both machines of providers, and were heard by them.
func (h *History) inReach(c *format.Charter, from, to time.Time) (count int) {
	for _, machine := range h.machines(c) {
		linked := func(farm int) bool {
			return h.steadily(machine, from, to, gap, hears(farm)) && h.steadily(farm, from, to, gap, hears(machine))
		}
		if h.healthy(machine, from, to) && linked(h.farm(0)) && linked(h.farm(1)) {
			count++
		}
	}
	return count
}
