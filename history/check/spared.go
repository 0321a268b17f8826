package check

import "slices"

// deadAreNotSpared bounds the doubt that a break leaves, since a disputed failure starts no repair. It goes by what
// providers did, and not by the rule on late returns, which rowsFollowInputs shares with the mesh. A provider
// that served nobody must fail undisputed if there was no break to return from, or if it has had its epoch to return.
func deadAreNotSpared(h *History, r *Result) {
	counted := h.counted()
	for _, v := range counted {
		last := h.verdicts[v.Epoch-1]
		if !v.Verifies() || !slices.Contains(counted, last) {
			continue
		}
		dead, wasDead := h.deadIn(v), h.deadIn(last)
		unbroken := h.unbroken(last) && h.unbroken(v)
		for _, p := range v.table.Providers {
			if !dead(p.ID) || h.excused(v, p.ID) {
				continue
			}
			proved := p.Failed() && !p.Disputed
			accused := v.inputs.Readings[p.ID].Accusers-len(v.inputs.CutOff) > v.F()
			if unbroken {
				r.expect(proved, "epoch %d spares provider %d, which served nobody, though no break came before: %+v", v.Epoch, p.ID, p)
			} else if was, _ := h.before(v, p.ID); accused && wasDead(p.ID) && was.Failed() && !last.table.Thin {
				r.expect(proved, "epoch %d spares provider %d, which has served nobody for two epochs: %+v", v.Epoch, p.ID, p)
			}
		}
	}
}

// deadIn returns the test of whether a provider with copies to keep was asked in an epoch, and served nobody.
func (h *History) deadIn(v *verdict) func(provider int) bool {
	of := h.conductsIn(v.Epoch)
	return func(provider int) bool {
		c := of(provider)
		return c.served == 0 && c.refused > 0 && provider < len(v.table.Providers) && v.table.Providers[provider].Runs > 0 && h.keeps(v, provider)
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
