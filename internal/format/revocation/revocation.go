// Package revocation is the root's signed statement that a working key is stolen.
//
// It has no place in the chain of changes, since a thief could win every race for the next one.
// An auditor that has it takes no more changes from that key, and lets no verdict adopt those that it holds,
// unless another key's change already follows them.
package revocation

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// Path is where an auditor takes a list of revocations, as JSON in a POST.
	Path = "v1/revocations"
	// MaxBytes bounds that JSON.
	MaxBytes = 512 * mesh.MaxWorkingKeys
)

// A Revocation ends one working key, for as long as its signer is the root. The root then takes the key out of the charter.
type Revocation struct {
	Key       keys.SignKey   `json:"key"`
	Signature keys.Signature `json:"signature"`
}

// Sign revokes a key in one mesh.
func Sign(root *keys.Secret, meshID mesh.Hash, key keys.SignKey) Revocation {
	return Revocation{key, root.Sign(digest(meshID, key))}
}

// SignedBy reports whether a root key signed r for a mesh. A root cannot revoke itself.
func (r Revocation) SignedBy(root keys.SignKey, meshID mesh.Hash) bool {
	return r.Key != root && root.Authenticates(digest(meshID, r.Key), r.Signature)
}

func digest(meshID mesh.Hash, key keys.SignKey) mesh.Hash {
	return mesh.Sum("revocation", meshID[:], key[:])
}
