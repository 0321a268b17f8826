package check

import "testing"

// The readings are doctored to agree with the row, as if the mesh and the checker shared too wide a rule on late returns.
func TestADeadProviderIsSparedOnlyBrieflyAndOnlyAfterABreak(t *testing.T) {
	for what, c := range map[string]struct {
		failedBefore        int // epochs
		broke, thin, breaks bool
	}{
		"with no break":              {0, false, false, true},
		"once, after a break":        {0, true, false, false},
		"again, after another break": {1, true, false, true},
		"again, after a thin epoch":  {1, true, true, false},
		"after two thin epochs":      {2, true, true, true},
	} {
		h := simulated(t)
		for epoch := 1; epoch <= 3; epoch++ {
			h.reading(epoch, dead).Counted, h.verdicts[epoch].table.Thin = 0, c.thin
			if h.row(epoch, dead).Standing = "passing"; epoch >= 3-c.failedBefore {
				h.fail(epoch, dead, true)
			}
		}
		if c.broke {
			h.reading(2, good).Doubters = 4
		}
		if breaks(h, deadAreNotSpared) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
		if h.run.Generated = true; breaks(h, deadAreNotSpared) {
			t.Errorf("%s: with generated outcomes, a provider counts as dead that the script does not list", what)
		}
		if h.script.Dead = (map[int][]int{1: {dead}, 2: {dead}, 3: {dead}}); breaks(h, deadAreNotSpared) != c.breaks {
			t.Errorf("%s: with generated outcomes, broken is not %v", what, c.breaks)
		}
	}
}

func TestAProviderThatIsDeadAtTheEndIsNotPaidWhateverBreakCameBefore(t *testing.T) {
	for what, c := range map[string]struct {
		rules, held, steady int
		breaks              bool
	}{
		"paid":                  {6, 1, 3, true},
		"not paid":              {6, 0, 3, false},
		"under rules 5":         {5, 1, 3, false},
		"in a break that lasts": {6, 1, 1, false},
	} {
		h := simulated(t)
		v := h.verdicts[2]
		h.counted()
		for p := range v.inputs.Readings {
			v.inputs.Readings[p].SteadyAtEnd = c.steady
		}
		h.fail(2, dead, true)
		v.Params["rules"], v.table.Held = c.rules, map[int]int{dead: c.held}
		if breaks(h, deadAreNotPaid) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}
