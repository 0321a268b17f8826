package auditor

import (
	"errors"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// certificatesAfter returns what the folder proves of the epochs after base: the stored certificates,
// and those of published heads whose verdicts can no longer be read. It writes nothing.
func (n *node) certificatesAfter(base *held) ([]*verdict.Certificate, error) {
	certificates, err := n.certificates.After(base.table.Epoch)
	epochs, unlisted := n.shelf.Stored()
	for _, e := range epochs {
		if e <= base.table.Epoch {
			continue
		}
		if head, err := n.shelf.KeptHead(e); err == nil {
			certificates = append(certificates, &head.Certificate)
		}
	}
	return certificates, errors.Join(err, unlisted)
}

// loadProofs reads the certificates before anything is served. The first session
// begins later, and on a full disk it does not begin.
func (n *node) loadProofs(base *held) {
	certificates, _ := n.certificatesAfter(base) // the session reports what cannot be read
	n.proofs.Store(replica.StoredProofs(n.cfg.Genesis, base.summary(), certificates, n.now()))
}

// withProof adds them to an answer. Without them, the older head would tell a searching auditor that there is nothing later.
func (n *node) withProof(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		proofs, _ := n.proofs.Load().([]*verdict.Certificate)
		remote.AddLater(w.Header(), proofs)
		if asker, ok := remote.ReadAsker(r.Header); ok {
			remote.AddLater(w.Header(), n.heads.checkableBy(asker))
		}
		next.ServeHTTP(w, r)
	})
}

// readingLater returns a client that gives the inbox the certificates that other auditors add.
func (n *node) readingLater(client *http.Client) *http.Client {
	return remote.ReadingLater(remote.AskingAs(client, func() remote.Asker {
		latest := n.latest.Load().table
		return remote.Asker{Final: latest.Epoch, Next: latest.Next.Charter, After: latest.After.Charter}
	}), n.heads.offer)
}
