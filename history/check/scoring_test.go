package check

import (
	"maps"
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

func TestAReturningProvidersScoreCannotExceedItsRate(t *testing.T) {
	trusted, demoted := []format.Trust{{Weight: one}}, []format.Trust{{Weight: one}, {Weight: 0}}
	for _, tc := range []struct {
		accusers, score int
		auditors        []format.Trust
		fits            bool
	}{
		{0, one, trusted, true},
		{0, one - 1, trusted, false},
		{1, 990_000, trusted, true},
		{1, 990_001, trusted, false},
		{1, 0, trusted, false},
		{1, one, demoted, true},
		{2, one, demoted, false},
	} {
		row := format.Provider{Challenges: 100, Accusers: tc.accusers, Silences: tc.accusers, Score: tc.score}
		if scoreIsRate(row, tc.auditors, 1) != tc.fits {
			t.Errorf("wrong for %+v", tc)
		}
	}
}

// underRules6 gives one verdict a charter of its own, with those rules.
func (h *History) underRules6(epoch int) {
	h.counted()
	charter := *h.verdicts[epoch].Charter
	charter.Params = maps.Clone(charter.Params)
	charter.Params["rules"], h.verdicts[epoch].Charter = 6, &charter
	for _, p := range h.verdicts[epoch].table.Providers {
		h.verdicts[epoch].table.Passed[p.ID] = passedAfter(0, p)
	}
}

func TestRules6AllowOnlyWhatLeaversAndHeldJobsNeed(t *testing.T) {
	leave := func(h *History) { h.row(8, 0).Standing, h.verdicts[8].table.Passed[0] = "retired", 0 }
	halve := func(h *History) { h.row(8, 0).Score /= 2 }
	for what, c := range map[string]struct {
		rule         func(*History, *Result)
		right, wrong func(*History)
	}{
		"a leaver is paid for a failure": {rowsFollowInputs, leave, func(h *History) { h.reading(8, 0).TenPercent = true }},
		"a leaver's score jumps":         {scoresMoveSlowly, leave, halve},
		"a score moves with no runs":     {scoresMoveSlowly, func(h *History) { leave(h); h.row(8, 0).Runs = 0 }, func(h *History) { h.row(8, 0).Score-- }},
		"one that is admitted again has not its rate": {scoresMoveSlowly, func(h *History) {
			h.row(7, 2).Standing, h.row(8, 2).Score = "retired", one
		}, func(h *History) { h.row(8, 2).Score = one / 10 }},
		"earlier job pay is held while its jobs go on": {payIsHeld, func(h *History) {
			h.row(7, 0).Jobs, h.row(8, 0).Jobs, h.row(8, 0).RunsJobs = 1, 0, false
			h.holdJobPay(8, 0)
		}, func(h *History) { h.row(8, 0).RunsJobs = true }},
	} {
		h := decode(t, load(t, newRules))
		h.underRules6(8)
		if c.right(h); breaks(h, c.rule) {
			t.Errorf("%s: the rule breaks without that", what)
		}
		if c.wrong(h); !breaks(h, c.rule) {
			t.Errorf("%s, and the rule holds", what)
		}
	}
}
