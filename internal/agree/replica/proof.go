package replica

import (
	"cmp"
	"maps"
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
	// certified has every verified certificate after the last verdict, by rising epoch. The host stores them all.
	certified []*verdict.Certificate
	// proof is the latest of them whose signers the last verdict names, or nil. Nothing up to its
	// epoch is signed. The others do not count, since retired auditors can certify whatever they like.
	proof *verdict.Certificate
	// counted has the epochs for which one of them has such signers. A second one would prove nothing more.
	counted map[mesh.Epoch]bool
	// panels has the rosters that the last verdict names, once they have been needed.
	panels [namedEpochs]*verdict.Panel
	// offered has what each peer has sent, until the machine is current.
	offered map[mesh.AuditorID]peerOffers
	// current says that a verdict has become final since recovery. Peers' certificates then
	// only mean that they were a little quicker, and are not checked until we have computed the root.
	current bool
}

// Prove delivers the certificates of a head that the host has verified, and of the handovers that lead to it.
func (m *Machine) Prove(now Now, certificates ...*verdict.Certificate) Effects {
	m.now = now
	for _, c := range slices.Backward(certificates) {
		if !m.isNews(c) {
			continue
		}
		if !m.knowsSigners(c) {
			m.keepCertificate(c)
		} else if !m.counted[c.Epoch] {
			m.keepCertificate(c)
			m.count(c)
		}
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
	if m.isNews(c) && !m.counted[c.Epoch] && m.knowsSigners(c) {
		m.keepCertificate(c)
		m.count(c)
	}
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
	return c.Epoch > m.final.Epoch && c.Epoch < maxEpoch && !holds(m.certified[m.certifiedFrom(c.Epoch):m.certifiedFrom(c.Epoch+1)], c)
}

// certifiedFrom returns the index in m.certified of the first certificate of epoch e or later.
func (m *Machine) certifiedFrom(e mesh.Epoch) int {
	i, _ := slices.BinarySearchFunc(m.certified, e, func(c *verdict.Certificate, e mesh.Epoch) int { return cmp.Compare(c.Epoch, e) })
	return i
}

// knowsSigners reports whether a roster that the last verdict names has signed a certificate.
func (m *Machine) knowsSigners(c *verdict.Certificate) bool {
	roster, panel := m.final.After.Roster, &m.panels[1]
	if c.Epoch == m.final.Epoch+1 {
		roster, panel = m.final.Next.Roster, &m.panels[0]
	}
	if e := m.open[0]; e.panel != nil && slices.Equal(e.Charter.Roster, roster) {
		return e.panel.Verify(c) == nil // it has decoded the keys already
	}
	if *panel == nil {
		*panel = verdict.NewPanel(m.mesh, roster)
	}
	return (*panel).Verify(c) == nil
}

// keepCertificate saves a verified certificate, so that a restart does not undo it.
// It also has peers told.
func (m *Machine) keepCertificate(c *verdict.Certificate) {
	m.out.Certificates = append(m.out.Certificates, c)
	m.addCertificate(c)
	m.announce = true
}

// addCertificate puts c before others of its epoch, so that Proofs prefers those that came first.
func (m *Machine) addCertificate(c *verdict.Certificate) {
	m.certified = slices.Insert(m.certified, m.certifiedFrom(c.Epoch), c)
}

// raiseProof finds the certificates in m.certified that count under the last verdict.
func (m *Machine) raiseProof() {
	for _, c := range slices.Backward(m.certified) {
		if !m.counted[c.Epoch] && m.knowsSigners(c) {
			m.count(c)
		}
	}
}

// count takes a certificate whose signers the last verdict names. Nothing else raises m.proof.
func (m *Machine) count(c *verdict.Certificate) {
	m.counted[c.Epoch] = true
	if m.proof == nil || c.Epoch > m.proof.Epoch {
		m.standDown(c)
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
	clear(m.counted)
	clear(m.panels[:])
	m.certified = slices.DeleteFunc(m.certified, func(c *verdict.Certificate) bool { return c.Epoch <= m.final.Epoch })
	m.proof = nil
	m.raiseProof()
	for _, id := range slices.Sorted(maps.Keys(m.offered)) {
		for _, c := range m.offered[id].kept {
			m.examine(c)
		}
	}
	if m.recovered && m.proof == nil && m.verdictIsRecent() {
		m.current = true
		clear(m.offered)
	}
}
