// Package keys gives each party three keys from one seed: Ed25519 for
// messages, ECVRF for secret choices, and BLS for verdict certificates.
package keys

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Secret holds a party's private keys.
type Secret struct {
	seed   [32]byte
	sign   voi.PrivateKey
	vrf    voi.PrivateKey
	bls    *big.Int
	public Public
}

// Public holds the public halves. Only auditors use VRF, BLS and Possession.
type Public struct {
	Sign       SignKey      `json:"sign"`
	VRF        VRFKey       `json:"vrf"`
	BLS        BLSKey       `json:"bls"`
	Possession BLSSignature `json:"possession"`
}

// Generate returns fresh keys.
func Generate() *Secret {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return FromSeed(seed)
}

// FromSeed derives all three keys. It costs about a millisecond.
func FromSeed(seed [32]byte) *Secret {
	s := &Secret{
		seed: seed,
		sign: voi.NewKeyFromSeed(derive(seed, "sign", 32)),
		vrf:  voi.NewKeyFromSeed(derive(seed, "vrf", 32)),
	}
	s.public.Sign = SignKey(s.sign[32:])
	s.public.VRF = VRFKey(s.vrf[32:])
	s.initBLS(derive(seed, "bls", 48))
	return s
}

func derive(seed [32]byte, purpose string, size int) []byte {
	key, err := hkdf.Key(sha256.New, seed[:], nil, "auditmesh/1/key/"+purpose, size)
	if err != nil {
		panic(err) // only for sizes far above ours
	}
	return key
}

// Public returns the public keys.
func (s *Secret) Public() Public { return s.public }

// TLSKey returns the signing key in the form that crypto/tls takes.
func (s *Secret) TLSKey() ed25519.PrivateKey { return ed25519.PrivateKey(s.sign) }

// Check reports whether the BLS key is valid and its owner holds the secret.
// Without that, one auditor could pick a key that cancels the others'.
func (p Public) Check() error {
	key, err := p.BLS.Point()
	if err != nil {
		return err
	}
	if !verifyBLS(&key.g2, p.BLS[:], possessionSuite, p.Possession) {
		return errors.New("the proof of possession does not match the BLS key")
	}
	return nil
}

// CheckCurve refuses a signing or VRF key that is no point of the curve, or one
// of small order, for which anyone can sign.
func (p Public) CheckCurve() error {
	for _, key := range []curve.CompressedEdwardsY{curve.CompressedEdwardsY(p.Sign), curve.CompressedEdwardsY(p.VRF)} {
		if !hasLargeOrder(key) {
			return fmt.Errorf("key %x is invalid or of small order; make keys with \"auditmesh keys\"", key[:])
		}
	}
	return nil
}

func hasLargeOrder(key curve.CompressedEdwardsY) bool {
	point, err := curve.NewEdwardsPoint().SetCompressedY(&key)
	return err == nil && !point.IsSmallOrder()
}

// Write appends the keys to w.
func (p Public) Write(w *wire.Writer) {
	w.Fixed(p.Sign[:])
	w.Fixed(p.VRF[:])
	w.Fixed(p.BLS[:])
	w.Fixed(p.Possession[:])
}

// ReadPublic is the inverse of Public.Write.
func ReadPublic(r *wire.Reader) (p Public) {
	r.Fixed(p.Sign[:])
	r.Fixed(p.VRF[:])
	r.Fixed(p.BLS[:])
	r.Fixed(p.Possession[:])
	return p
}

type (
	// SignKey is an Ed25519 public key.
	SignKey [32]byte
	// Signature is an Ed25519 signature.
	Signature [64]byte
	// VRFKey is an ECVRF-EDWARDS25519-SHA512-ELL2 public key.
	VRFKey [32]byte
	// VRFProof proves one VRF output.
	VRFProof [ecvrf.ProofSize]byte
)

// zip215 fixes which edge cases verify, so that every auditor, and both single
// and batched verification, accept exactly the same signatures.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Sign signs a digest, which must come from a hash with its own domain.
func (s *Secret) Sign(digest [32]byte) Signature { return Signature(voi.Sign(s.sign, digest[:])) }

// Verify reports whether sig is valid for digest under k, as the released formats define it.
// Anyone can sign for a key of small order, so use Authenticates for a provider's key or a stranger's.
func (k SignKey) Verify(digest [32]byte, sig Signature) bool {
	return voi.VerifyWithOptions(k[:], digest[:], sig[:], zip215)
}

// Authenticates is Verify, but refuses every key of small order.
// One of those is all zeros, which the catalog lists for a provider that has no key.
func (k SignKey) Authenticates(digest [32]byte, sig Signature) bool {
	return hasLargeOrder(curve.CompressedEdwardsY(k)) && k.Verify(digest, sig)
}

// A Check asks whether Key signed Digest.
type Check struct {
	Key       SignKey
	Digest    [32]byte
	Signature Signature
}

// expanded keeps the keys that VerifyAll met last, ready for use. They are a
// roster's and a few clients', so nearly all come again.
var expanded = cache.NewVerifier(cache.NewLRUCache(2048))

// VerifyAll gives Verify's answer for each check, in about half the time.
func VerifyAll(checks []Check) (all bool, each []bool) {
	if len(checks) == 0 {
		return true, nil
	}
	v := voi.NewBatchVerifierWithCapacity(len(checks))
	for i := range checks {
		c := &checks[i]
		expanded.AddWithOptions(v, c.Key[:], c.Digest[:], c.Signature[:], zip215)
	}
	return v.Verify(nil)
}

// Prove returns the one output that s has for input, and its proof. Nobody
// else can predict the output, and s cannot choose it.
func (s *Secret) Prove(input [32]byte) (output [32]byte, proof VRFProof) {
	proof = VRFProof(ecvrf.Prove(s.vrf, input[:]))
	output, _ = proof.Output()
	return output, proof
}

// Verify returns the output that proof shows for input under k.
func (k VRFKey) Verify(input [32]byte, proof VRFProof) (output [32]byte, ok bool) {
	ok, beta := ecvrf.Verify(k[:], proof[:], input[:])
	copy(output[:], beta)
	return output, ok
}

// Output returns the output of a proof that was verified earlier: the first 32
// bytes of the VRF's hash.
func (p VRFProof) Output() (output [32]byte, ok bool) {
	beta, err := ecvrf.ProofToHash(p[:])
	copy(output[:], beta)
	return output, err == nil
}
