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

var networkKind = newKind(19, 6, "network",
	func(sealed []byte, w *wire.Writer) { w.Bytes(sealed) },
	func(r *wire.Reader) []byte { return r.Bytes(maxSealedNetwork) })

// Networks returns the network that each member's last request came from.
// One that the archive's key does not open is the zero prefix.
func Networks(v *catalog.Version, archive *keys.Secret) (map[mesh.ProviderID]netip.Prefix, error) {
	stored, err := readAll[mesh.ProviderID](v, networkKind)
	networks, aead := make(map[mesh.ProviderID]netip.Prefix, len(stored)), networkCipher(archive)
	for id, sealed := range stored {
		var network netip.Prefix
		if plain, err := aead.Open(nil, nil, sealed, nil); err == nil {
			_ = network.UnmarshalBinary(plain) // PutNetwork wrote it
		}
		networks[id] = network
	}
	return networks, err
}

// PutNetwork writes a member's network.
func (e Edits) PutNetwork(id mesh.ProviderID, network netip.Prefix, archive *keys.Secret) {
	plain, _ := network.MarshalBinary() // it never fails
	networkKind.put(e, uint32(id), networkCipher(archive).Seal(nil, nil, plain, nil))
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
