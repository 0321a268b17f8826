package keys

import (
	"crypto/sha256"
	"encoding/binary"
)

// These stand-ins exist only in the simulation's overlay. A signature is a hash
// of the public key and the message, so it is wrong for any other key or
// message, as a real one is. Anyone could make it, but no simulated liar does.

func tag(purpose byte, key []byte, digest [32]byte) [32]byte {
	var buf [65]byte
	buf[0] = purpose
	copy(buf[1:33], key)
	copy(buf[33:], digest[:])
	return sha256.Sum256(buf[:])
}

func (k SignKey) signature(digest [32]byte) (sig Signature) {
	*(*[32]byte)(sig[:]) = tag('s', k[:], digest)
	return sig
}

func (s *Secret) Sign(digest [32]byte) Signature { return s.public.Sign.signature(digest) }

func (k SignKey) Verify(digest [32]byte, sig Signature) bool { return sig == k.signature(digest) }

func VerifyAll(checks []Check) (all bool, each []bool) {
	all = true
	for _, c := range checks {
		ok := c.Key.Verify(c.Digest, c.Signature)
		all, each = all && ok, append(each, ok)
	}
	return all, each
}

func (k VRFKey) prove(input [32]byte) (output [32]byte, proof VRFProof) {
	output = tag('v', k[:], input)
	copy(proof[:], output[:])
	return output, proof
}

func (s *Secret) Prove(input [32]byte) ([32]byte, VRFProof) { return s.public.VRF.prove(input) }

func (k VRFKey) Verify(input [32]byte, proof VRFProof) ([32]byte, bool) {
	output, want := k.prove(input)
	return output, proof == want
}

func (p VRFProof) Output() ([32]byte, bool) { return [32]byte(p[:]), true }

// Point keeps the key's first eight bytes, which tell test keys apart.
func (k BLSKey) Point() (*BLSPoint, error) {
	var p BLSPoint
	p.g2.X.A0[0] = binary.BigEndian.Uint64(k[:])
	return &p, nil
}

func (p *BLSPoint) signature(digest [32]byte) (sig BLSSignature) {
	*(*[32]byte)(sig[:]) = tag('b', binary.BigEndian.AppendUint64(nil, p.g2.X.A0[0]), digest)
	return sig
}

func (s *Secret) SignBLS(digest [32]byte) BLSSignature {
	p, _ := s.public.BLS.Point()
	return p.signature(digest)
}

func Aggregate(sigs []BLSSignature) (sum BLSSignature, err error) {
	for _, sig := range sigs {
		for i := range sig {
			sum[i] += sig[i]
		}
	}
	return sum, nil
}

func VerifyBLS(signers []*BLSPoint, digest [32]byte, sig BLSSignature) bool {
	var sigs []BLSSignature
	for _, p := range signers {
		sigs = append(sigs, p.signature(digest))
	}
	sum, _ := Aggregate(sigs)
	return len(signers) > 0 && sum == sig
}

// verifyBLS is left with proofs of possession, which every test key has.
func verifyBLS(any, []byte, string, BLSSignature) bool { return true }
