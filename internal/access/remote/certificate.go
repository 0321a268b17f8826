package remote

import (
	"context"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// CertificatePath is where an auditor takes the certificate of a verdict that it may lack.
const CertificatePath = "v1/certificate"

// ShowCertificate tells an auditor of a final verdict. Success says only that it will check the certificate.
func (s Server) ShowCertificate(ctx context.Context, c *verdict.Certificate) error {
	var encoded wire.Writer
	c.Write(&encoded)
	_, err := s.Send(ctx, http.MethodPost, CertificatePath, encoded.Buf)
	return err
}
