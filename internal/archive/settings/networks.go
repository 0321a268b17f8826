package settings

import (
	"crypto/aes"
	"crypto/cipher"
	"net/netip"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The catalog is public, and a relayed provider's URL does not show where it is. So its network is encrypted.
func networkCipher(archive *keys.Secret) cipher.AEAD {
	block, _ := aes.NewCipher(archive.Derive("providers' networks", 32)) // the key's length is valid
	aead, _ := cipher.NewGCMWithRandomNonce(block)                       // the block is AES
	return aead
}

const maxSealedNetwork = 64

// Networks returns the network that each member's last request came from.
// One that the archive's key does not open is the zero prefix.
func Networks(v *catalog.Version, archive *keys.Secret) (map[mesh.ProviderID]netip.Prefix, error) {
	aead := networkCipher(archive)
	return readRecords[mesh.ProviderID](v, kindNetwork, func(r *wire.Reader) (network netip.Prefix) {
		if plain, err := aead.Open(nil, nil, r.Bytes(maxSealedNetwork), nil); err == nil {
			_ = network.UnmarshalBinary(plain) // PutNetwork wrote it
		}
		return network
	})
}

// PutNetwork writes a member's network.
func (e Edits) PutNetwork(id mesh.ProviderID, network netip.Prefix, archive *keys.Secret) {
	plain, _ := network.MarshalBinary() // it never fails
	e.put(kindNetwork, uint32(id), func(w *wire.Writer) { w.Bytes(networkCipher(archive).Seal(nil, nil, plain, nil)) })
}

// Rekey makes the draft that rotates the archive's key encrypt all networks for the next.
func Rekey(d *catalog.Draft, v *catalog.Version, archive, next *keys.Secret) error {
	networks, err := Networks(v, archive)
	if err != nil {
		return err
	}
	edits := Edits{}
	for id, network := range networks {
		edits.PutNetwork(id, network, next)
	}
	return edits.AddTo(d, v)
}
