package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	changeTag = "AMCHNG\x00\x01" // the last byte is the format version
	// HeaderSize is the length of the tag, header and signature that begin a change.
	HeaderSize = len(changeTag) + 5*8 + 6*32 + len(keys.Signature{})
)

// Header is the signed start of a change. It comes before the body, so that a
// forgery is refused before its body is read.
type Header struct {
	Seq       uint64
	NotBefore mesh.Epoch // the first epoch that may run under this change
	// The lengths of the body's three parts. The providers' part has the typed records too.
	CharterBytes, ProviderBytes, ItemBytes uint64

	Prev   mesh.Hash // the root of the change before; zero in the first
	Signer keys.SignKey
	Body   mesh.Hash // plain SHA-256
	// The state after the change.
	Charter, Providers, Items mesh.Hash

	Signature keys.Signature
}

// Ref names the change, and with it the whole chain so far and the catalog.
func (h *Header) Ref() mesh.CatalogRef {
	return mesh.CatalogRef{Seq: h.Seq, Root: rootOf(h.digest(), h.Providers, h.Items)}
}

// rootOf has the tries' roots beside the header's digest, so that a proof
// needs two extra hashes and not the whole header.
func rootOf(digest, providers, items mesh.Hash) mesh.Hash {
	return mesh.Sum("catalog/root", digest[:], providers[:], items[:])
}

// digest is what the archive signs.
func (h *Header) digest() mesh.Hash {
	return mesh.Sum("catalog/change", h.encode()[:HeaderSize-len(h.Signature)])
}

func (h *Header) bodySize() int64 { return int64(h.CharterBytes + h.ProviderBytes + h.ItemBytes) }

func (h *Header) encode() []byte {
	b, err := binary.Append([]byte(changeTag), binary.BigEndian, h)
	if err != nil {
		panic(err) // every field has a fixed size
	}
	return b
}

// ReadHeader reads HeaderSize bytes and checks that Signer signed them. It is
// for the store to say whether Signer had the right to.
func ReadHeader(r io.Reader) (*Header, error) {
	b := make([]byte, HeaderSize)
	if _, err := io.ReadFull(r, b); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, refuse("it is shorter than a change's header")
	} else if err != nil {
		return nil, fmt.Errorf("reading a change: %w", err)
	}
	last := len(changeTag) - 1
	if string(b[:last]) != changeTag[:last] {
		return nil, refuse("it is not a catalog change")
	}
	if b[last] != changeTag[last] {
		return nil, refuse("its format version is %d, and this build reads version %d", b[last], changeTag[last])
	}
	h := new(Header)
	if _, err := binary.Decode(b[len(changeTag):], binary.BigEndian, h); err != nil {
		return nil, err
	}
	if !h.Signer.Verify(h.digest(), h.Signature) {
		return nil, refuse("its signature is wrong")
	}
	return h, h.checkLimits()
}

func (h *Header) checkLimits() error {
	switch {
	case h.Seq == 0:
		return refuse("changes are numbered from 1")
	case h.NotBefore > maxEpoch:
		return refuse("epoch %d is out of range", h.NotBefore)
	case max(h.CharterBytes, h.ProviderBytes, h.ItemBytes) > MaxChangeBytes || h.bodySize() > MaxChangeBytes:
		return refuse("it is over the limit of %d bytes", int64(MaxChangeBytes))
	}
	return nil
}

// follows returns the reason, if any, why h cannot come next after prev, which
// is the zero Version in an empty store.
func (h *Header) follows(prev *Version) error {
	switch {
	case h.Seq != prev.ref.Seq+1:
		return fmt.Errorf("%w: this is change %d, and the next one needed is %d", ErrGap, h.Seq, prev.ref.Seq+1)
	case h.Seq > 1 && !prev.charter.MaySign(h.Signer):
		return refuse("it is signed by %x, but the archive's key is %x, and it has no other such key", h.Signer, prev.charter.Archive)
	case h.Prev != prev.ref.Root:
		return fmt.Errorf("%w: change %d does not follow the change %d held here", ErrConflict, h.Seq, prev.ref.Seq)
	}
	return nil
}
