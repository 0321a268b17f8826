package agree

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
	votes map[motion]*bundle
	// complete lists the claims for which it can show a quorum.
	complete []*bundle
	signed   map[ballotFor]*vote
}

type ballotFor struct {
	seat int
	motion
}

func newAdversary(w *world) *adversary {
	a := &adversary{w: w, votes: map[motion]*bundle{}, signed: map[ballotFor]*vote{}}
	for seat := range w.liars {
		a.pens = append(a.pens, w.instance(seat))
	}
	return a
}

func (a *adversary) vote(seat int, c motion) *vote {
	key := ballotFor{seat, c}
	if a.signed[key] == nil {
		a.signed[key] = a.pens[seat].sign(c).vote
	}
	return a.signed[key]
}

// collect adds an honest vote to the liars' own for the same motion.
func (a *adversary) collect(from int, v *vote) {
	b := a.votes[v.motion]
	if b == nil {
		b = &bundle{motion: v.motion}
		for seat := range a.pens {
			b.signers = append(b.signers, signer{seat, a.vote(seat, v.motion).signature})
		}
		a.votes[v.motion] = b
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

// confuse answers each honest status with a random story from each liar: votes
// that flatter the listener or contradict it, false claims, far rounds, hidden
// quorums shown late, and proposals of junk. It withholds decisions for long,
// so that later rounds get their chance to contradict them.
func (a *adversary) confuse(from int, m message) {
	s, ok := m.(*status)
	if !ok || s.decided {
		return
	}
	rng := a.w.rng
	for _, v := range []*vote{s.prevote, s.precommit} {
		if v != nil {
			a.collect(from, v)
		}
	}
	for liar := range a.pens {
		v, after := value(rng.IntN(2)), a.w.upTo(400*time.Millisecond)
		if s.prevote != nil && rng.IntN(4) > 0 {
			v = s.prevote.value
		}
		story := &status{at: position{s.at.round, max(s.at.step, prevoted)}, backed: rng.Uint32N(s.at.round + 2), decided: rng.IntN(20) == 0}
		if rng.IntN(3) > 0 {
			story.prevote = a.vote(liar, motion{prevoted, s.at.round, v})
		}
		if story.at.step == precommitted && rng.IntN(4) == 0 {
			story.precommit = a.vote(liar, motion{precommitted, s.at.round, v})
		}
		if rng.IntN(50) == 0 {
			story = &status{at: position{round: rng.Uint32N(maxRound)}}
		}
		a.tell(liar, from, after, story)
		if claimed := []mesh.Hash{v, {2}}[:rng.IntN(3)]; rng.IntN(2) == 0 {
			a.tell(liar, from, after, &holding{claimed, claimed})
		}
		if s.at.step == waiting && s.at.round > 0 {
			v[0] += byte(rng.IntN(8) / 7)
			if p := a.proposal(liar, s.at.round, v); p != nil {
				a.tell(liar, from, after/2, p)
			}
		}
		if len(a.complete) > 0 && rng.IntN(8) == 0 {
			b := a.complete[rng.IntN(len(a.complete))]
			if b.step == precommitted {
				after += a.w.upTo(20 * time.Second)
			}
			a.tell(liar, from, after, b)
		}
	}
}

// decisions returns every value for which a quorum of precommits exists,
// whether or not any honest auditor has seen it.
func (a *adversary) decisions() (values []mesh.Hash) {
	for _, b := range a.complete {
		if b.step == precommitted && !slices.Contains(values, b.value) {
			values = append(values, b.value)
		}
	}
	return values
}
