package check

import "testing"

func TestAPostponementNeedsAnUnplannedChangeAndEndsOnTime(t *testing.T) {
	for what, c := range map[string]struct {
		adopts, silent bool   // whether verdict 1 adopts a change, and whether epoch 3 has no batches
		until          [3]int // in each verdict
		breaks         bool
	}{
		"with no change":            {false, false, [3]int{5, 5, 5}, true},
		"for the time for copying":  {true, false, [3]int{5, 5, 5}, false},
		"for longer":                {true, false, [3]int{6, 6, 6}, true},
		"extended":                  {true, false, [3]int{5, 5, 6}, true},
		"extended by an outage":     {true, true, [3]int{5, 5, 6}, false},
		"extended beyond an outage": {true, true, [3]int{5, 5, 7}, true},
		"cut short":                 {true, false, [3]int{5, 5, 4}, true},
	} {
		h := simulated(t)
		for i, until := range c.until {
			v := h.verdicts[1+i]
			v.Params["copy_epochs"], v.table.Postponed = 2, map[int]int{3: until}
		}
		if c.adopts {
			h.verdicts[1].After.Catalog.Seq++
		}
		if c.silent {
			h.verdicts[3].inputs.Batches = nil
		}
		if breaks(h, postponementsHaveCause) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}
