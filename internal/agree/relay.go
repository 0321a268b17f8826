package agree

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/fan"
)

// Tendermint assumes that what one honest auditor has seen, all soon will.
// Relaying every vote would cost n times the traffic. Instead each auditor
// repeats a short status that says what it can prove, and peers ask for it.

// chaseFan is how a chase widens: 2, 8, 32 and then 64 seats at a time.
var chaseFan = fan.Rule{First: 2, Growth: 3, Most: 64}

// A chase asks for something that several seats claim to have, until it is dropped.
type chase struct {
	begun      bool
	next       time.Duration
	unanswered int // the widths of the attempts so far
	cursor     fan.Cursor
}

// pursue calls ask for the next few seats that have the thing, if it is time.
func (in *Instance) pursue(c *chase, has func(seat int) bool, ask func(seat int)) {
	if !c.begun {
		c.begun, c.cursor, c.next = true, fan.Cursor(in.cfg.Seat), in.now
	}
	if !in.due(c.next) {
		return
	}
	width := chaseFan.Width(c.unanswered)
	eligible := func(seat int) bool { return seat != in.cfg.Seat && !in.peers[seat].forged && has(seat) }
	for _, seat := range c.cursor.Pick(len(in.peers), width, eligible) {
		ask(seat)
	}
	c.unanswered += width
	c.next = in.now + min(2*in.patience, in.cfg.Timing.Resend)
	in.due(c.next)
}

// chaseMissing asks for the values and proofs that this auditor needs next.
func (in *Instance) chaseMissing() {
	if in.decision != nil {
		in.wantValueOf(in.decision, &in.fetch)
		return
	}
	if in.backing != nil {
		in.wantValueOf(in.backing, &in.fetch)
	} else if in.spreading {
		in.wantContender()
	}
	if in.rumoured {
		in.pursue(&in.pull,
			func(seat int) bool { return in.peers[seat].status.decided },
			func(seat int) { in.send(seat, ask{}) })
	}
	if in.at.step != waiting && in.spreading {
		in.askForBacking()
	}
}

// wantValueOf fetches a bundle's value. Its signers include an honest holder,
// but may be mostly auditors that voted without it. So those that claim it are asked first.
func (in *Instance) wantValueOf(b *bundle, c *chase) {
	if in.cfg.Holds(b.value) {
		return
	}
	anySigner := in.support[b.value].held <= in.faulty || chaseFan.Width(c.unanswered) == chaseFan.Most
	in.wantFrom(c, b.value, func(seat int) bool { return in.claimsToHold(seat, b.value) || anySigner && b.signedBy(seat) })
}

// wantFrom chases a value among the seats that may have it.
func (in *Instance) wantFrom(c *chase, value mesh.Hash, has func(seat int) bool) {
	in.pursue(c, has, func(seat int) { in.out.Want = append(in.out.Want, Want{value, seat}) })
}

// askForBacking is for a proposer of the next round. Only a proposal backed as
// recently as every honest lock gets every honest prevote. So it asks everyone in
// advance, and in case that was lost, again those that claim a later backing than its own.
func (in *Instance) askForBacking() {
	next := &in.draw.nextCredential
	if in.at.round == 0 {
		next = &in.draw.credential
	}
	if in.backedThisRound() || !in.wins(in.credentialFor(in.at.round+1, next).rank) {
		return
	}
	if !in.cur.asked {
		in.cur.asked = true
		in.send(Everyone, ask{})
	}
	if in.at.step != precommitted || in.cur.quorumAt == never {
		return
	}
	for seat := range in.peers {
		if p := &in.peers[seat]; p.status.backed > in.backing.recency() && !p.forged && in.now >= p.askAt {
			p.askAt = in.now + in.cfg.Timing.Resend
			in.send(seat, ask{})
		}
	}
}

func (in *Instance) hearAsk(from int) {
	if in.started && !slices.Contains(in.askers, from) {
		in.askers = append(in.askers, from)
	}
}

// answerAsks sends the strongest proof held to those who asked and lack it. While
// a round may still succeed, they are about to find its backing by themselves.
// The answer is far larger than the question, so each seat gets only a few a second.
func (in *Instance) answerAsks(roundOver bool) {
	b := in.strongest()
	if b == nil {
		return
	}
	in.askers = slices.DeleteFunc(in.askers, func(seat int) bool {
		p := &in.peers[seat]
		passed := p.status.at.compare(position{b.round, precommitted}) >= 0
		lacks := in.decision != nil || p.status.backed < in.backing.recency() && (roundOver || passed || b.round < in.at.round)
		if !lacks || !in.due(p.answerAt) {
			return false
		}
		p.answerAt = in.now + in.cfg.Timing.Resend/2
		in.send(seat, b)
		return true
	})
}

func (in *Instance) strongest() *bundle {
	if in.decision != nil {
		return in.decision
	}
	return in.backing
}

func (in *Instance) hearBundle(b *bundle) error {
	if !in.isNews(b.motion) {
		return nil
	}
	if err := in.verifyBundle(b); err != nil {
		return err
	}
	in.learn(b)
	return nil
}

func (in *Instance) status() status {
	return status{at: in.at, prevote: in.prevote, precommit: in.precommit, backed: in.backing.recency(), decided: in.decision != nil}
}

// recency returns 1 + the round of a backing, or 0 if there is none.
func (b *bundle) recency() uint32 {
	if b == nil {
		return 0
	}
	return b.round + 1
}

// Greet sends a seat that has just connected what it may have missed.
func (in *Instance) Greet(seat int) Effects {
	if !in.running {
		return Effects{}
	}
	s := in.status()
	send := []Envelope{envelope(seat, &s)}
	if in.spreading {
		send = append(send, envelope(seat, in.ownHolding()))
	}
	if in.draw.proposed != nil && in.decision == nil {
		send = append(send, envelope(seat, in.draw.proposed))
	}
	return Effects{Send: send}
}

func (in *Instance) resendGap() time.Duration {
	return max(in.cfg.Timing.Resend, mesh.BroadcastGap(len(in.peers)))
}

// transmit sends our status when it has changed, and again after a silence.
// The interval does not grow, so voting resumes promptly after any outage.
func (in *Instance) transmit() {
	repeat := in.due(in.resendAt) && !in.announce
	if !repeat && !in.announce {
		return
	}
	s := in.status()
	in.send(Everyone, &s)
	in.announce, in.resendAt = false, in.now+in.resendGap()
	in.due(in.resendAt)
	if !repeat || in.draw.proposed == nil || in.decision != nil {
		return
	}
	for seat := range in.peers {
		if seat != in.cfg.Seat && in.peers[seat].status.at == (position{round: in.at.round}) {
			in.send(seat, in.draw.proposed)
		}
	}
}
