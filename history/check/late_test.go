package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/record"
)

// disputeDropper has provider 1 drop a percentage of reads in each slot of epoch 8, whose verdict only disputes it.
func (h *History) disputeDropper(percent func(slot int) int) {
	h.eachAnswers(func(a *record.Answers) {
		if a.Provider == 1 {
			a.Refused = percent(a.Slot % h.g.Schedule.Slots)
			a.Served = 100 - a.Refused
		}
	})
	h.underRules6(8)
	h.reading(8, 1).TenPercentAsPlanned = true
	h.fail(8, 1, true)
}

func silentUntil(back int) func(int) int {
	return func(slot int) int { return 100 * min(1, max(0, back-slot)) }
}

func TestADropperIsSparedOnlyIfItLooksLikeALateReturn(t *testing.T) {
	for what, c := range map[string]struct {
		percent func(slot int) int
		breaks  bool
	}{
		"it drops 30% throughout":          {func(int) int { return 30 }, true},
		"it drops too few to tell":         {func(int) int { return 5 }, false},
		"it is back late after a split":    {silentUntil(7), false},
		"it is never back":                 {silentUntil(10), true},
		"it is back, and then off a while": {func(slot int) int { return silentUntil(7)(slot) - silentUntil(3)(slot) }, true},
	} {
		h := decode(t, load(t, newRules))
		if h.disputeDropper(c.percent); breaks(h, droppersAreNotSpared) != c.breaks {
			t.Errorf("%s: broken is not %v", what, c.breaks)
		}
	}
}

func TestWithNoCutOnlyOneSilentSlotLooksLate(t *testing.T) {
	if short, long := looksLate([]float64{1, 0, 0}, false), looksLate([]float64{1, 1, 0}, false); short != 1 || long != 0 {
		t.Errorf("the chances are %v for one slot, and %v for two", short, long)
	}
}
