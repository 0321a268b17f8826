package verdict

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxHeadBytes bounds an encoded head.
const MaxHeadBytes = maxHeader + 512

// Head is a verdict's header with its certificate: under a kilobyte, and all
// that a client needs to check any row.
type Head struct {
	Header
	Certificate Certificate
}

// Encode returns the head's file.
func (h *Head) Encode() []byte {
	w := wire.Writer{Buf: h.Header.Encode()}
	h.Certificate.Write(&w)
	return w.Buf
}

// DecodeHead is the inverse of Encode. It checks that the certificate is for
// the header, and leaves the signature to Panel.VerifyHead or Follower.Follow.
func DecodeHead(data []byte) (*Head, error) {
	r := wire.NewReader("verdict head", data)
	h := &Head{readHeader(r), ReadCertificate(r)}
	if err := r.Close(); err != nil {
		return nil, err
	}
	if err := h.checkMatch(); err != nil {
		return nil, err
	}
	return h, nil
}

func (h *Head) checkMatch() error {
	if h.Certificate.Epoch != h.Epoch || h.Certificate.Root != h.Root() {
		return fmt.Errorf("verdict %d is %w: its certificate is for another verdict", h.Epoch, ErrUncertified)
	}
	return nil
}

// VerifyHead checks that a quorum of the panel signed h. The caller must know
// that the panel is the roster of h's epoch.
func (p *Panel) VerifyHead(h *Head) error {
	if err := h.checkMatch(); err != nil {
		return err
	}
	return p.Verify(&h.Certificate)
}
