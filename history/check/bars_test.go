package check

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

// convictTwice bars provider 0 for an epoch, and soon after for so many.
func (h *History) convictTwice(second int) {
	for epoch, length := range map[int]int{2: 1, 4: second} {
		v := h.verdicts[epoch]
		v.Params["cheat_epochs"] = 1
		v.table.WrongJobs = []format.WrongJob{{Sent: epoch, Caught: epoch, OutUntil: epoch + length}}
	}
}

func TestASecondBarIsFourTimesAsLong(t *testing.T) {
	h := decode(t, load(t, seenRules))
	if h.convictTwice(4); slices.Contains(broken(h), "bars-grow") {
		t.Error("it is refused")
	}
}
