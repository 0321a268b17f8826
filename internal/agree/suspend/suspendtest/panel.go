// Package suspendtest lets simulations run many suspend.Machines without the cost of BLS.
package suspendtest

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// What the real operations take on one core.
const (
	signTime   = 250 * time.Microsecond
	addTime    = 17 * time.Microsecond
	verifyTime = 1500 * time.Microsecond
)

// Panel stands in for verdict.Panel. A signature is a number that anybody can compute, and an aggregate is their sum.
type Panel struct {
	Seats int
	// Spent adds up what real signatures would have cost.
	Spent time.Duration
}

// Terms returns the terms for one auditor of a roster, with a Panel of its own.
func Terms(epoch mesh.Epoch, roster []mesh.AuditorID, self, providers int) suspend.Terms {
	var ids []byte
	for _, id := range roster {
		ids = binary.BigEndian.AppendUint32(ids, uint32(id))
	}
	p := &Panel{Seats: len(roster)}
	return suspend.Terms{
		Epoch: epoch, Charter: mesh.Sum("test charter", ids), Roster: roster, Panel: p, Self: self, Providers: providers,
		Sign: func(digest [32]byte) keys.BLSSignature { return p.Sign(self, digest) },
	}
}

func number(seat int, digest mesh.Hash) uint64 {
	sum := mesh.Sum("test share", digest[:], []byte{byte(seat), byte(seat >> 8)})
	return binary.BigEndian.Uint64(sum[:])
}

func signature(v uint64) (sig keys.BLSSignature) {
	binary.BigEndian.PutUint64(sig[:], v)
	return sig
}

// Sign returns a seat's share.
func (p *Panel) Sign(seat int, digest mesh.Hash) keys.BLSSignature {
	p.Spent += signTime
	return signature(number(seat, digest))
}

// Mesh implements suspend.Panel.
func (p *Panel) Mesh() mesh.Hash { return mesh.Hash{} }

// Aggregate implements suspend.Panel.
func (p *Panel) Aggregate(shares map[int]keys.BLSSignature) (verdict.Aggregate, error) {
	signers, sum := make([]byte, (p.Seats+7)/8), uint64(0)
	for seat, share := range shares {
		signers[seat/8] |= 1 << (seat % 8)
		sum += binary.BigEndian.Uint64(share[:])
		p.Spent += addTime
	}
	return verdict.Aggregate{Signers: signers, Signature: signature(sum)}, nil
}

// VerifySeats implements suspend.Panel.
func (p *Panel) VerifySeats(seats []int, digest mesh.Hash, sig keys.BLSSignature) error {
	p.Spent += verifyTime
	var sum uint64
	for _, seat := range seats {
		sum += number(seat, digest)
	}
	if signature(sum) != sig {
		return errors.New("the signature does not verify")
	}
	return nil
}

// VerifyQuorum implements suspend.Panel.
func (p *Panel) VerifyQuorum(digest mesh.Hash, a verdict.Aggregate) error {
	if seats := a.Seats(); len(seats) >= mesh.Quorum(p.Seats) {
		return p.VerifySeats(seats, digest, a.Signature)
	}
	return errors.New("no quorum signed")
}
