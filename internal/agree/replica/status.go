package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Phase is the step that the next verdict is waiting at.
type Phase string

// The phases, in their usual order.
const (
	Waiting    Phase = "waiting for the archive"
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
	vouch.Request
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
		Request: m.request(), Recovered: m.recovered, LostState: m.lost || m.forgets(), Seated: e.seated(),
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
		return CatchingUp, fmt.Sprintf("epoch %d is final, and this auditor signs nothing until it has that verdict, or a later one", m.firstUnsigned()-1)
	case m.behind && len(m.ahead) > 0 && (!m.recovered || len(m.ahead) > e.Charter.Roster.Faulty()):
		return CatchingUp, fmt.Sprintf("%d peers have a later verdict than %d, and it has not arrived yet", len(m.ahead), s.Final)
	case m.lackingWitnesses() > 0 && (m.searched || m.needsWord()):
		return Waiting, m.explainMark()
	case m.lackingSeals() > 0:
		return Waiting, fmt.Sprintf("this auditor has lost records or was restored, so it seals only after %d more peers have; if they are gone for good, "+
			"'auditmesh archive vouch --epoch %d' ends the wait, and gives up the batches that only they hold", m.lackingSeals(), m.final.Epoch)
	case s.Waits && (m.needsWord() && m.doubts() || e.seated() && !e.sealed() && m.doubtsClock(e)):
		return Waiting, m.explainWait()
	case m.doubts():
		return Recovering, "this auditor is asking every server for a later verdict"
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
	}
	passes := m.clocksPass(e, m.schedule.Cutoff(e.Epoch))
	if passed, _ := slices.BinarySearch(passes, m.now.Mono+1); passed < s.Quorum {
		return Sealing, fmt.Sprintf("%d of the %d clocks needed have passed cutoff", passed, s.Quorum)
	}
	return Sealing, fmt.Sprintf("waiting briefly for peers and %d batches before sealing", s.Missing)
}

func (m *Machine) explainMark() string {
	cause, founding := "this auditor's folder may be a copy, or was empty", ""
	if m.final.Certificate == nil {
		cause, founding = "this auditor has no verdict, and may have lost its folder", "'auditmesh archive submit' starts a new mesh; "
	}
	return fmt.Sprintf("%s, so it signs nothing without %d more peers that kept their folders; %sif too few did, "+
		"a person who knows that verdict %d is the mesh's last runs 'auditmesh archive vouch --epoch %[4]d'", cause, m.lackingWitnesses(), founding, m.final.Epoch)
}

func (m *Machine) explainWait() string {
	if !m.needsWord() {
		return fmt.Sprintf("this auditor's clock has jumped ahead by %v, so it goes by the old time; if the new time is right, "+
			"confirm it with 'auditmesh archive submit'", m.now.Wall.Sub(m.steady.Read(m.now)).Round(time.Second))
	}
	cause := "this auditor's last verdict is old, and its folder may be a backup"
	switch {
	case m.jumped():
		cause = "this auditor's clock has jumped far ahead"
	case m.final.Certificate == nil:
		cause = "this auditor has no verdict, and the first is overdue"
	}
	return fmt.Sprintf("%s, so it signs nothing until running peers or the archive vouch for it; the archive does that with "+
		"'auditmesh archive submit' if every auditor answers, and otherwise with 'auditmesh archive vouch --epoch %d'", cause, m.final.Epoch)
}
