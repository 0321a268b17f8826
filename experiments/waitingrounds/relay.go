package waitingrounds

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Tendermint assumes that what one honest auditor has seen, all soon will.
// Relaying every vote would cost n times the traffic. Instead each auditor
// repeats a short status that says what it can prove, and peers ask for it.

// maxFanOut caps how many seats are asked for one thing at a time.
const maxFanOut = 64

// A chase asks for something that several seats claim to have. Each attempt
// asks more of them, so liars that claim and never deliver cost little time,
// and honest ones few duplicates.
type chase struct {
	next   time.Duration
	fanOut int
	cursor int
}

// pursue calls ask for the next few seats that have the thing, if it is time.
func (in *Instance) pursue(c *chase, has func(seat int) bool, ask func(seat int)) {
	if c.fanOut == 0 {
		c.fanOut, c.cursor, c.next = 2, in.cfg.Seat, in.now
	}
	if !in.due(c.next) {
		return
	}
	asked := 0
	for range in.peers {
		c.cursor = (c.cursor + 1) % len(in.peers)
		if c.cursor == in.cfg.Seat || in.peers[c.cursor].forged || !has(c.cursor) {
			continue
		}
		ask(c.cursor)
		if asked++; asked == c.fanOut {
			break
		}
	}
	c.fanOut = min(4*c.fanOut, maxFanOut)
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
	}
	in.wantLead()
	if in.rumoured {
		in.pursue(&in.pull,
			func(seat int) bool { return in.peers[seat].status.decided },
			func(seat int) { in.send(seat, ask{}) })
	}
	if in.at.step == waiting {
		in.wantProposals()
	} else if in.cur.quorumAt != never && in.at.step == precommitted {
		in.askForBacking()
	}
}

// wantValueOf fetches a bundle's value from its signers, who all hold it.
func (in *Instance) wantValueOf(b *bundle, c *chase) {
	if !in.cfg.Holds(b.value) {
		in.pursue(c, b.signedBy, func(seat int) {
			in.out.Want = append(in.out.Want, Want{b.value, seat})
		})
	}
}

// wantProposals fetches the best proposal, and while that is slow to come and
// no value leads, one more in each step among those that beat the best held.
func (in *Instance) wantProposals() {
	// Proposals arrive in any order, and most are the best so far only for a moment.
	if len(in.cur.candidates) == 0 || !in.due(in.cur.enteredAt+in.patience/2) {
		return
	}
	for i, c := range in.cur.candidates {
		if in.cfg.Holds(c.value) || i > 0 && (in.leadNow() != nil || !in.due(in.cur.enteredAt+time.Duration(i+2)*in.patience)) {
			return
		}
		in.pursue(&c.fetch, func(seat int) bool { return seat == c.from }, func(seat int) {
			in.out.Want = append(in.out.Want, Want{c.value, seat})
		})
	}
}

// askForBacking has a proposer of the next round ask everyone who claims a
// later backing than its own. Only a proposal backed as recently as every
// honest lock gets every honest prevote.
func (in *Instance) askForBacking() {
	mine := in.backed()
	if in.backedThisRound() || !in.wins(in.ticketFor(in.at.round+1, &in.cur.nextTicket).rank) {
		return
	}
	for seat := range in.peers {
		if p := &in.peers[seat]; p.status.backed > mine && !p.forged && in.now >= p.askAt {
			p.askAt = in.now + in.cfg.Timing.Resend
			in.send(seat, ask{})
		}
	}
}

// hearAsk answers with the strongest proof held. The answer is far larger than
// the question, so each seat gets only a few a second.
func (in *Instance) hearAsk(from int) {
	p := &in.peers[from]
	if b := in.strongest(); b != nil && in.started && in.now >= p.answerAt {
		p.answerAt = in.now + in.cfg.Timing.Resend/2
		in.send(from, b)
	}
}

func (in *Instance) strongest() *bundle {
	if in.decision != nil {
		return in.decision
	}
	return in.backing
}

func (in *Instance) hearBundle(b *bundle) error {
	if !in.isNews(b.claim) {
		return nil
	}
	if err := in.verifyBundle(b); err != nil {
		return err
	}
	in.learn(b)
	return nil
}

func (in *Instance) status() status {
	return status{at: in.at, prevote: in.prevote, precommit: in.precommit, backed: in.backed(), decided: in.decision != nil, goal: in.goal}
}

// backed returns 1 + the round of our backing, or 0.
func (in *Instance) backed() uint32 {
	if in.backing == nil {
		return 0
	}
	return in.backing.round + 1
}

// Greet sends our status to a seat that has just connected, and may have missed it.
func (in *Instance) Greet(seat int) Effects {
	if !in.running {
		return Effects{}
	}
	s := in.status()
	return Effects{Send: []Envelope{{seat, encodeMessage(&s)}}}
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
	in.announce, in.resendAt = false, in.now+max(in.cfg.Timing.Resend, mesh.BroadcastGap(len(in.peers)))
	in.due(in.resendAt)
	if !repeat || in.cur.proposed == nil || in.decision != nil {
		return
	}
	for seat := range in.peers {
		if in.peers[seat].status.at == (position{round: in.at.round}) {
			in.send(seat, in.cur.proposed)
		}
	}
}
