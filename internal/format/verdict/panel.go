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

// Aggregate is the sum of several seats' signatures on one digest.
type Aggregate struct {
	Signers   []byte // seat i is bit i%8 of byte i/8
	Signature keys.BLSSignature
}

// Seats returns the signers' seats in rising order.
func (a Aggregate) Seats() (seats []int) {
	for seat := range 8 * len(a.Signers) {
		if a.Signers[seat/8]>>(seat%8)&1 == 1 {
			seats = append(seats, seat)
		}
	}
	return seats
}

// Write appends the aggregate to w.
func (a Aggregate) Write(w *wire.Writer) {
	w.Bytes(a.Signers)
	w.Fixed(a.Signature[:])
}

// ReadAggregate is the inverse of Aggregate.Write.
func ReadAggregate(r *wire.Reader) (a Aggregate) {
	a.Signers = slices.Clone(r.Bytes(mesh.MaxAuditors / 8))
	r.Fixed(a.Signature[:])
	return a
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

// Mesh returns the fingerprint of the panel's mesh.
func (p *Panel) Mesh() mesh.Hash { return p.mesh }

// Aggregate adds up shares, by seat. It does not verify them.
func (p *Panel) Aggregate(shares map[int]keys.BLSSignature) (Aggregate, error) {
	signers := make([]byte, (len(p.points)+7)/8)
	for seat := range shares {
		if seat < 0 || seat >= len(p.points) {
			return Aggregate{}, fmt.Errorf("a roster of %d has no seat %d", len(p.points), seat)
		}
		signers[seat/8] |= 1 << (seat % 8)
	}
	sum, err := keys.Aggregate(slices.Collect(maps.Values(shares)))
	return Aggregate{signers, sum}, err
}

// VerifyQuorum checks that a quorum of the panel signed digest. It costs about 1.5 ms.
func (p *Panel) VerifyQuorum(digest mesh.Hash, a Aggregate) error {
	n, seats := len(p.points), a.Seats()
	switch {
	case len(a.Signers) != (n+7)/8:
		return fmt.Errorf("its list of signers is not for a roster of %d", n)
	case len(seats) < mesh.Quorum(n):
		return fmt.Errorf("%d of %d auditors signed, and a quorum is %d", len(seats), n, mesh.Quorum(n))
	}
	return p.VerifySeats(seats, digest, a.Signature)
}

// VerifySeats checks that sig is the sum of the seats' signatures on digest.
func (p *Panel) VerifySeats(seats []int, digest mesh.Hash, sig keys.BLSSignature) (err error) {
	signers := make([]*keys.BLSPoint, len(seats))
	for i, seat := range seats {
		if seat < 0 || seat >= len(p.points) {
			return fmt.Errorf("a roster of %d has no seat %d", len(p.points), seat)
		}
		if signers[i], err = p.points[seat](); err != nil {
			return err
		}
	}
	if !keys.VerifyBLS(signers, digest, sig) {
		return errors.New("the signature does not verify")
	}
	return nil
}
