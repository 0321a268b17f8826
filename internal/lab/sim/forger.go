package sim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// forger lies about everything that is not checked at once. Its clock is a
// month ahead, it claims verdicts that do not exist, it hides the past from
// auditors that restart, and its root signatures are bad or for other roots.
func forger(p *process) {
	w := p.w
	p.say = func(to mesh.AuditorID, packet replica.Packet, _ []byte) {
		e, msg := packet.Epoch, packet.Message
		switch original := msg.(type) {
		case *replica.Report:
			lie := *original
			lie.Clock += (30 * 24 * time.Hour).Milliseconds()
			if w.chance(0.3) {
				e += pick[mesh.Epoch](w.rng, 1, 1000)
				lie.Certificate = p.forgeCertificate(e)
			}
			msg = &lie
		case *replica.Answer:
			msg, e = &replica.Answer{Nonce: original.Nonce}, pick(w.rng, 0, e)
		case *replica.Share:
			other := mesh.Hash{byte(to)}
			msg = &replica.Share{Root: pick(w.rng, original.Root, other), Signature: verdict.Sign(p.secret(), w.meshID, e, other)}
		}
		p.tell(to, e, msg)
	}
}

// forgeCertificate claims that everyone signed the root that was last
// computed, which may be before the input set is agreed.
func (p *process) forgeCertificate(e mesh.Epoch) *verdict.Certificate {
	w := p.w
	c := &verdict.Certificate{Epoch: e, Root: w.monitor.guesses[e], Signers: make([]byte, (w.Auditors+7)/8)}
	for seat := range w.Auditors {
		c.Signers[seat/8] |= 1 << (seat % 8)
	}
	c.Signature = verdict.Sign(p.secret(), w.meshID, e, c.Root)
	return c
}
