package auditor

import (
	"net/http"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// shownPerSecond bounds the signatures that strangers can make the machine check.
const shownPerSecond = 10

// certificateHandler takes a certificate from anyone. A liar may have shown a verdict to the
// archive alone, which then gives no word for an earlier one. Its signers need only the certificate to publish it.
func (n *node) certificateHandler() http.HandlerFunc {
	checks := rate.NewLimiter(shownPerSecond, shownPerSecond)
	return func(w http.ResponseWriter, r *http.Request) {
		data, ok := readUpload(w, r, verdict.MaxHeadBytes)
		if !ok {
			return
		}
		reader := wire.NewReader("certificate", data)
		c := verdict.ReadCertificate(reader)
		switch err := reader.Close(); {
		case err != nil:
			answer(w, http.StatusBadRequest, err.Error())
		case !checks.Allow():
			busy(w, "too many certificates are being shown")
		default:
			n.heads.offer(remote.CertificatePath, &c)
			w.WriteHeader(http.StatusAccepted)
		}
	}
}
