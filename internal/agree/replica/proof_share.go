package replica

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor cannot tell which of its certificates a peer can check, or which ones retired auditors have forged.
// So it sends all that fit, on both ports. The peer keeps them, and checks them again at each new verdict.

const (
	// MaxProofs is the most certificates that Proofs returns. In HTTP headers, eight take 6 KiB with the largest roster.
	MaxProofs = 8
	// maxOffers is how many of one peer's certificates are kept, and checked within a retellGap.
	// It leaves room for the first after our verdict, and for that of the peer's last verdict.
	maxOffers = MaxProofs + 2
	// retellGap is the least time before a peer is sent the same certificates again.
	retellGap = 30 * time.Second
)

// Proofs returns the certificates of verdicts that are known and not held. If they are too many, it returns the
// one that counts here, the latest, and those nearest to the present. A peer takes part on its own
// only with a recent verdict, so it lacks at most the last two epochs that have ended.
func (m *Machine) Proofs() []*verdict.Certificate {
	if m.proof == nil {
		return nil
	}
	proofs := appendNew([]*verdict.Certificate{m.proof}, m.certified[len(m.certified)-1])
	running, _, _ := m.schedule.At(m.now.Wall.Add(-m.schedule.Grace()))
	split := m.certifiedFrom(running)
	past, future := m.certified[:split], m.certified[split:]
	for len(proofs) < MaxProofs && len(past) > 0 {
		proofs, past = appendNew(proofs, past[len(past)-1]), past[:len(past)-1]
	}
	for len(proofs) < MaxProofs && len(future) > 0 { // these are forged, unless our clock is slow
		proofs, future = appendNew(proofs, future[0]), future[1:]
	}
	return proofs
}

// tellProofs sends a peer the certificates after its last verdict that it has not been sent lately.
// Each takes a report of its own, except m.proof, which every ordinary report carries.
func (m *Machine) tellProofs(id mesh.AuditorID) {
	p := m.peers[id]
	if m.proof == nil || p.report == nil {
		return
	}
	if m.now.Mono >= p.retellAt {
		p.told, p.retellAt = nil, m.now.Mono+retellGap
	}
	// A peer that is far behind may be able to check only the first one after its verdict.
	proofs := m.Proofs()
	if p.final < m.final.Epoch && m.final.Certificate != nil {
		proofs = append(proofs, m.final.Certificate)
	} else if i := m.certifiedFrom(p.final + 1); i < len(m.certified) {
		proofs = append(proofs, m.certified[i])
	}
	for _, c := range proofs {
		if c != m.proof && c.Epoch > p.final && !holds(p.told, c) {
			report := m.report(false)
			report.Certificate, p.told = c, append(p.told, c)
			m.send([]mesh.AuditorID{id}, m.final.Epoch, report)
		}
	}
}

// peerOffers has the last certificates that one peer has sent, which may be forged. It outlasts connections.
type peerOffers struct {
	kept    []*verdict.Certificate
	checks  int // since the last renewal
	renewAt time.Duration
}

// hearCertificate checks a certificate in a peer's report. Checks are costly, so each peer gets only a few.
// A mere claim counts for nothing, or one liar could stop the mesh.
func (m *Machine) hearCertificate(from mesh.AuditorID, c *verdict.Certificate) {
	if c != nil && c.Epoch == m.open[0].Epoch {
		m.recount = true // it may be for the root that we have computed
	}
	if c == nil || m.current || c.Epoch <= m.final.Epoch {
		return
	}
	o := m.offered[from]
	if m.now.Mono >= o.renewAt {
		o.checks, o.renewAt = 0, m.now.Mono+retellGap
	}
	if o.checks == maxOffers || holds(o.kept, c) {
		return
	}
	if len(o.kept) == maxOffers {
		o.kept = o.kept[1:]
	}
	o.kept, o.checks = append(o.kept, c), o.checks+1
	m.offered[from] = o
	m.examine(c)
}

func holds(list []*verdict.Certificate, c *verdict.Certificate) bool {
	return slices.ContainsFunc(list, func(d *verdict.Certificate) bool {
		return d.Epoch == c.Epoch && d.Root == c.Root && d.Signature == c.Signature && slices.Equal(d.Signers, c.Signers)
	})
}

func appendNew(list []*verdict.Certificate, c *verdict.Certificate) []*verdict.Certificate {
	if holds(list, c) {
		return list
	}
	return append(list, c)
}
