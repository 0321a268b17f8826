package check

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

func TestAFailureOutlastsKnownLossesOnlyIfNothingIsLeftToAsk(t *testing.T) {
	for what, c := range map[string]struct {
		doctor func(*History)
		breaks bool
	}{
		"the last failure is repeated": {func(*History) {}, false},
		"a copy is left":               {func(h *History) { delete(h.verdicts[8].table.Lost, h.copyOn(0)) }, true},
		"it was challenged":            {func(h *History) { h.row(8, 0).Challenges = 1 }, true},
		"it is verified":               {func(h *History) { h.row(8, 0).Unverified = false }, true},
		"it had passed":                {func(h *History) { h.row(7, 0).Standing = "passing" }, true},
		"one more epoch counts":        {func(h *History) { h.row(8, 0).FailedEpochs++ }, true},
		"its score fell":               {func(h *History) { h.row(7, 0).Score++ }, true},
	} {
		h := decode(t, load(t, newRules))
		for epoch := 6; epoch <= 8; epoch++ {
			row := h.row(epoch, 0)
			*row = format.Provider{Standing: "failed-rate", Unverified: epoch > 6, FailedEpochs: 1, Runs: row.Runs}
			for id, item := range h.run.Items {
				if slices.Contains(item.Holders, 0) {
					h.verdicts[epoch].table.Lost[format.Copy{Item: id}] = true
					row.Lost++
				}
			}
		}
		if c.doctor(h); breaks(h, lossCostsOnce) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}
