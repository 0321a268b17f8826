package sim

import (
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// hoarder keeps its root signatures to itself, so it may be the only one with a certificate.
// It shows its certificates only to auditors that have restarted, and serves no table.
func hoarder(p *process) {
	p.say = func(to mesh.AuditorID, packet replica.Packet, data []byte) {
		switch msg := packet.Message.(type) {
		case *replica.Share:
		case *replica.Report:
			if bare := *msg; p.w.byID[to][0].lives == 1 {
				bare.Certificate = nil
				msg = &bare
			}
			p.tell(to, packet.Epoch, msg)
		default:
			p.w.post(p, to, data)
		}
	}
}
