package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

func TestTheCoverageLeavesOutOnlyProvidersWithNothingToDraw(t *testing.T) {
	for what, c := range map[string]struct {
		rules, kept, leftOut int
		breaks               bool
	}{
		"left out":                {4, 0, 1, false},
		"counted":                 {4, 0, 0, true},
		"left out, with one copy": {4, 1, 1, true},
		"counted, with one copy":  {4, 1, 0, false},
		"left out under rules 3":  {3, 0, 1, true},
	} {
		h := decode(t, load(t, newRules))
		v := h.verdicts[8]
		if c.rules == 4 {
			v.Params["rules"] = 4
		}
		for item := range h.catalogs[v.After.Catalog].Items {
			if held := (format.Copy{Item: item}); h.catalogs[v.After.Catalog].Holds(held) {
				v.table.Lost[held] = true
			}
		}
		v.table.Lost[h.copyOn(0)], h.row(8, 0).Unverified = c.kept == 0, true
		v.table.Coverage.Verified--
		if v.table.Coverage.Providers -= c.leftOut; breaks(h, coverageIsTrue) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}
