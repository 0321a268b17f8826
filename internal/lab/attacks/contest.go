package attacks

import (
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A slip is the extra challenge that a run failed: in which slot, and after how
// many passes in that slot. The zero value is none.
type slip struct{ slot, passes uint8 }

// hearing is what honest auditors come to hear of one provider's runs.
type hearing struct {
	planned  [slots + 1]int // by the slot of their first failure, if that was a planned challenge
	extra    [slots]int     // and if it was an extra one
	withheld int            // not reported before cutoff
}

// prospect returns what is known as a slot begins: all but the slot before it.
func (h *hearing) prospect(slot, runs int) audit.Prospect {
	heard := max(slot-1, 0)
	p := audit.Prospect{
		Auditors: auditors, Slots: slots, Slot: slot, Runs: runs,
		Withheld: h.withheld * min(heard, 1), Missing: h.withheld * heard,
	}
	for at := range heard {
		failed := h.planned[at] + h.extra[at]
		p.Failed, p.InContest, p.Missing = p.Failed+failed, p.InContest+h.extra[at], p.Missing+failed*(slots-at)
	}
	return p
}

// timely reports whether a seat's batches are heard as they are due.
func (t *trial) timely(seat int) bool {
	liar := t.liar(seat)
	return t.reports(seat) && (liar < 0 || liar >= t.hidden)
}

// joins reports whether an auditor makes the extra challenges of a contest.
func (t *trial) joins(c *cohort, liar int) bool { return liar < 0 || c.rest == truthful }

// contest decides, slot by slot and with the auditor's own code, how many extra
// challenges p's clean runs make, and which of those fail. They follow the planned
// one at once, so they meet drops but not outages.
func (t *trial) contest(p int, heard *hearing) {
	c, made := t.cohortOf[p], 0
	first, runs := t.layout.Span(mesh.ProviderID(p))
	for slot := range slots {
		_, most := audit.ContestExtras(heard.prospect(slot, runs), made)
		extras := min(most, int(t.params.ContestExtra)-made)
		t.extras[p][slot], made = uint8(extras), made+extras
		for seat := 0; extras > 0 && c.drop > 0 && seat < auditors; seat++ {
			for run := first; run < first+runs && t.joins(c, t.liar(seat)); run++ {
				planned, s := t.masks[seat][run].firstFailure(), &t.slips[seat][run]
				for passes := 1; passes <= extras && planned > slot && s.passes == 0; passes++ {
					if t.rand.Float64() >= c.drop {
						continue
					}
					if *s = (slip{uint8(slot), uint8(passes)}); t.timely(seat) {
						heard.planned[planned]--
						heard.extra[slot]++
					}
				}
			}
		}
	}
}
