package waitingrounds

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// proposersPerRound is how many tickets win in an average round. With a third
// of the roster dead, no live auditor wins in about one round in 3,000.
const proposersPerRound = 12

// A ticket is an auditor's draw in a round's lottery. Nobody can choose their
// rank or know another's in advance, so the best is honest two times in three.
type ticket struct {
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

// A candidate is a proposal with a winning ticket that our lock allows.
type candidate struct {
	rank  mesh.Hash
	value mesh.Hash
	from  int
	// backing is the verified quorum of prevotes that came with it, if that matters.
	backing *bundle
	fetch   chase
}

func (in *Instance) lottery(round uint32) mesh.Hash { return in.digest("1/proposer", round, nil) }

func (in *Instance) wins(rank mesh.Hash) bool {
	share := uint64(binary.BigEndian.Uint32(rank[:])) * uint64(len(in.peers))
	return share <= proposersPerRound*math.MaxUint32
}

// ticketFor returns our ticket for a round, drawing it into slot only once.
func (in *Instance) ticketFor(round uint32, slot **ticket) *ticket {
	if *slot == nil || (*slot).round != round {
		rank, proof := in.cfg.Secret.Prove(in.lottery(round))
		*slot = &ticket{round, rank, proof}
	}
	return *slot
}

// propose suggests our own choice, once a round, if our ticket wins.
func (in *Instance) propose() {
	if in.at.round == 0 || in.cur.proposed != nil || in.backedThisRound() {
		return
	}
	t, value := in.ticketFor(in.at.round, &in.cur.ticket), in.ownChoice()
	if value == nil || !in.wins(t.rank) {
		return
	}
	in.cur.proposed = &proposal{round: in.at.round, value: *value, proof: t.proof, backing: in.backing}
	in.send(Everyone, in.cur.proposed)
	in.nominate(&candidate{rank: t.rank, value: *value, from: in.cfg.Seat})
}

// hearProposal examines a seat's first proposal in this round, and puts one
// for a later round aside.
func (in *Instance) hearProposal(from int, p *proposal) error {
	if p.round > in.at.round {
		in.peers[from].proposal = p
		return nil
	}
	if p.round < in.at.round || in.at.step != waiting || in.decision != nil || in.cur.considered[from] {
		return nil
	}
	in.cur.considered[from] = true
	rank, ok := in.cfg.Roster[from].Keys.VRF.Verify(in.lottery(p.round), p.proof)
	if !ok || !in.wins(rank) {
		return ErrForged
	}
	backing, err := in.usableBacking(p.backing)
	if err != nil {
		return err
	}
	if in.mayPrevote(p.value, backing) {
		in.nominate(&candidate{rank: rank, value: p.value, from: from, backing: backing})
	}
	return nil
}

// usableBacking returns a verified bundle with the same claim as b, or nil if
// b is too old to matter.
func (in *Instance) usableBacking(b *bundle) (*bundle, error) {
	switch {
	case b == nil:
		return nil, nil
	case in.backing != nil && in.backing.claim == b.claim:
		return in.backing, nil
	case !in.isNews(b.claim) && in.mayPrevote(b.value, nil) == in.mayPrevote(b.value, b):
		return nil, nil
	}
	if err := in.verifyBundle(b); err != nil {
		return nil, err
	}
	in.learn(b)
	return b, nil
}

func (in *Instance) nominate(c *candidate) {
	i, _ := slices.BinarySearchFunc(in.cur.candidates, c, func(a, b *candidate) int {
		return bytes.Compare(a.rank[:], b.rank[:])
	})
	in.cur.candidates = slices.Insert(in.cur.candidates, i, c)
}

// bestHeld returns the best proposal that this auditor holds. A proposer that
// withholds its value thus costs some waiting, but not the round.
func (in *Instance) bestHeld() *mesh.Hash {
	for _, c := range in.cur.candidates {
		if in.cfg.Holds(c.value) {
			return &c.value
		}
	}
	return nil
}
