package verdict

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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

// Seats returns the signers' seats in rising order.
func (c *Certificate) Seats() (seats []int) {
	for seat := range 8 * len(c.Signers) {
		if c.Signers[seat/8]>>(seat%8)&1 == 1 {
			seats = append(seats, seat)
		}
	}
	return seats
}

// Write appends the certificate to w.
func (c *Certificate) Write(w *wire.Writer) {
	w.Uint(version)
	w.Uint(uint64(c.Epoch))
	w.Fixed(c.Root[:])
	w.Bytes(c.Signers)
	w.Fixed(c.Signature[:])
}

// ReadCertificate is the inverse of Certificate.Write.
func ReadCertificate(r *wire.Reader) (c Certificate) {
	r.Version(version)
	c.Epoch = mesh.Epoch(r.Uint())
	r.Fixed(c.Root[:])
	c.Signers = slices.Clone(r.Bytes(mesh.MaxAuditors / 8))
	r.Fixed(c.Signature[:])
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

// Panel is a roster that is ready to check signatures. It decodes each key at
// its first use (0.1 ms), so keep it for as long as the charter stands. It is
// safe for concurrent use.
type Panel struct {
	mesh   mesh.Hash
	points []func() (*keys.BLSPoint, error)
}

// NewPanel returns the panel of a roster.
func NewPanel(meshID mesh.Hash, roster mesh.Roster) *Panel {
	p := &Panel{mesh: meshID}
	for _, a := range roster {
		p.points = append(p.points, sync.OnceValues(a.Keys.BLS.Point))
	}
	return p
}

// Prepare decodes all keys now.
func (p *Panel) Prepare() {
	for _, decode := range p.points {
		_, _ = decode() // a bad key is reported when it is used
	}
}

// VerifyShare reports whether share is the signature of one seat. It costs as
// much as Verify, so combine first, and check shares only if that fails.
func (p *Panel) VerifyShare(seat int, epoch mesh.Epoch, root mesh.Hash, share keys.BLSSignature) bool {
	return p.verify([]int{seat}, epoch, root, share) == nil
}

// VerifySum is Verify for any number of signers.
func (p *Panel) VerifySum(c *Certificate) bool {
	return p.verify(c.Seats(), c.Epoch, c.Root, c.Signature) == nil
}

// Combine adds shares, by seat, into a certificate. It does not verify them.
func (p *Panel) Combine(epoch mesh.Epoch, root mesh.Hash, shares map[int]keys.BLSSignature) (Certificate, error) {
	c := Certificate{Epoch: epoch, Root: root, Signers: make([]byte, (len(p.points)+7)/8)}
	for seat := range shares {
		if seat < 0 || seat >= len(p.points) {
			return Certificate{}, fmt.Errorf("a roster of %d has no seat %d", len(p.points), seat)
		}
		c.Signers[seat/8] |= 1 << (seat % 8)
	}
	var err error
	c.Signature, err = keys.Aggregate(slices.Collect(maps.Values(shares)))
	return c, err
}

// Verify checks that a quorum of the panel signed c. It costs about 1.5 ms.
func (p *Panel) Verify(c *Certificate) (err error) {
	n, seats := len(p.points), c.Seats()
	switch {
	case len(c.Signers) != (n+7)/8:
		err = fmt.Errorf("its list of signers is not for a roster of %d", n)
	case len(seats) < mesh.Quorum(n):
		err = fmt.Errorf("%d of %d auditors signed, and a quorum is %d", len(seats), n, mesh.Quorum(n))
	default:
		err = p.verify(seats, c.Epoch, c.Root, c.Signature)
	}
	if err != nil {
		return fmt.Errorf("verdict %d is %w: %w", c.Epoch, ErrUncertified, err)
	}
	return nil
}

func (p *Panel) verify(seats []int, epoch mesh.Epoch, root mesh.Hash, sig keys.BLSSignature) (err error) {
	signers := make([]*keys.BLSPoint, len(seats))
	for i, seat := range seats {
		if seat < 0 || seat >= len(p.points) {
			return fmt.Errorf("a roster of %d has no seat %d", len(p.points), seat)
		}
		if signers[i], err = p.points[seat](); err != nil {
			return err
		}
	}
	if !keys.VerifyBLS(signers, signedDigest(p.mesh, epoch, root), sig) {
		return errors.New("the signature does not verify")
	}
	return nil
}
