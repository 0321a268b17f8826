package replica

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A certificate proves that its epoch is final, even if nobody serves the table. The machine
// then gives up its seats up to that epoch, so it cannot acknowledge, seal, vote or sign there.
//
// A liar can be the only one with a certificate and its table, and show just the certificate.
// That must not stop the mesh. More than f honest auditors signed that root, and their logs have
// the decision and its input set. So each auditor passes the certificate on, and those auditors
// compute the verdict again and publish it under the same certificate. The rest fetch it from them.

// proving tracks the verdicts that this start has been shown and does not have.
type proving struct {
	proof *verdict.Certificate // the latest, or nil
	// examined has the peers whose certificates have been checked since the last verdict.
	examined map[mesh.AuditorID]bool
	// current says that a verdict has become final since recovery. The log then has all
	// that this auditor has signed in the open epochs, and it needs no proof to be safe.
	current bool
}

// Prove delivers the certificate of a head that the host has verified.
func (m *Machine) Prove(now Now, c *verdict.Certificate) Effects {
	m.now = now
	if m.isNews(c) {
		m.keepProof(c)
	}
	return m.proceed()
}

// Current reports whether the host may stop searching for later verdicts.
func (m *Machine) Current() bool { return m.current }

// firstUnsigned returns the first epoch that is not known to be final, leaving aside the last verdict.
func (m *Machine) firstUnsigned() mesh.Epoch {
	if m.proof != nil {
		return max(m.floor, m.proof.Epoch+1)
	}
	return m.floor
}

func (m *Machine) isNews(c *verdict.Certificate) bool {
	return c != nil && !m.current && c.Epoch > m.final.Epoch && c.Epoch < maxEpoch && (m.proof == nil || c.Epoch > m.proof.Epoch)
}

// hearCertificate checks a certificate in a peer's report. Each peer gets one try for each verdict
// of ours, since a check is costly. A mere claim counts for nothing, or one liar could stop the mesh.
func (m *Machine) hearCertificate(from mesh.AuditorID, c *verdict.Certificate) {
	if c != nil && c.Epoch == m.open[0].Epoch {
		m.recount = true // it may be for the root that we have computed
	}
	if m.isNews(c) && !m.examined[from] {
		if m.examined[from] = true; m.knowsSigners(c) {
			m.keepProof(c)
		}
	}
}

// knowsSigners reports whether a roster that the last verdict names has signed a certificate.
func (m *Machine) knowsSigners(c *verdict.Certificate) bool {
	roster := m.final.After.Roster
	if c.Epoch == m.final.Epoch+1 {
		roster = m.final.Next.Roster
	}
	if e := m.open[0]; e.panel != nil && slices.Equal(e.Charter.Roster, roster) {
		return e.panel.Verify(c) == nil // it has decoded the keys already
	}
	return verdict.NewPanel(m.mesh, roster).Verify(c) == nil
}

// keepProof saves a certificate, so that a restart does not undo it.
func (m *Machine) keepProof(c *verdict.Certificate) {
	m.save(c.Epoch, &proved{*c})
	m.standDown(c)
}

// standDown gives up the open epochs that a certificate shows to be final.
func (m *Machine) standDown(c *verdict.Certificate) {
	m.proof, m.announce, m.recount = c, true, true
	if e := m.open[0]; e.seated() && e.Epoch == c.Epoch {
		if value, decided := e.agreement.Decision(); decided && e.pool.Holds(value) {
			m.computeValue(e, decision, value)
		}
	}
	for _, e := range m.open {
		if e.seated() && e.Epoch <= c.Epoch {
			m.debts = append(m.debts, e.pool.Debts())
			e.pool, e.agreement = nil, nil
		}
	}
}

// reviewProof runs when the last verdict has changed. It drops a proof that the verdict has
// reached, or whose signers it does not name: retired auditors can certify whatever they like.
func (m *Machine) reviewProof() {
	clear(m.examined)
	if m.proof != nil && (m.proof.Epoch <= m.final.Epoch || !m.knowsSigners(m.proof)) {
		m.proof = nil
	}
	m.current = m.current || m.recovered && m.proof == nil && m.verdictIsRecent()
}
