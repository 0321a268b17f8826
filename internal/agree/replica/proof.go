package replica

import (
	"cmp"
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
	// certified has every verified certificate after the last verdict, by rising epoch. All are in the log.
	certified []*verdict.Certificate
	// proof is the latest of them whose signers the last verdict names, or nil. Nothing up to its
	// epoch is signed. The others do not count, since retired auditors can certify whatever they like.
	proof *verdict.Certificate
	// examined has the peers whose certificates have been checked since the last verdict.
	examined map[mesh.AuditorID]bool
	// current says that a verdict has become final since recovery. Peers' certificates then
	// only mean that they were a little quicker, and are not checked until we have computed the root.
	current bool
}

// Prove delivers the certificates of a head that the host has verified, and of the handovers that lead to it.
func (m *Machine) Prove(now Now, certificates ...*verdict.Certificate) Effects {
	m.now = now
	news := false
	for _, c := range certificates {
		if m.isNews(c) {
			m.keepCertificate(c)
			news = true
		}
	}
	if news {
		m.raiseProof()
	}
	return m.proceed()
}

// Examine delivers the certificates of heads that servers have sent, which may be forged.
func (m *Machine) Examine(now Now, certificates ...*verdict.Certificate) Effects {
	m.now = now
	for _, c := range certificates {
		m.examine(c)
	}
	return m.proceed()
}

func (m *Machine) examine(c *verdict.Certificate) {
	if m.isNews(c) && (m.proof == nil || c.Epoch != m.proof.Epoch) && m.knowsSigners(c) {
		m.keepCertificate(c)
		m.raiseProof()
	}
}

// Proofs returns at most limit certificates of verdicts that are known and not held. The first is the latest
// that counts here. The rest are later, latest first: they count for a peer whose last verdict names their signers.
func (m *Machine) Proofs(limit int) []*verdict.Certificate {
	if m.proof == nil {
		return nil
	}
	proofs := []*verdict.Certificate{m.proof}
	for _, c := range slices.Backward(m.certified) {
		if c.Epoch <= m.proof.Epoch || len(proofs) >= limit {
			break
		}
		proofs = append(proofs, c)
	}
	return proofs
}

// laterProof returns a certificate for a peer that already has the verdict of m.proof, or nil.
// It is the first after the peer's last verdict, since the peer cannot check one beyond the next handover.
func (m *Machine) laterProof(final mesh.Epoch) *verdict.Certificate {
	if m.proof == nil || m.proof.Epoch > final {
		return nil
	}
	for _, c := range m.certified {
		if c.Epoch > final {
			return c
		}
	}
	return nil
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
	return c.Epoch > m.final.Epoch && c.Epoch < maxEpoch &&
		!slices.ContainsFunc(m.certified, func(kept *verdict.Certificate) bool { return kept.Epoch == c.Epoch && kept.Signature == c.Signature })
}

// hearCertificate checks a certificate in a peer's report. Each peer gets one try for each verdict
// of ours, since a check is costly. A mere claim counts for nothing, or one liar could stop the mesh.
func (m *Machine) hearCertificate(from mesh.AuditorID, c *verdict.Certificate) {
	if c != nil && c.Epoch == m.open[0].Epoch {
		m.recount = true // it may be for the root that we have computed
	}
	if c != nil && !m.current && !m.examined[from] && c.Epoch > m.final.Epoch && (m.proof == nil || c.Epoch > m.proof.Epoch) {
		m.examined[from] = true
		m.examine(c)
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

// keepCertificate saves a verified certificate, so that a restart does not undo it.
func (m *Machine) keepCertificate(c *verdict.Certificate) {
	m.save(c.Epoch, &proved{*c})
	m.addCertificate(c)
}

func (m *Machine) addCertificate(c *verdict.Certificate) {
	i, _ := slices.BinarySearchFunc(m.certified, c, func(a, b *verdict.Certificate) int { return cmp.Compare(a.Epoch, b.Epoch) })
	m.certified = slices.Insert(m.certified, i, c)
}

// raiseProof brings m.proof up to date with m.certified. Nothing else raises it.
func (m *Machine) raiseProof() {
	for _, c := range slices.Backward(m.certified) {
		if m.proof != nil && c.Epoch <= m.proof.Epoch {
			return
		}
		if m.knowsSigners(c) {
			m.standDown(c)
		}
	}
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

// reviewProof runs when the last verdict has changed, and with it the rosters whose certificates count.
func (m *Machine) reviewProof() {
	clear(m.examined)
	m.certified = slices.DeleteFunc(m.certified, func(c *verdict.Certificate) bool { return c.Epoch <= m.final.Epoch })
	m.proof = nil
	m.raiseProof()
	m.current = m.current || m.recovered && m.proof == nil && m.verdictIsRecent()
}
