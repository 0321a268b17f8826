package auditor

import (
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func TestAWaitingAuditorTakesATrueCertificateFromAnyoneAndNoFalseOne(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newSetBack(t, func(mesh.AuditorID, *Config, *Seams) {})
		c.restore(0)
		c.start(0)
		c.eventually("it waits", func() bool { return c.status(0).Waits })
		genuine := must(verdict.DecodeHead(c.head)).Certificate
		forged := genuine
		forged.Epoch++
		for _, certificate := range []verdict.Certificate{forged, genuine} {
			var encoded wire.Writer
			certificate.Write(&encoded)
			c.expect(http.StatusAccepted, http.MethodPost, 0, remote.CertificatePath, encoded.Buf)
		}
		c.expect(http.StatusBadRequest, http.MethodPost, 0, remote.CertificatePath, []byte("junk"))
		c.eventually("it has proof of that verdict", func() bool { return c.status(0).Shown == genuine.Epoch })
	})
}
