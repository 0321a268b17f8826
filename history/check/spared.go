package check

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
)

// deadAreNotSpared bounds the doubt that a break leaves, since a disputed failure starts no repair. It goes by what
// providers did, and not by the rule on late returns, which rowsFollowInputs shares with the mesh. A provider
// that served nobody must fail undisputed if there was no break to return from, or if it has had its time to return.
// That is one epoch in which it was accused, or two if the second was thin.
func deadAreNotSpared(h *History, r *Result) {
	counted, doubted := h.counted(), map[int]int{} // by provider, the epochs in a row in which it was dead and accused
	for _, v := range counted {
		last, dead := h.verdicts[v.Epoch-1], h.deadIn(v)
		follows := slices.Contains(counted, last)
		if !follows {
			clear(doubted)
		}
		unbroken := follows && h.unbroken(last) && h.unbroken(v)
		for _, p := range v.table.Providers {
			before := doubted[p.ID]
			if delete(doubted, p.ID); !v.Verifies() || !dead(p.ID) || h.excused(v, p.ID) {
				continue
			}
			accused := p.Failed() && !v.inputs.Readings[p.ID].OnSmallSide && v.inputs.Readings[p.ID].Accusers-len(v.inputs.CutOff) > v.F()
			if accused {
				doubted[p.ID] = before + 1
			}
			if proved := p.Failed() && !p.Disputed; unbroken {
				r.expect(proved, "epoch %d spares provider %d, which served nobody, though no break came before: %+v", v.Epoch, p.ID, p)
			} else if accused && (before > 1 || before == 1 && !last.table.Thin) {
				r.expect(proved, "epoch %d spares provider %d, which has served nobody for %d epochs: %+v", v.Epoch, p.ID, before+1, p)
			}
		}
	}
}

// deadAreNotPaid bounds the same doubt within one epoch, from rules 6 on, and knows nothing of breaks. Take a provider
// that refused every read of the last slots, in which an honest quorum had every pass of all the good ones.
// Whatever happened earlier, that epoch neither pays it nor holds pay for it.
func deadAreNotPaid(h *History, r *Result) {
	for _, v := range h.counted() {
		if v.PaysForSeen() {
			h.deadEarnNoStorage(v, r)
		}
		if !v.Sixth() || len(v.inputs.CutOff) > 0 || !h.steadyAtEnd(v) {
			continue
		}
		dead := h.deadIn(v)
		if len(h.pulses) > 0 { // otherwise conduct is known only by whole epochs
			end := h.g.Start(v.Epoch + 1)
			of := h.conducts(end.Add(-end.Sub(h.g.Start(v.Epoch))*format.LastSlots/time.Duration(h.g.Schedule.Slots)), end)
			dead = func(p int) bool { return of(p).served == 0 && of(p).refused > 0 && h.keeps(v, p) }
		}
		for _, p := range v.table.Providers {
			if dead(p.ID) {
				r.expect(p.Share+v.table.Held[p.ID] == 0, "epoch %d has pay for provider %d, which was dead at its end: %+v", v.Epoch, p.ID, p)
			}
		}
	}
}

func (h *History) steadyAtEnd(v *verdict) (some bool) {
	good := h.Good(v.Epoch)
	for _, p := range v.table.Providers {
		if good(p.ID) && p.Runs > 0 {
			if some = true; v.inputs.Readings[p.ID].SteadyAtEnd < v.Quorum() {
				return false
			}
		}
	}
	return some
}

// deadIn returns the test of whether a provider with copies to keep was asked in an epoch, and served nobody.
// Where outcomes were generated, the record does not show what a provider served, so the script decides.
func (h *History) deadIn(v *verdict) func(provider int) bool {
	of := h.conductsIn(v.Epoch)
	return func(provider int) bool {
		c := of(provider)
		dead := c.served == 0 && c.refused > 0
		if h.run.Generated {
			_, dead = slices.BinarySearch(h.script.Dead[v.Epoch], provider)
		}
		return dead && provider < len(v.table.Providers) && v.table.Providers[provider].Runs > 0 && h.keeps(v, provider)
	}
}

// unbroken reports whether some providers were perfect in an epoch, and all but f auditors had every planned pass of each.
func (h *History) unbroken(v *verdict) (some bool) {
	good := h.Good(v.Epoch)
	for _, p := range v.table.Providers {
		if good(p.ID) && p.Runs > 0 {
			if some = true; v.inputs.Readings[p.ID].Doubters > v.F() {
				return false
			}
		}
	}
	return some && h.faulty(v) <= v.F()
}
