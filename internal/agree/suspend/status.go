package suspend

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// Counts are totals since the machine began.
type Counts struct {
	Proposed  uint64 `json:"proposed"`  // lists that this auditor proposed
	Signed    uint64 `json:"signed"`    // proposals that it signed, its own included
	Certified uint64 `json:"certified"` // bulletins that it accepted
}

// Status is the machine's account of itself.
type Status struct {
	// Newest is zero before the first bulletin. The next three count its entries.
	Newest    bulletin.Serial `json:"newest,omitzero"`
	Down      int             `json:"down"`
	Flaky     int             `json:"flaky"`
	Answering int             `json:"answering"`
	// Reporting counts the auditors whose findings this one has, itself included.
	Reporting int `json:"reporting"`
	// Why says what keeps this auditor from signing bulletins, if anything does.
	Why string `json:"why,omitempty"`
	Counts
}

// Status returns the present state.
func (m *Machine) Status() Status {
	s := Status{
		Newest: m.serial(), Reporting: m.present, Counts: m.counts,
		Down: m.listed[bulletin.Down], Flaky: m.listed[bulletin.Flaky], Answering: m.listed[bulletin.Answering],
	}
	switch {
	case !m.seated():
		s.Reporting, s.Why = 0, "this auditor has no seat"
	case m.present < m.needs.quorum:
		s.Why = fmt.Sprintf("%d of %d auditors report their findings, and a bulletin needs %d; the others are unreachable or need an upgrade",
			m.present, len(m.peers), m.needs.quorum)
	case !m.informed():
		s.Why = "too many auditors have just started, and are trying the suspended providers again"
	case s.Newest.Epoch == m.terms.Epoch && s.Newest.Time().Sub(m.time()) > proposalLife:
		s.Why = "the newest bulletin is dated ahead of the clocks; bulletins resume at its time, or after the next verdict"
	}
	return s
}
