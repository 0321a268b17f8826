package keys

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// The IETF ciphersuite with small signatures and proofs of possession.
const (
	signatureSuite  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionSuite = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

type (
	// BLSKey is a compressed point of G2.
	BLSKey [curve.SizeOfG2AffineCompressed]byte
	// BLSSignature is a compressed point of G1: one signature or an aggregate.
	BLSSignature [curve.SizeOfG1AffineCompressed]byte
	// BLSPoint is a decoded and validated BLSKey.
	BLSPoint struct{ g2 curve.G2Affine }
)

func (s *Secret) initBLS(material []byte) {
	s.bls = new(big.Int).SetBytes(material)
	s.bls.Mod(s.bls, fr.Modulus())
	s.public.BLS = new(curve.G2Affine).ScalarMultiplicationBase(s.bls).Bytes()
	s.public.Possession = s.signBLS(s.public.BLS[:], possessionSuite)
}

// Point decodes k. It costs about 0.1 ms, so callers keep the result.
func (k BLSKey) Point() (*BLSPoint, error) {
	var p BLSPoint
	if _, err := p.g2.SetBytes(k[:]); err != nil {
		return nil, fmt.Errorf("invalid BLS key: %w", err)
	}
	if p.g2.IsInfinity() {
		return nil, errors.New("invalid BLS key: the identity point")
	}
	return &p, nil
}

// SignBLS returns a signature on digest that can be aggregated with others.
func (s *Secret) SignBLS(digest [32]byte) BLSSignature { return s.signBLS(digest[:], signatureSuite) }

// Aggregate adds signatures into one. It does not verify them, nor that each is
// in the subgroup, which is most of the cost of decoding: VerifyBLS checks the sum.
func Aggregate(sigs []BLSSignature) (BLSSignature, error) {
	var sum curve.G1Jac
	for i := range sigs {
		var p curve.G1Affine
		if err := curve.NewDecoder(bytes.NewReader(sigs[i][:]), curve.NoSubgroupChecks()).Decode(&p); err != nil {
			return BLSSignature{}, fmt.Errorf("invalid BLS signature %d: %w", i, err)
		}
		sum.AddMixed(&p)
	}
	return new(curve.G1Affine).FromJacobian(&sum).Bytes(), nil
}

// VerifyBLS reports whether sig aggregates one signature on digest from each
// signer. Every signer's key must have passed Public.Check at some time.
func VerifyBLS(signers []*BLSPoint, digest [32]byte, sig BLSSignature) bool {
	var sum curve.G2Jac
	for _, p := range signers {
		sum.AddMixed(&p.g2)
	}
	key := new(curve.G2Affine).FromJacobian(&sum)
	return !key.IsInfinity() && verifyBLS(key, digest[:], signatureSuite, sig)
}

func (s *Secret) signBLS(msg []byte, suite string) BLSSignature {
	p := hashToCurve(msg, suite)
	return p.ScalarMultiplication(&p, s.bls).Bytes()
}

func verifyBLS(key *curve.G2Affine, msg []byte, suite string, sig BLSSignature) bool {
	var p curve.G1Affine
	if _, err := p.SetBytes(sig[:]); err != nil {
		return false
	}
	_, _, _, generator := curve.Generators()
	ok, err := curve.PairingCheck(
		[]curve.G1Affine{*p.Neg(&p), hashToCurve(msg, suite)},
		[]curve.G2Affine{generator, *key})
	return err == nil && ok
}

func hashToCurve(msg []byte, suite string) curve.G1Affine {
	p, err := curve.HashToG1(msg, []byte(suite))
	if err != nil {
		panic(err) // only for a suite name over 255 bytes
	}
	return p
}
