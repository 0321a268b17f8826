package check

import (
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/history/format"
)

// The forms that the rules on pay have from version 7 of the scoring rules, which holds no pay for storage.

// storageShare returns what a row earned for storage, before any pay for jobs was taken back out of that.
func (v *verdict) storageShare(p format.Provider) int {
	return p.Share - v.table.Earned[p.ID].JobShare + v.table.Earned[p.ID].Deducted
}

// seenPayNeedsEvidence is payNeedsEvidence under those rules. A verified pass takes a link's worth of thorough auditors.
// Any other pay for storage takes reports from more than f auditors, right answers, and a slot that a link's worth of auditors saw.
func seenPayNeedsEvidence(v *verdict, r *Result) {
	r.expect(slices.Equal(v.table.Seen.Slots, v.inputs.Seen), "epoch %d pays for the slots %v, and its inputs show %v", v.Epoch, v.table.Seen.Slots, v.inputs.Seen)
	for _, p := range v.table.Providers {
		read, earned := v.inputs.Readings[p.ID], v.table.Earned[p.ID]
		switch {
		case p.Settled() && (p.Share > 0 || p.Standing == "passing"):
			r.expect(read.Thorough >= v.Link() && earned.Served == 0, "epoch %d pays or verifies provider %d on %d thorough reports: %+v", v.Epoch, p.ID, read.Thorough, p)
		case v.storageShare(p) > 0 || earned.Served > 0:
			r.expect(read.Reporters > v.F() && earned.Served == read.Served && read.Served > 0 && len(v.inputs.Seen) > 0,
				"epoch %d pays provider %d for serving %d, and %d reporters saw it serve %d: %+v", v.Epoch, p.ID, earned.Served, read.Reporters, read.Served, p)
		}
		if earned.JobShare > 0 {
			r.expect(p.Jobs > 0 && p.BarredUntil == 0 && earned.JobShare <= p.Share, "epoch %d pays provider %d for jobs that it has not run: %+v", v.Epoch, p.ID, p)
		}
	}
}

// payIsFinal takes the place of the part of payIsHeld that is about storage. Nothing is held. The budget is divided by the
// slots that were seen, and every row earns the same for a byte, times its score if it is a verified pass or else times what it served.
func (h *History) payIsFinal(v *verdict, r *Result) {
	seen, forStorage := v.table.Seen, wholeReward/100*(100-v.Params["job_reward_percent"])
	r.expect(len(v.table.Held) == 0 && seen.Budget == forStorage*len(seen.Slots)/h.g.Schedule.Slots && seen.Budget+seen.Unseen == forStorage && seen.Unseen <= v.Unallocated,
		"epoch %d holds %v, or divides the budget for storage wrongly: %+v", v.Epoch, v.table.Held, seen)
	slicesMakeUpTheBudget(v, r)
	for _, p := range v.table.Providers {
		rate := p.Score
		if !p.Settled() {
			rate = v.inputs.Readings[p.ID].Served
		}
		price := float64(seen.Budget) / math.Max(1, float64(seen.Bytes))
		paidFor, share := float64(v.table.Bytes[p.ID])*float64(rate)/one, float64(v.storageShare(p))
		r.expect(math.Abs(share-paidFor*price) <= 2, "epoch %d pays provider %d %.0f for %.0f bytes, which is not the price that others get: %+v", v.Epoch, p.ID, share, paidFor, p)
		if deducted := v.table.Earned[p.ID].Deducted; deducted > 0 {
			r.expect(p.BarredUntil != 0 || v.table.JobPay[p.ID].Share >= deducted, "epoch %d deducts %d from provider %d, which is not barred and gets none of it held", v.Epoch, deducted, p.ID)
		}
		was, _ := h.before(v, p.ID)
		_, noCopyLeft := h.undrawn(v, p.ID)
		if !p.Settled() && rate > 0 && was.Share > 0 && p.Lost == 0 && !noCopyLeft && len(seen.Slots) > 0 && !h.releases(v, p.ID) {
			r.expect(share > 0, "epoch %d has no pay for provider %d, which served %d: %+v", v.Epoch, p.ID, rate, p)
		}
	}
}

// slice returns the part of the budget for storage that a provider's bytes make up.
func (v *verdict) slice(provider int) float64 {
	return float64(v.table.Bytes[provider]+v.table.Earned[provider].FailedBytes) / math.Max(1, float64(v.table.Seen.Bytes))
}

// slicesMakeUpTheBudget wants the stated sum of bytes to be that of the rows, and no row to have both kinds.
func slicesMakeUpTheBudget(v *verdict, r *Result) {
	bytes := 0
	for _, p := range v.table.Providers {
		passing, failed := v.table.Bytes[p.ID], v.table.Earned[p.ID].FailedBytes
		r.expect(failed == 0 || passing == 0 && p.Standing != "passing" && !p.Disputed, "epoch %d gives provider %d a slice for %d failed bytes: %+v", v.Epoch, p.ID, failed, p)
		bytes += passing + failed
	}
	r.expect(bytes == v.table.Seen.Bytes, "epoch %d divides its budget by %d bytes, and its rows have %d", v.Epoch, v.table.Seen.Bytes, bytes)
}

// spreadTo returns a provider's pay for all the unseen slots. Of its slices in those it gets the part that it earned in the others.
func spreadTo(verdicts []*verdict, provider int) float64 {
	var earned, seen, unseen float64
	for _, v := range verdicts {
		if !v.PaysForSeen() || provider >= len(v.table.Providers) {
			continue
		}
		earned += float64(v.storageShare(v.table.Providers[provider]))
		seen += float64(v.table.Seen.Budget) * v.slice(provider)
		if !withheld(v, verdicts[len(verdicts)-1], provider) {
			unseen += float64(v.table.Seen.Unseen) * v.slice(provider) * float64(100-v.table.Published(provider).Inspection.CutPercent) / 100
		}
	}
	return unseen * earned / math.Max(1, seen)
}

// deadEarnNoStorage wants no pay for the storage of a provider that served nobody in an epoch, whatever
// its standing and whatever breaks there were, if more than f honest auditors count towards its mean.
func (h *History) deadEarnNoStorage(v *verdict, r *Result) {
	dead := h.deadIn(v)
	for _, p := range v.table.Providers {
		if read := v.inputs.Readings[p.ID]; dead(p.ID) && (read.HonestInMean > v.F() || h.run.Liars == 0) {
			r.expect(v.storageShare(p) == 0, "epoch %d pays for the storage of provider %d, which served nobody: %+v", v.Epoch, p.ID, p)
		}
	}
}
