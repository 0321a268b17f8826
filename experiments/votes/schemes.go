package main

import (
	"slices"

	"github.com/auditmesh/auditmesh/experiments/internal/rig"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

type ballot struct {
	seat      int
	signature []byte
}

// A proof is a quorum's signatures, end to end or added up.
type proof struct {
	seats      []int
	signatures []byte
}

// A scheme is a kind of signature.
type scheme interface {
	sign(n *node, digest mesh.Hash) ballot
	// counter returns a function that takes ballots until it can return a checked proof.
	counter(digest mesh.Hash) func(ballot) *proof
	verify(digest mesh.Hash, p *proof) bool
}

// ed checks each vote as it comes, as package agree does.
type ed struct{ *world }

func (ed) sign(n *node, digest mesh.Hash) ballot {
	signature := n.secret.Sign(digest)
	return ballot{n.seat, signature[:]}
}

func (s ed) counter(digest mesh.Hash) func(ballot) *proof {
	p := &proof{}
	return func(b ballot) *proof {
		if s.nodes[b.seat].secret.Public().Sign.Verify(digest, keys.Signature(b.signature)) {
			p.seats, p.signatures = append(p.seats, b.seat), append(p.signatures, b.signature...)
		}
		if len(p.seats) < s.quorum {
			return nil
		}
		return p
	}
}

func (s ed) verify(digest mesh.Hash, p *proof) bool {
	claims := make([]keys.Check, len(p.seats))
	for i, seat := range p.seats {
		signature := keys.Signature(p.signatures[i*len(keys.Signature{}):])
		claims[i] = keys.Check{Key: s.nodes[seat].secret.Public().Sign, Digest: digest, Signature: signature}
	}
	ok, _ := keys.VerifyAll(claims)
	return ok
}

// bls checks the sum, and each vote only once a sum has failed, as package replica does.
type bls struct{ *world }

func (bls) sign(n *node, digest mesh.Hash) ballot {
	signature := n.secret.SignBLS(digest)
	return ballot{n.seat, signature[:]}
}

func (s bls) counter(digest mesh.Hash) func(ballot) *proof {
	var ballots []ballot
	wary := false
	bad := func(b ballot) bool { return !s.verify(digest, &proof{[]int{b.seat}, b.signature}) }
	return func(b ballot) *proof {
		if !wary || !bad(b) {
			ballots = append(ballots, b)
		}
		if len(ballots) < s.quorum {
			return nil
		}
		if p := sum(ballots); s.verify(digest, p) {
			return p
		}
		ballots, wary = slices.DeleteFunc(ballots, bad), true
		return nil
	}
}

func sum(ballots []ballot) *proof {
	p, signatures := &proof{}, make([]keys.BLSSignature, len(ballots))
	for i, b := range ballots {
		p.seats, signatures[i] = append(p.seats, b.seat), keys.BLSSignature(b.signature)
	}
	total := rig.Must(keys.Aggregate(signatures))
	p.signatures = total[:]
	return p
}

func (s bls) verify(digest mesh.Hash, p *proof) bool {
	points := make([]*keys.BLSPoint, len(p.seats))
	for i, seat := range p.seats {
		points[i] = s.nodes[seat].point
	}
	return keys.VerifyBLS(points, digest, keys.BLSSignature(p.signatures))
}
