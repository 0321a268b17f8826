package explain

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// writePay says what the provider's pay for storage went by, unless that was only its score.
func (x *Explanation) writePay(w io.Writer) {
	p := &x.Provider
	inDoubt := !p.Verified() && p.PassingBytes > 0
	if x.Seen == nil {
		if inDoubt && p.Share == 0 {
			fmt.Fprintln(w, "Its pay for this epoch is held. It gets it if the next verdict that verifies it is a pass.")
		}
		return
	}
	switch {
	case !inDoubt || x.Seen.Count() == 0:
	case int(p.Reporters) <= x.faulty():
		fmt.Fprintln(w, "Too few auditors reported on it, so it earns nothing for storage in this epoch.")
	case 2*int(p.Reporters) <= len(x.Auditors):
		fmt.Fprintf(w, "It earns %.1f%% of its full pay for storage. At most half of the auditors reported on it, and more than %d of them had that share of right answers.\n",
			percent(uint64(x.Earned.Served), verdict.Unit), x.faulty())
	default:
		fmt.Fprintf(w, "It earns %.1f%% of its full pay for storage. That is the share of right answers that the auditors had, without the %d highest and lowest.\n",
			percent(uint64(x.Earned.Served), verdict.Unit), x.faulty())
	}
	if unseen := x.unseenSlots(); len(unseen) > 0 {
		fmt.Fprintf(w, "Too few auditors saw %d of the %d slots (%s). For those, each provider gets the part of its full pay that it earned in the rest of the period that is paid.\n",
			len(unseen), len(x.Slots), strings.Join(unseen, ", "))
	}
}

func (x *Explanation) unseenSlots() (numbers []string) {
	for slot := range x.Slots {
		if !x.Seen.Has(mesh.Slot(slot)) {
			numbers = append(numbers, strconv.Itoa(slot))
		}
	}
	return numbers
}
