package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// seenRules is the record of a real run under rules 7. A split voids four slots of epoch 2, and provider 1
// returns late from it, so it is disputed and the others are unverified. Provider 2 is dead in epoch 4.
const seenRules = "testdata/rules-7"

func (h *History) editEarned(epoch, provider int, edit func(*format.Earned)) {
	earned := h.verdicts[epoch].table.Earned[provider]
	edit(&earned)
	h.verdicts[epoch].table.Earned[provider] = earned
}

func TestTheRecordOfALateReturnShowsPayForWhatWasServed(t *testing.T) {
	h := decode(t, load(t, seenRules))
	late, sound, seen := h.reading(2, 1).Served, h.reading(2, 0).Served, h.verdicts[2].inputs.Seen
	if !h.row(2, 1).Disputed || late < one/3 || late > 2*one/3 || sound != one || len(seen) != 6 {
		t.Errorf("in the slots %v, the late provider served %d and a sound one %d", seen, late, sound)
	}
}

var ofSeenRules = []doctoring{
	{"bars-grow", "a second bar as short as the first", func(h *History) { h.convictTwice(1) }},
	{"penalties-follow-catalog", "a conviction that the archive never signed", func(h *History) {
		table := h.verdicts[2].table
		table.Inspected = map[int]format.Shown{0: {Provider: penalized(table.Providers[0], format.Penalty{Failed: "keeping"}, 0)}}
	}},
	{"penalties-follow-catalog", "a convict that is spared", func(h *History) {
		h.catalogs[h.verdicts[2].After.Catalog].Penalties[0] = format.Penalty{Failed: "serving"}
	}},
	{"pay-needs-evidence", "a slot of the split counts as seen", func(h *History) { h.verdicts[2].table.Seen.Slots[0]-- }},
	{"pay-needs-evidence", "a late return counts as served", func(h *History) { h.editEarned(2, 1, func(e *format.Earned) { e.Served = one }) }},
	{"pay-needs-evidence", "paid on the reports of f auditors", func(h *History) { h.reading(2, 0).Reporters = 1 }},
	{"pay-needs-evidence", "verified by too few under rules 7", func(h *History) { h.reading(6, 0).Thorough = 2 }},
	{"pay-needs-evidence", "paid for no jobs", func(h *History) {
		h.row(6, 0).Jobs = 0
		h.editEarned(6, 0, func(e *format.Earned) { e.JobShare = 1 })
	}},
	{"pay-is-held", "pay is held under rules 7", func(h *History) { h.verdicts[2].table.Held[1] = 1 }},
	{"pay-is-held", "an unverified pass is not paid", func(h *History) { h.row(2, 0).Share = 0 }},
	{"pay-is-held", "a late return is paid too much", func(h *History) { h.row(2, 1).Share += wholeReward / 1000 }},
	{"pay-is-held", "a failed provider's part goes to one other", func(h *History) { h.row(4, 0).Share += wholeReward / 20 }},
	{"pay-is-held", "unseen slots are paid at once", func(h *History) {
		seen := &h.verdicts[2].table.Seen
		seen.Budget, seen.Unseen = seen.Budget+seen.Unseen, 0
	}},
	{"pay-is-held", "a deduction with no cause", func(h *History) {
		h.row(6, 0).Share--
		h.editEarned(6, 0, func(e *format.Earned) { e.Deducted = 1 })
	}},
	{"pay-is-held", "a failed provider has no slice", func(h *History) { h.editEarned(4, 2, func(e *format.Earned) { e.FailedBytes = 0 }) }},
	{"pay-is-settled", "unseen slots are not spread", func(h *History) { h.verdicts[2].table.Seen.Unseen = 0 }},
	{"pay-and-weight", "an undisputed failure is paid", func(h *History) { h.row(4, 2).Share = 1 }},
	{"dead-are-not-paid", "a disputed provider that served nobody is paid", func(h *History) {
		h.eachAnswers(func(a *record.Answers) {
			if a.Provider == 1 {
				a.Served, a.Refused = 0, 1
			}
		})
		h.reading(2, 0).SteadyAtEnd = 0 // The form for rules 6 then says nothing.
	}},
}
