package suspend

import (
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Liars tell each auditor something else, so two honest counts can differ by f. No
// one threshold can then make every honest auditor sign the same list. The stages
// close that gap as the echoes of Bracha's broadcast do: whoever hears a quorum say
// something knows that everybody hears more than f say it.

// thresholds are numbers of auditors.
type thresholds struct {
	faulty, quorum int
	list           int // findings that list a provider: 150 of 300
	keep           int // findings that keep it listed: 130 of 300
}

func thresholdsFor(n int) thresholds {
	f := mesh.Faulty(n)
	return thresholds{faulty: f, quorum: mesh.Quorum(n), list: (n + 1) / 2, keep: max(f+1, 13*n/30)}
}

// listedReasons has the stronger reasons first.
var listedReasons = [...]bulletin.Reason{bulletin.Down, bulletin.Flaky, bulletin.Answering}

// supporting returns the reasons that support a claim. A provider that is down is at least flaky.
func supporting(claim bulletin.Reason) reasons {
	if claim == bulletin.Flaky {
		return only(bulletin.Flaky) | only(bulletin.Down)
	}
	return only(claim)
}

func supports(r, claim bulletin.Reason) bool { return supporting(claim)&only(r) != 0 }

// support counts the auditors whose reason at a stage supports a claim.
func (r *row) support(s Stage, claim bulletin.Reason) int {
	if claim == bulletin.Flaky {
		return int(r.counts[s][bulletin.Flaky] + r.counts[s][bulletin.Down])
	}
	return int(r.counts[s][claim])
}

// conclude draws this auditor's conclusions about one provider, and queues any change for a report.
// Without a quorum's reports it keeps those that it has, for as long as its own finding bears them out.
func (m *Machine) conclude(r *row) {
	if !m.seated() {
		return
	}
	m.own(r, Finding, r.found)
	if m.present >= m.needs.quorum {
		m.own(r, Tally, m.tally(r))
		m.own(r, Confirmation, m.confirmation(r))
		m.own(r, Choice, m.choice(r))
	} else {
		m.dropUnfounded(r)
	}
	if differs := r.opinions[m.terms.Self].At(Choice) != r.listed; differs && !r.differs {
		r.differs = true
		m.table.differences++
	} else if !differs && r.differs {
		r.differs = false
		m.table.differences--
	}
}

func (m *Machine) dropUnfounded(r *row) {
	for s := Tally; s <= Choice; s++ {
		if !r.found.Listed() || r.found.Suspends() != r.opinions[m.terms.Self].At(s).Suspends() {
			m.own(r, s, bulletin.Unlisted)
		}
	}
}

func (m *Machine) own(r *row, s Stage, reason bulletin.Reason) {
	if o := r.opinions[m.terms.Self]; o.At(s) != reason {
		m.record(r, m.terms.Self, o.With(s, reason))
		// A confirmation is urgent even for a listed provider: it stops liars from leaving that one out.
		m.queue(r, reason.Suspends() && (s == Confirmation || s != Choice && !r.listed.Suspends()))
	}
}

// refresh draws again the conclusions that a change of attendance can affect.
func (m *Machine) refresh() {
	if !m.stale {
		return
	}
	for r := range m.table.all() {
		if m.crossed || r.listed.Listed() {
			m.conclude(r)
		}
	}
	m.stale, m.crossed = false, false
}

func (m *Machine) tally(r *row) bulletin.Reason {
	found := func(claim bulletin.Reason) bool {
		need := m.needs.list
		if supports(r.listed, claim) {
			need = m.needs.keep
		}
		return m.enough(r, Finding, claim, r.support(Finding, claim), need)
	}
	switch suspended, counts := found(bulletin.Flaky), &r.counts[Finding]; {
	case suspended && counts[bulletin.Down] > counts[bulletin.Flaky]:
		return bulletin.Down
	case suspended:
		return bulletin.Flaky
	case found(bulletin.Answering):
		return bulletin.Answering
	}
	return bulletin.Unlisted
}

func (m *Machine) confirmation(r *row) bulletin.Reason {
	for _, claim := range listedReasons {
		if m.enough(r, Tally, claim, r.support(Tally, claim), m.needs.quorum) {
			return claim
		}
	}
	return bulletin.Unlisted
}

// choice returns what at least one honest auditor confirms.
func (m *Machine) choice(r *row) bulletin.Reason {
	own := r.opinions[m.terms.Self].At(Confirmation)
	for _, claim := range listedReasons {
		if own == claim || r.support(Confirmation, claim) > m.needs.faulty {
			return claim
		}
	}
	return bulletin.Unlisted
}

// enough reports whether count supporters of a claim reach need.
//
// Auditors that are absent or warming up are taken to agree with the newest
// bulletin, so that restarts lift nothing. They count only beside more than f
// real supporters, so that they never keep a provider listed that only liars accuse.
func (m *Machine) enough(r *row, s Stage, claim bulletin.Reason, count, need int) bool {
	if count >= need {
		return true
	}
	if count <= m.needs.faulty || !supports(r.listed, claim) {
		return false
	}
	count += len(m.peers) - m.present
	for _, seat := range m.warming {
		if !supports(r.opinions[seat].At(s), claim) {
			count++
		}
	}
	return count >= need
}

// permits reports whether this auditor may sign a list that gives a provider the
// proposed reason. Every honest auditor's choice of a moment ago passes.
//
// The reason needs more than f recent tallies, so that one is honest. And it must
// support whatever a quorum has steadily confirmed, so that no liar leaves out the dead.
func (m *Machine) permits(p mesh.ProviderID, proposed bulletin.Reason) bool {
	r := m.table.rows[p]
	if r == nil {
		return !proposed.Listed()
	}
	if r.opinions[m.terms.Self].At(Choice) == proposed {
		return true
	}
	// A first confirmation counts as steady at once. Liars could time such confirmations
	// to spoil every honest proposal, so that holds only until a bulletin is overdue.
	strict := m.now.Mono-m.dueSince < patience
	var tallied int
	var confirmed [4]int
	for seat, o := range r.opinions {
		tallies, confirmations := r.givenUp(seat)
		if (tallies|only(o.At(Tally)))&supporting(proposed) != 0 {
			tallied++
		}
		if strict && confirmations == only(bulletin.Unlisted) {
			confirmations = 0
		}
		confirmations |= only(o.At(Confirmation))
		for _, claim := range listedReasons {
			if confirmations&^supporting(claim) == 0 {
				confirmed[claim]++
			}
		}
	}
	for _, claim := range listedReasons {
		if !supports(proposed, claim) && m.enough(r, Confirmation, claim, confirmed[claim], m.needs.quorum) {
			return false
		}
	}
	return !proposed.Listed() || tallied > m.needs.faulty
}
