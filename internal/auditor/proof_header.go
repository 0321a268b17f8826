package auditor

import (
	"encoding/hex"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// proofHeader goes with the latest head. Each value is, in hex, the certificate of a later verdict that the auditor lacks.
const proofHeader = "Auditmesh-Later-Certificate"

// loadProofs reads the stored certificates before anything is served. The first session
// begins later, and on a full disk it does not begin.
func (n *node) loadProofs(base *held) {
	if records := store.Peek(filepath.Join(n.cfg.DataDir, RecordsDir), replica.IsProof); len(records) > 0 {
		n.proofs.Store(replica.StoredProofs(n.cfg.Genesis, base.summary(), machineRecords(records), n.now()))
	}
}

// withProof adds the proofHeader. Without it, the older head would tell a searching auditor that there is nothing later.
func (n *node) withProof(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		proofs, _ := n.proofs.Load().([]*verdict.Certificate)
		for _, c := range proofs {
			var encoded wire.Writer
			c.Write(&encoded)
			w.Header().Add(proofHeader, hex.EncodeToString(encoded.Buf))
		}
		next.ServeHTTP(w, r)
	})
}

// reading returns a client that gives the inbox the certificate in each proofHeader.
func (in *headInbox) reading(client *http.Client) *http.Client {
	reader := *client
	reader.Transport = proofReader{client.Transport, in}
	return &reader
}

type proofReader struct {
	next  http.RoundTripper
	inbox *headInbox
}

func (p proofReader) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := p.next.RoundTrip(req)
	if err != nil || !strings.HasSuffix(req.URL.Path, "/"+layout.Latest) {
		return resp, err
	}
	values := resp.Header.Values(proofHeader)
	for i, value := range values[:min(len(values), replica.MaxProofs)] {
		encoded, _ := hex.DecodeString(value) // a malformed one fails below, or in the machine
		r := wire.NewReader("certificate", encoded)
		if c := verdict.ReadCertificate(r); r.Close() == nil {
			p.inbox.offer(req.URL.Host+req.URL.Path+"#"+strconv.Itoa(i), &c)
		}
	}
	return resp, nil
}
