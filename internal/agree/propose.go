package agree

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// proposersPerRound is how many credentials win in an average round. With a third
// of the roster dead, no live auditor wins in about one round in 3,000.
const proposersPerRound = 12

// A credential is an auditor's draw in a round's lottery. Nobody can choose their
// rank or know another's in advance, so the best is honest two times in three.
type credential struct {
	round uint32
	rank  mesh.Hash // the lowest is best
	proof keys.VRFProof
}

// A proposal suggests a value for a round. It is not signed: it is never
// passed on, and safety does not depend on it.
type proposal struct {
	round   uint32
	value   mesh.Hash
	proof   keys.VRFProof
	backing *bundle // prevotes for value in an earlier round, or nil
}

// proposalsPerSeat lets a proposer replace its first proposal once: its offer by a
// value that has become common, or what it sent ahead by what it knows as the round begins.
const proposalsPerSeat = 2

// A draw is the lottery and the proposals of one round. That of round 1 begins
// in round 0, so that its values can spread as soon as round 0 is in trouble.
type draw struct {
	round          uint32
	candidates     []*candidate // best first
	heard          []uint8      // by seat: how many proposals have been examined
	proposed       *proposal    // our latest
	firm           bool         // it needs no replacing
	credential     *credential  // ours for this round, once drawn
	nextCredential *credential  // ours for the next
	early          *proposal    // ours, if it was sent before the round
	nextProposal   *proposal    // ours for the next, if it has been sent
}

// A candidate is a proposal with a winning credential.
type candidate struct {
	rank  mesh.Hash
	value mesh.Hash
	from  int
	// backed is the recency of the backing that it came with. backing is that, verified, if it matters.
	backed  uint32
	backing *bundle
	fetch   chase
	widely  bool // it is being fetched from its holders too
}

func (in *Instance) lottery(round uint32) mesh.Hash { return in.digest("1/proposer", round, nil) }

func (in *Instance) wins(rank mesh.Hash) bool {
	share := uint64(binary.BigEndian.Uint32(rank[:])) * uint64(len(in.peers))
	return share <= proposersPerRound*math.MaxUint32
}

// credentialFor returns our credential for a round, drawing it into slot only once.
func (in *Instance) credentialFor(round uint32, slot **credential) *credential {
	if *slot == nil || (*slot).round != round {
		rank, proof := in.cfg.Secret.Prove(in.lottery(round))
		*slot = &credential{round, rank, proof}
	}
	return *slot
}

// propose suggests a value if our credential wins: our choice, or until we have one, our offer.
func (in *Instance) propose() {
	d := &in.draw
	if d.firm || in.backedThisRound() {
		return
	}
	p := proposal{round: d.round}
	switch choice := in.ownChoice(); {
	case choice != nil && in.at.round > 0:
		p.value, p.backing, d.firm = *choice, in.backing, true
	case d.proposed == nil && in.ifHeld(in.offer) != nil:
		p.value = in.firstProposal()
	default:
		return
	}
	if d.proposed != nil && p.backing == nil && slices.Contains(in.common, d.proposed.value) {
		return
	}
	t := in.credentialFor(d.round, &d.credential)
	if p.proof = t.proof; !in.wins(t.rank) {
		d.firm = true
		return
	}
	d.proposed = &p
	if d.early == nil || *d.early != p {
		in.send(Everyone, d.proposed)
	}
	in.nominate(&candidate{rank: t.rank, value: p.value, from: in.cfg.Seat, backed: p.backing.recency(), backing: p.backing})
}

// proposeAhead sends our proposal for the next round as we give this one up, so
// that whoever has heard a quorum give up has their proposals too.
func (in *Instance) proposeAhead() {
	d, choice := &in.draw, in.ownChoice()
	if d.nextProposal != nil || in.precommit != nil || choice == nil {
		return
	}
	if t := in.credentialFor(d.round+1, &d.nextCredential); in.wins(t.rank) {
		d.nextProposal = &proposal{round: t.round, value: *choice, proof: t.proof, backing: in.backing}
		in.send(Everyone, d.nextProposal)
	}
}

// hearProposal examines a seat's first proposals in this draw, and puts one for
// a later round aside.
func (in *Instance) hearProposal(from int, p *proposal) error {
	d := &in.draw
	if p.round > d.round {
		in.peers[from].proposal = p
		return nil
	}
	repeat := func(c *candidate) bool {
		return c.from == from && c.value == p.value && c.backed == p.backing.recency()
	}
	if p.round < d.round || in.decision != nil || d.heard[from] == proposalsPerSeat || slices.ContainsFunc(d.candidates, repeat) {
		return nil
	}
	d.heard[from]++
	rank, ok := in.cfg.Roster[from].Keys.VRF.Verify(in.lottery(p.round), p.proof)
	if !ok || !in.wins(rank) {
		return ErrForged
	}
	backing, err := in.usableBacking(p.backing)
	if err == nil {
		in.nominate(&candidate{rank: rank, value: p.value, from: from, backed: p.backing.recency(), backing: backing})
	}
	return err
}

// usableBacking returns a verified bundle with the same motion as b, or nil if
// b is too old to matter.
func (in *Instance) usableBacking(b *bundle) (*bundle, error) {
	switch {
	case b == nil:
		return nil, nil
	case in.backing != nil && in.backing.motion == b.motion:
		return in.backing, nil
	case b.recency() <= in.cur.known.backing.recency() && in.heeded(b.value) && in.mayPrevote(b.value, nil) == in.mayPrevote(b.value, b):
		return nil, nil
	}
	if err := in.verifyBundle(b); err != nil {
		return nil, err
	}
	in.learn(b)
	return b, nil
}

func (in *Instance) nominate(c *candidate) {
	i, second := slices.BinarySearchFunc(in.draw.candidates, c, func(a, b *candidate) int {
		return bytes.Compare(a.rank[:], b.rank[:])
	})
	// A second proposal replaces the first. But values often become common together,
	// and in the round in which they do the first is as good.
	if second && c.backed == 0 && in.stillSpreading() {
		i++
	}
	in.draw.candidates = slices.Insert(in.draw.candidates, i, c)
}
