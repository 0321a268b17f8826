package catalog

import (
	"crypto/sha256"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ApplyBody builds an arbitrary body on the newest version without committing
// it, as Import does for a change that the archive really signed.
func (s *Store) ApplyBody(charter, providers, items []byte) error {
	prev, err := s.Latest()
	if err != nil {
		return err
	}
	st, err := s.stage()
	if err != nil {
		return err
	}
	defer st.discard()
	h := &Header{Seq: prev.ref.Seq + 1, CharterBytes: uint64(len(charter)), ProviderBytes: uint64(len(providers)), ItemBytes: uint64(len(items))}
	if _, err := st.change.Write(slices.Concat(h.encode(), charter, providers, items)); err != nil {
		return err
	}
	return st.build(prev, h)
}

// Resign returns a change with its header edited and validly signed again.
func Resign(h Header, body []byte, signer *keys.Secret) []byte {
	h.Body, h.Signer = sha256.Sum256(body), signer.Public().Sign
	h.Signature = signer.Sign(h.digest())
	return append(h.encode(), body...)
}

// VerifyProvider is VerifyItem for a provider's record.
func VerifyProvider(root mesh.Hash, id mesh.ProviderID, proof []byte) (p Provider, found bool, err error) {
	key := providerKey(min(id, MaxProviders))
	value, err := verify(root, key, proof, rootOf)
	if value == nil {
		return Provider{}, false, err
	}
	p, err = decodeProvider(key, value)
	return p, err == nil, err
}
