package check

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/history/format"
)

// one is a whole score, trust or weight.
const one = 1_000_000

// wholeReward is the sum of an epoch's shares.
const wholeReward = 1e12

// counted returns the verdicts whose batches can all be counted, with their readings.
func (h *History) counted() []*verdict {
	verdicts := slices.DeleteFunc(h.whole(), func(v *verdict) bool { return !v.inputs.Countable(v.Head) })
	for _, v := range verdicts {
		h.read(v)
	}
	return verdicts
}

// read fills in a verdict's readings.
func (h *History) read(v *verdict) {
	h.g.Read(v.Head, v.table, cmp.Or(h.verdicts[v.Epoch-1], new(verdict)).table, v.inputs, h.script.Lying)
}

// readable returns those of them whose batches all number their runs as the table does.
func (h *History) readable() []*verdict {
	return slices.DeleteFunc(h.counted(), func(v *verdict) bool {
		return slices.ContainsFunc(v.inputs.Batches, func(b *format.Batch) bool { return b.Catalog != v.Plan })
	})
}

// excused reports whether a release may have excused some of a provider's reads. Under the first rules any
// could. Now all of them are, if it has nothing left to keep and over f auditors found that it had begun to delete.
// The revised rules ask that an earlier verdict adopted the release.
func (h *History) excused(v *verdict, provider int) bool {
	if !v.Verifies() {
		return h.releases(v, provider)
	}
	if last := h.verdicts[v.Epoch-1]; v.Revised() && last != nil && !h.emptiedBy(last.After.Catalog, v, provider) {
		return false
	}
	p := v.table.Providers[provider]
	if remembered := v.Revised() && p.Failed() && p.Unverified; p.Standing != "unproven" && !remembered || p.Runs == 0 || p.Challenges > 0 || !h.emptied(v, provider) {
		return false
	}
	h.read(v)
	return (v.inputs.Readings[provider].BadData > 0 || v.TakesStatements()) && v.inputs.Readings[provider].Accusers > v.F()
}

// rowsFollowInputs works out each provider's counts and standing afresh.
func rowsFollowInputs(h *History, r *Result) {
	for _, v := range h.readable() {
		r.expect(slices.Equal(v.table.Away, v.inputs.Away), "epoch %d has the auditors %v away, and its inputs give %v", v.Epoch, v.table.Away, v.inputs.Away)
		for _, row := range v.table.Providers {
			if last := h.verdicts[v.Epoch-1]; v.Fifth() && last != nil && last.table != nil {
				want := passedAfter(last.table.Passed[row.ID], row)
				r.expect(v.table.Passed[row.ID] == want, "epoch %d counts %d passed epochs for provider %d, and not %d", v.Epoch, v.table.Passed[row.ID], row.ID, want)
			}
			if want := h.derive(v, row); !h.excused(v, row.ID) && row.Standing != "retired" {
				r.expect(row == want, "epoch %d has the row %+v, and its inputs give %+v", v.Epoch, row, want)
			} else if row.Standing == "retired" && row.Share > 0 {
				r.expect(want.Standing == "passing" && want.Settled() || v.PaysForSeen() && !row.Settled() && (want.Standing == "passing" || want.Disputed || want.Reporters <= v.F()),
					"epoch %d pays the retired row %+v, and its inputs give %+v", v.Epoch, row, want)
			}
		}
	}
}

// passedAfter returns a provider's count of passed epochs after one more row.
func passedAfter(before int, p format.Provider) int {
	switch {
	case p.Settled() && p.Standing == "passing":
		return before + 1
	case p.Settled() && p.Failed():
		return max(before-1, 0)
	}
	return before
}

func (h *History) derive(v *verdict, p format.Provider) format.Provider {
	read := v.inputs.Readings[p.ID]
	was, _ := h.before(v, p.ID)
	p.Challenges, p.Silences, p.BadData = read.Challenges(), read.Silences, read.BadData
	p.Reporters, p.Accusers, p.Unverified, p.Disputed = read.Reporters, read.Accusers, false, false
	few, shutOut := read.Reporters <= v.F(), p.ShutOutBy > v.F() && (!v.Verifies() || read.Accusers > v.F())
	switch {
	case v.Revised() && p.Runs == 0 && was.Failed() && !was.Disputed:
		p.Standing, p.Unverified = was.Standing, true
	case v.Verifies() && p.Runs == 0:
		p.Standing, p.Unverified = "unproven", true
	case few && v.lapses(was):
		p.Standing, p.Unverified = "unproven", true
	case v.Verifies() && few:
		p.Standing, p.Unverified, p.Disputed = was.Standing, true, was.Disputed
	case read.TenPercent:
		p.Standing = "failed-rate"
	case 100*read.Ended > 45*v.N()*p.Runs:
		p.Standing = "failed-runs"
	case shutOut:
		p.Standing = "failed-shut-out"
	case few:
		p.Standing, p.Unverified, p.Disputed = was.Standing, true, was.Disputed
	default:
		p.Standing, p.Unverified = "passing", v.Verifies() && read.Thorough < v.Link()
	}
	if !p.Unverified {
		p.Disputed = p.Failed() && read.Counted <= v.F() && (!shutOut || v.Verifies())
	}
	if !p.Unverified && v.Fifth() {
		failsAsPlanned := read.TenPercentAsPlanned || 100*read.Ended > 45*v.N()*p.Runs || shutOut
		doubted := read.CountedAsPlanned <= v.F() || read.OnSmallSide || read.RestsOnCutOff && !shutOut
		p.Disputed = p.Failed() && (!failsAsPlanned || doubted && !read.StillDead)
	}
	return p
}

// lapses reports whether a provider with too few reporters loses the standing of its last row. An
// unverified pass is not kept again by a verdict that is not thin, if a quorum reported on some provider.
func (v *verdict) lapses(was format.Provider) bool {
	return v.Revised() && was.Standing == "passing" && was.Unverified && !v.table.Thin &&
		slices.ContainsFunc(v.table.Providers, func(p format.Provider) bool { return p.Reporters >= v.Quorum() })
}

// payAndWeight checks what holds of shares and weights whatever the scores are.
func payAndWeight(h *History, r *Result) {
	for _, v := range h.whole() {
		for _, p := range v.table.Providers {
			if v.PaysForSeen() && (p.Disputed || p.Standing == "retired" && p.Unverified) {
				continue // seenPayNeedsEvidence bounds its pay.
			}
			if v.Sixth() && p.Standing == "retired" && p.Share > 0 {
				r.expect(p.Runs > 0 && 10*p.HarshFailures < p.HarshChallenges, "epoch %d pays provider %d, which is retired and did not pass: %+v", v.Epoch, p.ID, p)
			} else if p.Standing != "passing" {
				r.expect(p.Share == 0, "epoch %d pays provider %d, which is %s", v.Epoch, p.ID, p.Standing)
			}
		}
		demoted := 0
		for seat, a := range v.table.Auditors {
			_, forked := v.inputs.Forks[seat]
			r.expect(a.Weight == one || a.Weight == a.Trust && a.Trust < one, "epoch %d gives auditor %d the trust %d and the weight %d", v.Epoch, a.ID, a.Trust, a.Weight)
			if forked {
				r.expect(a.Trust == 0, "epoch %d trusts auditor %d, which forked", v.Epoch, a.ID)
			}
			if a.Weight < one {
				demoted++
			}
		}
		r.expect(demoted <= v.F(), "epoch %d demotes %d auditors, so that a few others could hold half of the weight", v.Epoch, demoted)
	}
}

// scoreIsRate reports whether a score can be the rate of its row's own epoch. Passes beyond
// the plan may not count, and up to f demoted auditors can weigh nothing.
func scoreIsRate(p format.Provider, auditors []format.Trust, f int) bool {
	switch {
	case p.Accusers == 0:
		return p.Score == one
	case slices.ContainsFunc(auditors, func(a format.Trust) bool { return a.Weight < one }):
		return p.Score > 0 && (p.Accusers <= f || p.Score < one)
	}
	passes := p.Challenges - p.Silences - p.BadData
	return p.Score > 0 && p.Score <= passes*one/p.Challenges
}

// forgetsOutage reports whether a row that is not settled has rightly lost the score that failures left, as from rules 6 on.
func (v *verdict) forgetsOutage(was, p format.Provider) bool {
	back := p.Standing == "passing" || p.Reporters > v.F() && p.Accusers <= v.F()
	return v.Sixth() && was.FailedEpochs > 0 && !p.Settled() && (back && p.Score == one || p.FailedEpochs == 0 && p.Score == 0)
}

// startsAnew reports whether a row has a score that rules 6 may set around a retirement: a newcomer's after
// a retired row, or that of a first pass in the row of a leaver that had failed.
func (v *verdict) startsAnew(was, p format.Provider) bool {
	retired := p.Standing == "retired"
	if !v.Sixth() || retired && p.Runs == 0 || was.Standing != "retired" && (!retired || was.FailedEpochs == 0) {
		return false
	}
	switch {
	case p.Score == 0:
		return (p.Share == 0 || v.PaysForSeen() && !p.Settled()) && (p.Standing != "passing" || p.Unverified)
	case p.Settled():
		return scoreIsRate(p, v.table.Auditors, v.F())
	}
	return retired && p.Unverified && was.FailedEpochs > 0 && p.Score == one
}

// scoresMoveSlowly bounds each epoch's step: a score goes a quarter of the way
// to its rate, or nowhere if it is unverified or disputed, and trust returns by an eighth.
// Under rules 5 the first pass after a failure sets the score anew, and under rules 6 so does a return from retirement.
func scoresMoveSlowly(h *History, r *Result) {
	for _, v := range h.whole() {
		last := h.verdicts[v.Epoch-1]
		if last == nil || last.table == nil || len(v.table.Providers) < len(last.table.Providers) {
			continue // neverPartial reports missing rows
		}
		for _, was := range last.table.Providers {
			p := v.table.Providers[was.ID]
			least, most := was.Score-(was.Score+3)/4, was.Score+(one-was.Score+3)/4
			if p.Unverified || v.Verifies() && p.Disputed {
				least, most = was.Score, was.Score
			}
			if v.forgetsOutage(was, p) || v.startsAnew(was, p) {
				continue
			}
			if v.Sixth() && p.Standing == "retired" && p.Runs == 0 {
				r.expect(p.Score == was.Score, "epoch %d moves the score of provider %d, which is retired, from %d to %d", v.Epoch, p.ID, was.Score, p.Score)
			} else if v.Fifth() && was.FailedEpochs > 0 && p.Settled() && p.Standing == "passing" {
				r.expect(scoreIsRate(p, v.table.Auditors, v.F()), "epoch %d gives provider %d, which is back, a score that is not its rate: %+v", v.Epoch, p.ID, p)
			} else if scored := was.Standing != "unproven" && (was.Settled() || was.Score > 0); scored || !p.Settled() && p.Runs > 0 && v.Verifies() {
				r.expect(least <= p.Score && p.Score <= most, "epoch %d moves the score of provider %d from %d to %d", v.Epoch, p.ID, was.Score, p.Score)
			}
		}
		for _, was := range last.table.Auditors {
			if seat := v.Seat(was.ID); seat >= 0 && seat < len(v.table.Auditors) {
				trust := v.table.Auditors[seat].Trust
				r.expect(trust <= was.Trust+one/8, "epoch %d raises the trust of auditor %d from %d to %d", v.Epoch, was.ID, was.Trust, trust)
			}
		}
	}
}
