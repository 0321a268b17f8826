package replica

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// An epoch has one root because an honest auditor signs only one. The stamp keeps that true when the
// log is damaged. If the stamp itself may be old, the folder is marked. Its auditor then goes by witnesses,
// which are peers that are not marked, and needs more of them than a quorum leaves out:
//
//   - It takes part only after so many have answered. Every decision took a quorum, so one of them shows it, or has a later verdict.
//   - It signs only a root that so many have signed. They sign no other, so no other can have a quorum, whatever logs they have lost.
//
// With too few witnesses nobody can know what was signed, and only a person's word ends the wait.

// Stamp is what an auditor stores apart from its log, in a file that shows whether it has been copied.
type Stamp struct {
	// Final is the latest verdict that the folder has held.
	Final mesh.Epoch
	// Signed and Root are the epoch and the root that were signed last.
	Signed mesh.Epoch
	Root   mesh.Hash
	// MarkedTo is the last epoch in which the auditor may have signed what the folder does not show.
	MarkedTo mesh.Epoch
	// Empty says that the folder is marked only because it began empty.
	Empty bool
	// Seatless is a hash of the keys under which the mark ended because they had no seat. It is zero once a root is signed.
	Seatless mesh.Hash
}

// Custody says whether a folder is the one that the auditor last wrote.
type Custody int

// What a host can find out about its folder.
const (
	Kept    Custody = iota // the stamp is the very file that was written
	Unknown                // there never was a stamp, or the file system cannot tell
	Copied                 // the stamp is a copy, damaged or gone
)

// stamping tracks the stamp, and the witnesses of a marked folder.
type stamping struct {
	stamp, stored Stamp
	custody       Custody
	begun         bool          // the first event has come
	begunAt       time.Duration // its time
	witnesses     map[keys.SignKey]bool
}

// judgeFolder decides at the first event whether the folder is marked. The mark has no end until recovery.
func (m *Machine) judgeFolder() {
	if m.begun {
		return
	}
	m.begun, m.begunAt = true, m.now.Mono
	if m.custody == Kept && m.final.Epoch > max(m.stamp.Final, m.stamp.Signed) && m.stamp != (Stamp{}) {
		m.custody = Unknown // a release without stamps may have run since, and a restore leaves an unchanged file alone
	}
	if seatless := m.stamp.Seatless; seatless != (mesh.Hash{}) && seatless != m.keysHash() {
		m.stamp.MarkedTo, m.stamp.Empty, m.stamp.Seatless = maxEpoch, true, mesh.Hash{}
	}
	switch {
	case m.custody == Kept:
	case m.custody == Copied:
		m.stamp.MarkedTo, m.stamp.Empty = maxEpoch, false
	case m.final.Certificate == nil && !m.joined:
		m.stamp.MarkedTo, m.stamp.Empty = maxEpoch, true
	case m.needsWord():
		m.stamp.MarkedTo = maxEpoch
	}
}

// marked reports whether this auditor may have signed a root in an open epoch without knowing it.
func (m *Machine) marked() bool { return m.stamp.MarkedTo > m.final.Epoch && !m.founds() }

// founds reports whether the folder was found empty before any verdict could exist.
func (m *Machine) founds() bool {
	return m.stamp.Empty && m.final.Certificate == nil && m.now.origin().Add(m.begunAt).Before(m.schedule.Cutoff(m.schedule.First))
}

// admitNewcomer unmarks an empty folder whose keys have no seat in any epoch that can have ended since its verdict.
func (m *Machine) admitNewcomer() {
	if m.stamp.Empty && m.searched && !m.lacksVerdict() && m.lastSeat() == 0 && m.verdictIsRecent() &&
		m.now.Wall.After(m.schedule.Start(m.open[0].Epoch).Add(-m.clockSlack())) {
		m.boundMark()
	}
}

// boundMark ends the mark with the last open epoch in which we have a seat. Without one, it ends only for our present keys.
func (m *Machine) boundMark() {
	if m.marked() && m.lastSeat() == 0 {
		m.stamp.Seatless = m.keysHash()
	}
	m.endMark(m.lastSeat())
}

func (m *Machine) keysHash() mesh.Hash {
	var all []byte
	for _, secret := range m.cfg.Secrets {
		key := secret.Public().Sign
		all = append(all, key[:]...)
	}
	return mesh.Sum("1/stamp-keys", all)
}

// lastSeat returns the last open epoch whose roster has one of our keys, or zero.
func (m *Machine) lastSeat() (last mesh.Epoch) {
	for _, e := range m.open {
		if e.secret != nil {
			last = e.Epoch
		}
	}
	return last
}

// endMark lets the mark last no longer than until epoch e is final.
func (m *Machine) endMark(e mesh.Epoch) {
	m.stamp.MarkedTo, m.stamp.Empty, m.recount = min(m.stamp.MarkedTo, e), false, true
}

// isWitness reports whether the stamp shows every root that this auditor has signed in the open epochs.
// One that founds is none yet, since only its own clock says that it has signed nothing.
func (m *Machine) isWitness() bool { return m.stamp.MarkedTo <= m.final.Epoch }

// keyOf returns the key under which a peer is connected, or zero if it has no seat in an open epoch.
// Witnesses count by key, since a seat with a new key may be on another machine.
func (m *Machine) keyOf(id mesh.AuditorID) (key keys.SignKey) {
	for _, e := range m.open {
		if a, ok := member(e, id); ok {
			return a.Keys.Sign
		}
	}
	return key
}

// missingWitnesses returns how many more must answer before this auditor takes part. Both open
// epochs count, since the witnesses of a roster that retires know nothing of what the next one signed.
func (m *Machine) missingWitnesses() (most int) {
	if m.recovered || !m.marked() {
		return 0
	}
	for _, e := range m.open {
		missing := vouch.Needed(e.Charter.Roster)
		for i := range e.Charter.Roster {
			if m.witnesses[e.Charter.Roster[i].Keys.Sign] {
				missing--
			}
		}
		most = max(most, missing)
	}
	return most
}

// missingSigners returns how many more witnesses must sign the computed root of e before this auditor may.
func (m *Machine) missingSigners(e *epoch) int {
	if !m.marked() || !e.seated() || e.basis != decision || e.computed == nil || e.signed != nil {
		return 0
	}
	missing := vouch.Needed(e.Charter.Roster)
	for seat := range e.shares {
		if e.matches(seat) && m.witnesses[e.Charter.Roster[seat].Keys.Sign] {
			missing--
		}
	}
	return max(missing, 0)
}

// lackingWitnesses returns how many more the auditor waits for, apart from the moment that a healthy close takes.
func (m *Machine) lackingWitnesses() int {
	if e := m.open[0]; m.recovered && m.now.Wall.After(m.schedule.Cutoff(e.Epoch).Add(computeGrace)) {
		return m.missingSigners(e)
	}
	return m.missingWitnesses()
}

// seeksWitness reports whether a peer's answer is wanted because it may make that peer a witness.
func (m *Machine) seeksWitness(id mesh.AuditorID) bool {
	return m.marked() && !m.witnesses[m.keyOf(id)]
}

// saveStamp has the host replace the stamp if it has changed, or is not known to be the folder's own.
func (m *Machine) saveStamp() {
	m.stamp.Final = max(m.stamp.Final, m.final.Epoch)
	if m.stamp != m.stored || m.custody != Kept {
		m.stored, m.custody, m.out.Stamp = m.stamp, Kept, new(m.stamp)
	}
}
