package job

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// ModulePath and a module's hash is where auditors and providers serve it.
	ModulePath = "/v1/modules/"
	// NoModuleHeader comes with a provider's status 404 for a module. It has the signature on a NoModule, in hex.
	NoModuleHeader = "Auditmesh-No-Module"
)

// NoModule is a provider's word that it lacks a module. That can cost it its held pay, so a
// relay must be unable to forge or replay it. The asker chooses the nonce, and sends it in the query.
type NoModule struct {
	Module mesh.Hash
	Nonce  string
}

func (n NoModule) digest() mesh.Hash { return mesh.Sum("no module", n.Module[:], []byte(n.Nonce)) }

// Sign returns the provider's signature.
func (n NoModule) Sign(provider *keys.Secret) keys.Signature { return provider.Sign(n.digest()) }

// Verify reports whether the provider with this key made the signature.
func (n NoModule) Verify(provider keys.SignKey, signature keys.Signature) bool {
	return provider != keys.SignKey{} && provider.Verify(n.digest(), signature)
}
