package check

import (
	"math"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The rules on how much evidence a standing needs, and on its pay. They hold from version 3 of the scoring rules.

// verifying returns the readable verdicts under those rules.
func (h *History) verifying() []*verdict {
	return slices.DeleteFunc(h.readable(), func(v *verdict) bool { return !v.Verifies() })
}

// before returns a provider's row in the verdict before, if that is known.
func (h *History) before(v *verdict, provider int) (was format.Provider, known bool) {
	last := h.verdicts[v.Epoch-1]
	if last != nil && last.table != nil && provider < len(last.table.Providers) {
		return last.table.Providers[provider], true
	}
	return format.Provider{Standing: "unproven"}, v.Epoch == h.g.Schedule.FirstEpoch || last != nil && last.table != nil
}

// fewHarmNobody lets f reporters change no standing, and f accusers move no score and start no repair.
func fewHarmNobody(h *History, r *Result) {
	for _, v := range h.counted() {
		for _, p := range v.table.Providers {
			was, known := h.before(v, p.ID)
			read := v.inputs.Readings[p.ID]
			spared := (p.Score == was.Score || v.forgetsOutage(was, p)) && p.FailedEpochs == was.FailedEpochs
			switch {
			case !v.Verifies() || !known || p.Runs == 0 || was.Standing == "retired":
			case read.Reporters <= v.F():
				kept, unverified := was.Standing, true
				if v.lapses(was) {
					kept = "unproven"
				}
				if v.Sixth() && p.Standing == "retired" && h.holdsNothing(v, p.ID) { // a leaver's row keeps that flag only for a pass
					kept, unverified = "retired", kept == "passing"
				}
				r.expect(spared && p.Unverified == unverified && p.Standing == kept && p.Disputed == was.Disputed,
					"epoch %d has %d reports on provider %d, and changes its row from %+v to %+v", v.Epoch, read.Reporters, p.ID, was, p)
			case read.Accusers <= v.F() && p.Failed():
				r.expect(spared && p.Disputed, "epoch %d has %d accusers of provider %d, and changes its row from %+v to %+v", v.Epoch, read.Accusers, p.ID, was, p)
			}
		}
	}
}

// holdsNothing reports whether the record has a verdict's catalog, and that places nothing on a provider. Only then can it be retired.
func (h *History) holdsNothing(v *verdict, provider int) bool {
	catalog := h.catalogs[v.After.Catalog]
	if catalog == nil {
		return false
	}
	for _, item := range catalog.Items {
		if _, holds := item.Due[provider]; holds {
			return false
		}
	}
	return true
}

// payNeedsEvidence pays only a verified pass, and wants a link's worth of thorough auditors for one.
func payNeedsEvidence(h *History, r *Result) {
	for _, v := range h.verifying() {
		if v.PaysForSeen() {
			seenPayNeedsEvidence(v, r)
			continue
		}
		for _, p := range v.table.Providers {
			if read := v.inputs.Readings[p.ID]; p.Share > 0 || p.Standing == "passing" && p.Settled() {
				r.expect(p.Settled() && read.Thorough >= v.Link(), "epoch %d pays or verifies provider %d on %d thorough reports: %+v", v.Epoch, p.ID, read.Thorough, p)
			}
		}
	}
}

// ranJobsBefore reports whether an earlier verdict counted jobs of a provider, or may have. Rules 6 can take that pay back
// and hold it, once they have stopped its jobs.
func (h *History) ranJobsBefore(v *verdict, provider int) bool {
	for ; v != nil; v = h.verdicts[v.Epoch-1] {
		if was, known := h.before(v, provider); was.Jobs > 0 || !known {
			return true
		}
	}
	return false
}

// payIsHeld wants pay kept for a provider that passes unverified or is disputed,
// if it was paid for its copies in the verdict before, and for no provider that is settled. From rules 7 on
// such a provider must be paid at once for what it served, and only pay for jobs may be held.
func payIsHeld(h *History, r *Result) {
	for _, v := range h.verifying() {
		if v.PaysForSeen() {
			h.payIsFinal(v, r)
		}
		total := v.table.Seen.Unseen
		for _, p := range v.table.Providers {
			held := v.table.Held[p.ID]
			was, _ := h.before(v, p.ID)
			total += held + v.table.JobPay[p.ID].Share
			if v.table.JobPay[p.ID].Share > 0 {
				leaving := v.Sixth() && p.Standing == "retired" && p.Runs > 0
				r.expect((p.Standing == "passing" || p.Disputed || leaving) && p.BarredUntil == 0 && (p.Jobs > 0 || v.Sixth() && !p.RunsJobs && h.ranJobsBefore(v, p.ID)),
					"epoch %d holds job pay that provider %d has not earned: %+v", v.Epoch, p.ID, p)
			}
			if p.Settled() {
				r.expect(held == 0, "epoch %d holds pay for provider %d, whose row is settled", v.Epoch, p.ID)
			} else if !v.PaysForSeen() && was.Share > 0 && p.Runs > 0 && p.Lost == 0 && !h.releases(v, p.ID) {
				r.expect(held > 0, "epoch %d holds no pay for provider %d: %+v", v.Epoch, p.ID, p)
			}
		}
		r.expect(total <= v.Unallocated, "epoch %d holds %d, and has %d unallocated", v.Epoch, total, v.Unallocated)
	}
}

// earned adds up a provider's shares, with those that were held if its next settled row passes.
// If it is retired or emptied before that, its last row with more than f reporters decides those up to its own.
// Under the revised rules the others wait until auditors are known to have stopped asking it, and one retired row of mere silence is passed over.
// From rules 7 on they wait for a settled row for as long as it is audited, retired or not.
func earned(verdicts []*verdict, provider int) (shares int) {
	var judged, unjudged int // what is held up to that row, and since
	spokenFor, spared := false, false
	for i, v := range verdicts {
		if provider >= len(v.table.Providers) {
			continue
		}
		p := v.table.Providers[provider]
		shares, unjudged = shares+p.Share-penaltyOn(v, verdicts[len(verdicts)-1], provider), unjudged+v.table.Held[provider]
		if pay := v.table.JobPay[provider]; pay.Share > 0 && jobPayFreed(verdicts[i+1:], provider) {
			if p.Settled() || v.PaysForSeen() {
				shares += pay.Share
			} else {
				unjudged += pay.Share
			}
		}
		if p.Reporters > v.F() {
			fails := p.Failed() || p.HarshFailures > 0 && 10*p.HarshFailures >= p.HarshChallenges
			forIt := p.Reporters > p.Accusers && (!fails || p.Disputed || p.Accusers <= v.F())
			if v.PaysForSeen() {
				forIt = p.Settled() && v.table.Bytes[provider] > 0 || !p.Settled() && (forIt || p.Share > 0)
			} else if !forIt && !spared && v.Revised() && p.Standing == "retired" && p.BadData == 0 && 2*p.Silences > p.Challenges {
				spokenFor, spared = false, true
				continue
			}
			judged, unjudged, spokenFor = judged+unjudged, 0, forIt
		}
		retired := p.Standing == "retired"
		if v.PaysForSeen() && p.Runs > 0 && (!p.Settled() || p.Reporters <= v.F()) {
			continue
		}
		if leaves := retired || p.Runs == 0; leaves || p.Settled() {
			if leaves && spokenFor || !leaves && p.Standing == "passing" {
				shares += judged
			}
			if judged = 0; retired && (!v.Revised() || p.Runs == 0 && v.planKnown()) {
				unjudged = 0
			}
		}
	}
	return shares
}

// jobPayFreed reports whether later verdicts stop holding a provider's job pay before they forfeit it.
func jobPayFreed(later []*verdict, provider int) bool {
	for _, v := range later {
		if pay, held := v.table.JobPay[provider]; !held || pay.Forfeits {
			return !held
		}
	}
	return false
}

// planKnown reports whether more than f auditors reported on some provider, or none has runs.
func (v *verdict) planKnown() bool {
	return slices.ContainsFunc(v.table.Providers, func(p format.Provider) bool { return p.Reporters > v.F() }) ||
		!slices.ContainsFunc(v.table.Providers, func(p format.Provider) bool { return p.Runs > 0 })
}

// payIsSettled compares what `rewards` pays for the whole run with the checker's own sum.
func payIsSettled(h *History, r *Result) {
	verdicts := h.whole()
	for _, c := range h.calls {
		if c.Op != "rewards" || len(verdicts) != h.run.Epochs {
			continue
		}
		paid := map[string]float64{}
		for _, payment := range c.answer.Payments {
			paid[payment.Payee], _ = strconv.ParseFloat(payment.Amount.String(), 64) // the decoder took it for a number
		}
		for _, p := range verdicts[len(verdicts)-1].table.Providers {
			want := (float64(earned(verdicts, p.ID)) + spreadTo(verdicts, p.ID)) * record.EpochBudget / wholeReward
			mayWait := !verdicts[0].PaysForSeen() && !p.Settled() && p.Runs > 0
			r.expect(math.Abs(paid[p.Name]-want) <= 1 || mayWait, "provider %d is paid %.0f, and has earned %.0f. %s", p.ID, paid[p.Name], want, c.Error)
		}
	}
}

// undrawn reports whether a verdict under the revised rules has every copy that is due from a provider
// as lost or unavailable, and whether it may have: a record can lack the catalog.
func (h *History) undrawn(v *verdict, provider int) (is, mayBe bool) {
	if !v.Revised() {
		return false, false
	}
	marked, due := 0, 0
	for held, lost := range v.table.Lost {
		if lost && held.Provider == provider {
			marked++
		}
	}
	newest := h.catalogs[v.After.Catalog]
	if marked == 0 || newest == nil || len(h.pulses) == 0 { // the record has at most a sample of the items
		return false, marked > 0
	}
	for _, item := range newest.Items {
		if listed, holds := item.Due[provider]; holds && max(listed, v.table.Postponed[listed]) <= v.Epoch {
			due++
		}
	}
	is = due > 0 && marked >= due
	return is, is
}

// coverageIsTrue works out afresh how much of the plan a verdict covers, and wants
// `verdict` to answer no to one that covers little, as it does to a late one.
func coverageIsTrue(h *History, r *Result) {
	for _, v := range h.verifying() {
		var want format.Coverage
		var surely, perhaps int // unverified providers with nothing to draw
		for _, p := range v.table.Providers {
			if want.Held += v.table.Held[p.ID]; p.Runs > 0 && p.Standing != "retired" {
				want.Providers++
				want.Planned += v.N() * p.Runs * h.g.Schedule.Slots
				if want.Made += v.inputs.Readings[p.ID].Asked; p.Settled() {
					want.Verified++
				} else if is, mayBe := h.undrawn(v, p.ID); is {
					surely, perhaps = surely+1, perhaps+1
				} else if mayBe {
					perhaps++
				}
			}
		}
		if want.Verified > 0 {
			want.Providers -= min(max(want.Providers-v.table.Coverage.Providers, surely), perhaps)
		}
		r.expect(v.table.Coverage == want && v.table.Thin == (2*want.Verified < want.Providers),
			"epoch %d states the coverage %+v (thin: %v), and has %+v", v.Epoch, v.table.Coverage, v.table.Thin, want)
	}
	for _, c := range h.calls {
		if v := h.verdicts[c.answer.Epoch]; c.Op == "verdict" && v != nil && v.table != nil && v.table.Thin {
			r.expect(c.Exit != 0, "%s takes epoch %d, which covers little, for a good one", h.describe(c), v.Epoch)
		}
	}
}
