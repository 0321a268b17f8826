package check

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// A mesh could satisfy goodProvidersPass by discarding every slot, which would
// leave all standings as they were. These rules bound what it may leave out.

// reachableAreJudged wants a verified standing for a perfect provider, so a repaired one returns,
// if as many auditors as a link needs were sound, never stalled, could reach every provider and have all their batches in.
func reachableAreJudged(h *History, r *Result) {
	for _, v := range h.whole() {
		from, to := h.g.Start(v.Epoch).Add(-record.Settle), h.g.Cutoff(v.Epoch)
		need := v.Quorum()
		if v.Verifies() {
			need = v.Link()
		}
		machines, slots := h.machines(v.Charter), h.slots(v)
		reaching := h.reaching(v.Charter, from, to)
		able := slices.DeleteFunc(h.soundGroup(v.Charter, from, to), func(machine int) bool {
			seat := slices.Index(machines, machine)
			return !slices.Contains(reaching, machine) || v.Verifies() && slots[seat] < h.g.Schedule.Slots || h.seatedLate(v, seat) || h.stalled(machine, v)
		})
		of, blip := h.conductsIn(v.Epoch), v.Verifies() && h.blips(from, to)
		for _, p := range v.table.Providers {
			if len(able) >= need && !blip && of(p.ID).perfect() && p.Runs > 0 && h.keeps(v, p.ID) {
				r.expect(!p.Unverified, "epoch %d leaves provider %d %s and unverified, though %d sound auditors could reach it", v.Epoch, p.ID, p.Standing, len(able))
			}
		}
	}
}

// challengesAreMade wants the runs that the genesis asks for, and in an epoch with no trouble
// at least half of their challenges. The rest is allowed for auditors that were briefly busy.
func challengesAreMade(h *History, r *Result) {
	for _, v := range h.whole() {
		from, to := h.g.Start(v.Epoch).Add(-record.Settle), h.g.Cutoff(v.Epoch)
		if !h.calm(v.Charter, from, to) || h.sound(v.Charter, from, v.seen) < v.N() {
			continue
		}
		of := h.conductsIn(v.Epoch)
		for _, p := range v.table.Providers {
			if runs := v.N() * p.Runs; of(p.ID).perfect() && runs > 0 && h.keeps(v, p.ID) && !h.excused(v, p.ID) {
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

// reaching returns the healthy auditors that heard both machines of providers, and were heard by them.
func (h *History) reaching(c *format.Charter, from, to time.Time) []int {
	return slices.DeleteFunc(h.machines(c), func(machine int) bool {
		linked := func(farm int) bool {
			return h.steadily(machine, from, to, gap, hears(farm)) && h.steadily(farm, from, to, gap, hears(machine))
		}
		return !h.healthy(machine, from, to) || !linked(h.farm(0)) || !linked(h.farm(1))
	})
}

// calm reports whether a whole roster was sound between two times, and could reach every provider.
func (h *History) calm(c *format.Charter, from, to time.Time) bool {
	return h.sound(c, from, to) == c.N() && len(h.reaching(c, from, to)) == c.N()
}
