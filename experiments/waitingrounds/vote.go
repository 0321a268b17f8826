package waitingrounds

import (
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A claim is what a vote says: a prevote or a precommit for a value in a round.
type claim struct {
	step  step // the step that casting it leads to
	round uint32
	value mesh.Hash
}

// A vote is a signed claim. Its signer is known from the context.
type vote struct {
	claim
	signature keys.Signature
}

// A verifiedVote is a vote whose signature is known to be its seat's. Only
// sign and verify make one, and nothing else can be tallied.
type verifiedVote struct {
	seat int
	*vote
}

// A bundle is a quorum of votes for one claim, which convinces anyone. Prevotes
// make a backing, and precommits a decision.
type bundle struct {
	claim
	signers []signer // by rising seat
}

type signer struct {
	seat      int
	signature keys.Signature
}

func (b *bundle) find(seat int) (int, bool) {
	return slices.BinarySearchFunc(b.signers, seat, func(s signer, seat int) int { return s.seat - seat })
}

func (b *bundle) signedBy(seat int) bool {
	_, ok := b.find(seat)
	return ok
}

// A tally counts one step of one round, and only a seat's first vote in it.
type tally struct {
	counted map[int]bool
	byValue map[mesh.Hash]*bundle
	most    int
}

// digest binds a purpose to this mesh, this epoch and a round.
func (in *Instance) digest(domain string, round uint32, rest []byte) mesh.Hash {
	var numbers [12]byte
	binary.BigEndian.PutUint64(numbers[:], uint64(in.cfg.Epoch))
	binary.BigEndian.PutUint32(numbers[8:], round)
	return mesh.Sum(domain, in.cfg.Mesh[:], numbers[:], rest)
}

func (in *Instance) voteDigest(c claim) mesh.Hash {
	if c.step == prevoted {
		return in.digest("1/prevote", c.round, c.value[:])
	}
	return in.digest("1/precommit", c.round, c.value[:])
}

func (in *Instance) sign(c claim) verifiedVote {
	return verifiedVote{in.cfg.Seat, &vote{c, in.cfg.Secret.Sign(in.voteDigest(c))}}
}

func (in *Instance) verify(seat int, v *vote) (verifiedVote, error) {
	if !in.cfg.Roster[seat].Keys.Sign.Verify(in.voteDigest(v.claim), v.signature) {
		return verifiedVote{}, ErrForged
	}
	return verifiedVote{seat, v}, nil
}

// verifyBundle checks the signatures. Decoding has checked that they are a
// quorum of distinct seats.
func (in *Instance) verifyBundle(b *bundle) error {
	digest := in.voteDigest(b.claim)
	claims := make([]keys.Check, len(b.signers))
	for i, s := range b.signers {
		claims[i] = keys.Check{Key: in.cfg.Roster[s.seat].Keys.Sign, Digest: digest, Signature: s.signature}
	}
	if ok, _ := keys.VerifyAll(claims); !ok {
		return ErrForged
	}
	return nil
}

// countVotes tallies the votes in a status for this round. It checks no
// signature once a step has its quorum.
func (in *Instance) countVotes(from int, s *status) error {
	for _, v := range []*vote{s.prevote, s.precommit} {
		if v == nil || !in.isNews(v.claim) || in.cur.tallies[v.step].counted[from] {
			continue
		}
		verified, err := in.verify(from, v)
		if err != nil {
			return err
		}
		in.tally(verified)
	}
	return nil
}

func (in *Instance) tally(v verifiedVote) {
	t := &in.cur.tallies[v.step]
	if t.counted == nil {
		t.counted, t.byValue = map[int]bool{}, map[mesh.Hash]*bundle{}
	}
	b := t.byValue[v.value]
	if b == nil {
		b = &bundle{claim: v.claim}
		t.byValue[v.value] = b
	}
	if t.counted[v.seat] || len(b.signers) == in.quorum {
		return
	}
	t.counted[v.seat] = true
	i, _ := b.find(v.seat)
	b.signers = slices.Insert(b.signers, i, signer{v.seat, v.signature})
	t.most = max(t.most, len(b.signers))
	if v.step == prevoted {
		in.follow(b)
	}
	if len(b.signers) == in.quorum {
		in.learn(b)
	}
}
