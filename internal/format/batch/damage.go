package batch

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Where auditors take word of lost copies, by POST.
const (
	AdmissionsPath = "v1/admissions"
	DamagePath     = "v1/damage"
)

// MaxDamageBytes bounds the encoding of a report of damage.
const MaxDamageBytes = 64

// EncodeDamage returns a report that a provider's copy is missing or wrong at an
// offset. It is written as the claim that an auditor would make of it.
func EncodeDamage(p mesh.ProviderID, item mesh.ItemID, offset uint64) []byte {
	var w wire.Writer
	(&Claim{Kind: Lost, Provider: p, Item: item, Chunk: offset / ChunkBytes, Chunks: 1}).Write(&w)
	return w.Buf
}

// DecodeDamage is the inverse of EncodeDamage.
func DecodeDamage(data []byte) (Claim, error) {
	r := wire.NewReader("report of damage", data)
	c := ReadClaim(r, V2)
	if c.Kind != Lost {
		r.Failf("it is not of a loss")
	}
	return c, r.Close()
}
