package job

import (
	"encoding/base64"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// PermitHeader, in a job's request, has a Permit for what the job names as its module.
const PermitHeader = "Auditmesh-Permit"

const permitVersion = 1

// A Permit is a client's word that auditors are to keep a module, a part or a manifest, and get it from
// each other for whoever shows the permit. One for a manifest covers its parts. It lasts for its epoch and the next.
type Permit struct {
	Key       keys.SignKey
	Epoch     mesh.Epoch
	Hash      mesh.Hash
	Signature keys.Signature
}

// NewPermit signs a permit.
func NewPermit(client *keys.Secret, meshID mesh.Hash, epoch mesh.Epoch, hash mesh.Hash) Permit {
	p := Permit{Key: client.Public().Sign, Epoch: epoch, Hash: hash}
	p.Signature = client.Sign(p.digest(meshID))
	return p
}

func (p Permit) digest(meshID mesh.Hash) mesh.Hash {
	var w wire.Writer
	w.Uint(uint64(p.Epoch))
	return mesh.Sum("job permit", meshID[:], p.Hash[:], w.Buf)
}

// Valid reports whether an authorized client has signed the permit, and it has not expired by the latest verdict.
func (p Permit) Valid(meshID mesh.Hash, charters *mesh.Charters) bool {
	return p.Epoch >= charters.Epoch && p.Epoch <= charters.LastFixed() &&
		MaySubmit(charters.For(p.Epoch), p.Key) && p.Key.Verify(p.digest(meshID), p.Signature)
}

// Encode returns the permit as text that fits into a header or a query.
func (p Permit) Encode() string {
	var w wire.Writer
	w.Uint(permitVersion)
	w.Fixed(p.Key[:])
	w.Uint(uint64(p.Epoch))
	w.Fixed(p.Hash[:])
	w.Fixed(p.Signature[:])
	return base64.RawURLEncoding.EncodeToString(w.Buf)
}

// DecodePermit is the inverse of Encode.
func DecodePermit(text string) (p Permit, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return p, fmt.Errorf("job permit: %w", err)
	}
	r := wire.NewReader("job permit", data)
	r.Version(permitVersion)
	r.Fixed(p.Key[:])
	p.Epoch = mesh.Epoch(r.Uint())
	r.Fixed(p.Hash[:])
	r.Fixed(p.Signature[:])
	return p, r.Close()
}
