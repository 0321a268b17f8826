package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

func TestFoundersInDoubtSignNothingUntilTheirHostsHaveLooked(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.runUntil(w.cutoff(3))
	for _, n := range w.nodes[:3] {
		n.doubt = true
		w.start(n)
	}
	w.runUntil(w.cutoff(4))
	for _, n := range w.nodes[:3] {
		if n.saw(Recovered) || n.saw(Sealed) {
			t.Fatalf("auditor %d did this: %v", n.id, n.events)
		}
		w.call(n, (*Machine).Found)
	}
	w.expectFinal(4, w.cutoff(5))
}

func TestOnlyATrueCertificateKeepsEmptyFoundersFromFounding(t *testing.T) {
	for _, forged := range []bool{false, true} {
		w := newWorld(t, 4, 2).startAll()
		w.expectFinal(2, w.cutoff(2)+5*time.Second)
		witness, certificate := w.nodes[3], *w.nodes[3].base.Certificate
		if forged {
			certificate.Root[0] ^= 1
		}
		// It reports a verdict, and serves none.
		witness.base, witness.faulty = Origin(w.genesis), true
		w.tamper = func(from, to *node, p Packet) exchange.Message {
			if r, ok := p.Message.(*Report); ok && from == witness {
				r.Certificate = &certificate
			} else if from == witness || to == witness {
				return nil
			}
			return p.Message
		}
		for _, n := range w.nodes[:3] {
			w.crash(n)
		}
		for _, n := range w.nodes[:3] {
			n.base, n.log, n.events, n.doubt = Origin(w.genesis), nil, nil, true
			w.start(n)
		}
		w.runUntil(w.now + time.Second)
		for _, n := range w.nodes[:3] {
			w.call(n, (*Machine).Found)
		}
		w.runUntil(w.now + time.Second/2)
		if recovered := w.nodes[0].saw(Recovered); recovered != forged {
			t.Errorf("the certificate is forged: %v; they recover: %v", forged, recovered)
		}
	}
}
