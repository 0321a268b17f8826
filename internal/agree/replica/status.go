package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Phase is the step that the next verdict is waiting at.
type Phase string

// The phases, in their usual order.
const (
	Recovering Phase = "recovering"
	CatchingUp Phase = "catching up"
	Following  Phase = "following" // this auditor has no seat in the epoch
	Auditing   Phase = "auditing"  // cutoff has not come
	Sealing    Phase = "sealing"
	Gathering  Phase = "gathering seals"
	Agreeing   Phase = "agreeing"
	Computing  Phase = "computing"
	Certifying Phase = "gathering signatures"
)

// Status tells an operator where the next verdict stands.
type Status struct {
	Final mesh.Epoch `json:"final_epoch"`
	// Recovered says that the auditor may sign and serve clients.
	Recovered bool `json:"recovered"`
	LostState bool `json:"lost_state"` // found at this start, or in an epoch that is still open
	Seated    bool `json:"seated"`

	Auditors  int `json:"auditors"`
	Quorum    int `json:"quorum"`
	Connected int `json:"connected"` // this auditor included

	// ClockOffset is how far our clock is surely ahead of most peers', or if negative, behind.
	ClockOffset time.Duration `json:"clock_offset_ns"`
	ClockOff    bool          `json:"clock_off"`

	Phase Phase `json:"phase"`
	// Late is the time since the next verdict's cutoff, or zero.
	Late time.Duration `json:"late_ns"`
	// Why says in plain words what the next verdict waits for.
	Why string `json:"why"`
	exchange.Counts
	Round  int `json:"round"`
	Shares int `json:"root_signatures"`
	Parked int `json:"parked_batches"` // ours, waiting for their epoch's terms
}

// Status describes the machine, and changes nothing.
func (m *Machine) Status(now Now) Status {
	m.now = now
	e := m.open[0]
	s := Status{
		Final: m.final.Epoch, Recovered: m.recovered, LostState: m.lost || m.forgets(), Seated: e.seated(),
		Auditors: e.Seats(), Quorum: e.Charter.Roster.Quorum(), Connected: m.connected,
		ClockOffset: m.clockOffset(),
		Late:        max(now.Wall.Sub(m.schedule.Cutoff(e.Epoch)), 0),
	}
	s.ClockOff = s.ClockOffset.Abs() > clockTolerance
	for _, batches := range m.parked {
		s.Parked += len(batches)
	}
	if e.seated() {
		s.Counts, s.Round, s.Shares = e.pool.Counts(), e.agreement.Round(), e.matching
	}
	s.Phase, s.Why = m.explain(e, &s)
	if s.Connected < s.Quorum {
		s.Why = fmt.Sprintf("no quorum: %d of %d auditors are connected, and %d are needed; %s", s.Connected, s.Auditors, s.Quorum, s.Why)
	}
	if s.ClockOff {
		s.Why += fmt.Sprintf("; this auditor's clock differs from its peers' by %v", s.ClockOffset.Round(time.Second))
	}
	return s
}

func (m *Machine) explain(e *epoch, s *Status) (Phase, string) {
	switch {
	case m.lacksVerdict():
		return CatchingUp, fmt.Sprintf("epoch %d is final, and this auditor signs nothing until it has that verdict again, or a later one", m.floor-1)
	case m.doubts() && m.final.Certificate != nil && len(m.ahead) == 0:
		return Recovering, "this auditor's verdict is old, so it looks for a later one before it takes part"
	case m.doubts() && len(m.ahead) == 0:
		return Recovering, "this auditor has no verdict, long after the mesh was to begin; once it has the catalog, it looks for one for a while before it helps to make the first"
	case m.behind && len(m.ahead) > 0 && (!m.recovered || len(m.ahead) > e.Charter.Roster.Faulty()):
		return CatchingUp, fmt.Sprintf("%d peers have a later verdict than %d, and it has not arrived yet", len(m.ahead), s.Final)
	case !m.recovered:
		have, need := m.answers()
		return Recovering, fmt.Sprintf("%d of the %d auditors needed have said what happened before this start", have, need)
	case !e.seated():
		return Following, fmt.Sprintf("none of this auditor's keys is on the roster of epoch %d", e.Epoch)
	case e.basis == decision && e.computed != nil:
		return Certifying, fmt.Sprintf("%d of the %d signatures needed match root %s", s.Shares, s.Quorum, e.computed.Root.Short())
	case e.decided && e.computing == nil:
		return Computing, "the input set is agreed, and parts of it are being fetched"
	case e.decided:
		return Computing, "the input set is agreed, and the verdict is being computed or waits for a catalog change"
	case e.offered != mesh.Hash{}:
		return Agreeing, fmt.Sprintf("agreement is in round %d", s.Round)
	case e.sealed():
		return Gathering, fmt.Sprintf("%d of the %d seals needed are usable; %d have arrived, and %d batches are being fetched",
			s.UsableSeals, s.Quorum, s.Seals, s.Missing)
	case s.Late == 0:
		return Auditing, fmt.Sprintf("the cutoff of epoch %d is in %v", e.Epoch, m.schedule.Cutoff(e.Epoch).Sub(m.now.Wall).Round(time.Second))
	case m.awaitsSettledClock(e):
		return Sealing, "the clock has jumped ahead, and is not believed until that has lasted or other auditors have sealed"
	}
	passes := m.clocksPass(e, m.schedule.Cutoff(e.Epoch))
	if passed, _ := slices.BinarySearch(passes, m.now.Mono+1); passed < s.Quorum {
		return Sealing, fmt.Sprintf("%d of the %d clocks needed have passed cutoff", passed, s.Quorum)
	}
	return Sealing, fmt.Sprintf("waiting briefly for peers and %d batches before sealing", s.Missing)
}
