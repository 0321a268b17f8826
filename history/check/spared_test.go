package check

import "testing"

// The readings are doctored to agree with the row, as if the mesh and the checker shared too wide a rule on late returns.
func TestADeadProviderIsSparedOnlyOnceAndOnlyAfterABreak(t *testing.T) {
	for what, c := range map[string]struct{ broke, failedBefore, thinBefore, breaks bool }{
		"with no break":              {false, false, false, true},
		"once, after a break":        {true, false, false, false},
		"again, after another break": {true, true, false, true},
		"again, after a thin epoch":  {true, true, true, false},
	} {
		h := simulated(t)
		h.reading(3, dead).Counted, h.verdicts[2].table.Thin = 0, c.thinBefore
		h.fail(3, dead, true)
		if h.row(1, dead).Standing, h.row(2, dead).Standing = "passing", "passing"; c.failedBefore {
			h.fail(2, dead, true)
		}
		if c.broke {
			h.reading(2, good).Doubters = 4
		}
		if breaks(h, deadAreNotSpared) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}
