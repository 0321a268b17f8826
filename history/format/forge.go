package format

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// Forge makes up the head that follows a true one, and has one seat
// fewer than a quorum sign it with their secret seeds. While the terms stay, that is all that is wrong with it.
func (g *Genesis) Forge(head []byte, seeds [][]byte) []byte {
	r := &reader{data: head}
	last := r.header()
	c := g.Known(last.Terms.Charter)
	if r.err != nil || c == nil {
		return nil
	}
	start := slices.Concat(number(1), g.mesh[:])
	rest := head[len(start)+len(number(last.Epoch))+len(last.Prev) : r.at]
	header := slices.Concat(start, number(last.Epoch+1), last.Root[:], rest)
	root := Sum("verdict", header)

	var sum, secret bls.Scalar
	signers := make([]byte, (c.N()+7)/8)
	for _, seed := range seeds {
		public := ed25519.NewKeyFromSeed(derive(seed, "sign", ed25519.SeedSize))[ed25519.SeedSize:]
		seat := slices.IndexFunc(c.Roster, func(a Auditor) bool { return bytes.Equal(a.Keys.Sign, public) })
		if seat < 0 || seat >= c.Quorum()-1 {
			continue
		}
		secret.SetBytes(derive(seed, "bls", 48))
		sum.Add(&sum, &secret)
		signers[seat/8] |= 1 << (seat % 8)
	}
	var signature bls.G1
	signature.ScalarMult(&sum, toCurve(g.certifies(root, last.Epoch+1)))
	return slices.Concat(header, number(1), number(last.Epoch+1), root[:], text(string(signers)), signature.BytesCompressed())
}

func derive(seed []byte, use string, size int) []byte {
	key, _ := hkdf.Key(sha256.New, seed, nil, "auditmesh/1/key/"+use, size) // fails only for a longer key
	return key
}
