package verdict

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// ErrUncertified is wrapped by errors for a verdict that no quorum signed.
var ErrUncertified = errors.New("not certified")

// Certificate is a quorum's signature on the root of an epoch's verdict. It
// takes about 125 bytes with 300 auditors.
type Certificate struct {
	Epoch     mesh.Epoch
	Root      mesh.Hash
	Signers   []byte // seat i is bit i%8 of byte i/8
	Signature keys.BLSSignature
}

func (c *Certificate) aggregate() Aggregate { return Aggregate{c.Signers, c.Signature} }

// Seats returns the signers' seats in rising order.
func (c *Certificate) Seats() []int { return c.aggregate().Seats() }

// Write appends the certificate to w.
func (c *Certificate) Write(w *wire.Writer) {
	w.Uint(version)
	w.Uint(uint64(c.Epoch))
	w.Fixed(c.Root[:])
	c.aggregate().Write(w)
}

// ReadCertificate is the inverse of Certificate.Write.
func ReadCertificate(r *wire.Reader) (c Certificate) {
	r.Version(version)
	c.Epoch = mesh.Epoch(r.Uint())
	r.Fixed(c.Root[:])
	sum := ReadAggregate(r)
	c.Signers, c.Signature = sum.Signers, sum.Signature
	return c
}

// Sign returns one auditor's share of a certificate. An auditor signs at most
// one root an epoch.
func Sign(secret *keys.Secret, meshID mesh.Hash, epoch mesh.Epoch, root mesh.Hash) keys.BLSSignature {
	return secret.SignBLS(signedDigest(meshID, epoch, root))
}

func signedDigest(meshID mesh.Hash, epoch mesh.Epoch, root mesh.Hash) mesh.Hash {
	var w wire.Writer
	w.Uint(uint64(epoch))
	return mesh.Sum("certificate", meshID[:], root[:], w.Buf)
}

// VerifyShare reports whether share is the signature of one seat. It costs as
// much as Verify, so combine first, and check shares only if that fails.
func (p *Panel) VerifyShare(seat int, epoch mesh.Epoch, root mesh.Hash, share keys.BLSSignature) bool {
	return p.VerifySeats([]int{seat}, signedDigest(p.mesh, epoch, root), share) == nil
}

// VerifySum is Verify for any number of signers.
func (p *Panel) VerifySum(c *Certificate) bool {
	return p.VerifySeats(c.Seats(), signedDigest(p.mesh, c.Epoch, c.Root), c.Signature) == nil
}

// Combine adds shares, by seat, into a certificate. It does not verify them.
func (p *Panel) Combine(epoch mesh.Epoch, root mesh.Hash, shares map[int]keys.BLSSignature) (Certificate, error) {
	sum, err := p.Aggregate(shares)
	return Certificate{epoch, root, sum.Signers, sum.Signature}, err
}

// Verify checks that a quorum of the panel signed c. It costs about 1.5 ms.
func (p *Panel) Verify(c *Certificate) error {
	if err := p.VerifyQuorum(signedDigest(p.mesh, c.Epoch, c.Root), c.aggregate()); err != nil {
		return fmt.Errorf("verdict %d is %w: %w", c.Epoch, ErrUncertified, err)
	}
	return nil
}
