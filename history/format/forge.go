package format

import (
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// Forge makes up the head that follows a true one, and has the first seats sign
// it, one for each secret seed. With too few seeds, that is all that is wrong with it.
func (g *Genesis) Forge(head []byte, seeds [][]byte) []byte {
	r := &reader{data: head}
	last := r.header()
	if r.err != nil {
		return nil
	}
	start := slices.Concat(number(1), g.mesh[:])
	rest := head[len(start)+len(number(last.Epoch))+len(last.Prev) : r.at]
	header := slices.Concat(start, number(last.Epoch+1), last.Root[:], rest)
	root := Sum("verdict", header)

	var sum, secret bls.Scalar
	signers := make([]byte, (g.N()+7)/8)
	for seat, seed := range seeds {
		key, _ := hkdf.Key(sha256.New, seed, nil, "auditmesh/1/key/bls", 48) // fails only for a longer key
		secret.SetBytes(key)
		sum.Add(&sum, &secret)
		signers[seat/8] |= 1 << (seat % 8)
	}
	var signature bls.G1
	signature.ScalarMult(&sum, toCurve(g.certifies(root, last.Epoch+1)))
	return slices.Concat(header, number(1), number(last.Epoch+1), root[:], text(string(signers)), signature.BytesCompressed())
}
