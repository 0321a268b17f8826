package waitingrounds

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An adversary holds every liar's key, hears every honest message at once, and
// delivers its own at a moment of its choice.
type adversary struct {
	w     *world
	pens  []*Instance // by liar; used only to sign
	votes map[claim]*bundle
	// complete lists the claims for which it can show a quorum.
	complete []*bundle
	signed   map[ballotFor]*vote
}

type ballotFor struct {
	seat int
	claim
}

func newAdversary(w *world) *adversary {
	a := &adversary{w: w, votes: map[claim]*bundle{}, signed: map[ballotFor]*vote{}}
	for seat := range w.liars {
		a.pens = append(a.pens, w.instance(seat))
	}
	return a
}

func (a *adversary) vote(seat int, c claim) *vote {
	key := ballotFor{seat, c}
	if a.signed[key] == nil {
		a.signed[key] = a.pens[seat].sign(c).vote
	}
	return a.signed[key]
}

// collect adds an honest vote to the liars' own for the same claim.
func (a *adversary) collect(from int, v *vote) {
	b := a.votes[v.claim]
	if b == nil {
		b = &bundle{claim: v.claim}
		for seat := range a.pens {
			b.signers = append(b.signers, signer{seat, a.vote(seat, v.claim).signature})
		}
		a.votes[v.claim] = b
	}
	quorum := mesh.Quorum(len(a.w.nodes))
	if i, known := b.find(from); !known && len(b.signers) < quorum {
		if b.signers = slices.Insert(b.signers, i, signer{from, v.signature}); len(b.signers) == quorum {
			a.complete = append(a.complete, b)
		}
	}
}

func (a *adversary) tell(liar, to int, after time.Duration, m message) {
	data := encodeMessage(m)
	a.w.at(a.w.now+after, func() { a.w.deliver(liar, to, data) })
}

func (a *adversary) proposal(liar int, round uint32, v mesh.Hash) *proposal {
	rank, proof := a.pens[liar].cfg.Secret.Prove(a.pens[liar].lottery(round))
	if !a.pens[liar].wins(rank) {
		return nil
	}
	p := &proposal{round: round, value: v, proof: proof}
	for _, b := range a.complete {
		if b.step == prevoted && b.round < round && b.value == v {
			p.backing = b
		}
	}
	return p
}
