package agree

import (
	"cmp"
	"slices"
	"time"
)

// Timing sets the timeouts. They affect speed, never safety. Zero fields take
// their defaults.
type Timing struct {
	// Step is the first round's unit of waiting. It should exceed a round trip.
	Step time.Duration
	// MaxStep caps that unit, which is doubled for round 9, doubled again for
	// round 12, and so on. Until then the rounds between keep Step.
	MaxStep time.Duration
	// Resend is how long a silent auditor waits before it repeats itself.
	Resend time.Duration
}

func (t Timing) withDefaults() Timing {
	return Timing{
		Step:    cmp.Or(t.Step, 250*time.Millisecond),
		MaxStep: cmp.Or(t.MaxStep, 4*time.Second),
		Resend:  cmp.Or(t.Resend, 600*time.Millisecond),
	}
}

// From firstLongRound on, every third round has longer timeouts than the last such.
const (
	firstLongRound = 9
	longEvery      = 3
)

// A step says how much of a round an auditor has behind it.
type step uint8

const (
	waiting step = iota
	prevoted
	precommitted
)

// A position is how far an auditor has come. Passing a step without a vote is
// Tendermint's vote for nil. Positions only drive timers, so they are not
// signed, and a later one stands for all earlier ones: nothing old is resent.
type position struct {
	round uint32
	step  step
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.round, q.round), cmp.Compare(p.step, q.step))
}

// roundState is what an auditor forgets when it leaves a round.
type roundState struct {
	// reached counts the seats, ours too, at or past each step of this round.
	reached [precommitted + 1]int
	// ahead counts the seats in later rounds.
	ahead int
	// asked says that we have asked for this round's backing, should there be one.
	asked bool
	// tallies holds the votes that lead to each step.
	tallies [precommitted + 1]tally

	enteredAt time.Duration
	// gathered says that a quorum had given up the round before when we left it.
	// That starts this round's first timer, as a quorum in this round would.
	gathered bool
	known    known
	// quorumAt is when a quorum was first seen at our own step.
	quorumAt time.Duration
}

// count adds a seat's position to the round's totals, or with -1 removes it.
func (in *Instance) count(p position, delta int) {
	for s := waiting; s <= precommitted; s++ {
		if p.compare(position{in.at.round, s}) >= 0 {
			in.cur.reached[s] += delta
		}
	}
	if p.round > in.at.round {
		in.cur.ahead += delta
	}
}

// hearStatus notes how far a peer has come, and counts its votes.
func (in *Instance) hearStatus(from int, s *status) error {
	p := &in.peers[from]
	decided := s.decided || p.status.decided
	if s.at.compare(p.status.at) >= 0 {
		in.count(p.status.at, -1)
		in.count(s.at, +1)
		p.status = *s
		p.lastVote = cmp.Or(s.precommit, s.prevote, p.lastVote)
	}
	p.status.decided = decided
	in.rumoured = in.rumoured || decided
	if s.at.round != in.at.round {
		return nil
	}
	return in.countVotes(from, s)
}

// patience returns the unit of a round's timeouts. It depends on the round
// alone: an auditor more patient than the rest would prevote after they had
// given up waiting for it, round after round.
//
// A round fails because a liar won it, which short rounds make cheap, or because
// liars exploit a slow mesh, which needs a long one. So the two kinds take turns.
// Slowness alone seldom fails a round, since most auditors choose the same common value.
func (t Timing) patience(round uint32) time.Duration {
	long := t.Step
	for r := uint32(firstLongRound); r <= round; r += longEvery {
		if long *= 2; long >= t.MaxStep {
			return t.MaxStep
		}
	}
	if round%longEvery != 0 {
		return t.Step
	}
	return long
}

// enter moves on to a later round.
func (in *Instance) enter(round uint32) {
	in.answerAsks(true)
	in.askers = slices.DeleteFunc(in.askers, func(seat int) bool { return in.peers[seat].status.at.round < round })
	gathered := round == in.at.round+1 && in.abandoned()
	in.at, in.prevote, in.precommit = position{round: round}, nil, nil
	in.unsaved, in.announce = true, true
	in.openRound()
	in.cur.gathered = gathered
}

// abandoned reports whether a quorum has finished this round without a precommit.
// More than f of them are honest, so one trip later every honest auditor has too.
func (in *Instance) abandoned() bool {
	return in.cur.reached[precommitted]-len(in.cur.tallies[precommitted].counted) >= in.quorum
}

// openRound builds the round's state from what peers have already sent for it.
func (in *Instance) openRound() {
	in.patience = in.cfg.Timing.patience(in.at.round)
	in.forgetUncommon()
	in.cur = roundState{enteredAt: in.now, quorumAt: never, known: in.recallKnown()}
	if round := max(in.at.round, 1); round != in.draw.round {
		in.draw = draw{round: round, heard: make([]uint8, len(in.peers)), credential: in.draw.nextCredential, early: in.draw.nextProposal}
		in.spreadAfresh()
	}
	in.count(in.at, +1)
	for _, own := range []*vote{in.prevote, in.precommit} {
		if own != nil {
			in.tally(verifiedVote{in.cfg.Seat, own})
		}
	}
	for seat := range in.peers {
		p := &in.peers[seat]
		in.count(p.status.at, +1)
		if p.status.at.round == in.at.round && !p.forged {
			p.forged = in.countVotes(seat, &p.status) != nil
		}
		if early := p.proposal; early != nil && !p.forged {
			p.proposal = nil
			p.forged = in.hearProposal(seat, early) != nil
		}
	}
}

// laterRound returns the latest round that an honest auditor has provably
// reached, if that is beyond ours.
func (in *Instance) laterRound() (uint32, bool) {
	round := in.at.round
	if in.backing != nil {
		round = max(round, in.backing.round)
	}
	if in.cur.ahead > in.faulty {
		all := make([]position, len(in.peers))
		for seat := range in.peers {
			all[seat] = in.peers[seat].status.at
		}
		round = max(round, in.credible(all).round)
	}
	return round, round > in.at.round
}

// credible returns the latest position that more than f of the claims reach,
// and so at least one honest claim. It reorders them.
func (in *Instance) credible(claims []position) position {
	slices.SortFunc(claims, position.compare)
	return claims[len(claims)-1-in.faulty]
}

// waited reports whether a quorum reached our step at least d ago. Without a
// quorum no timer runs, so a partition neither burns rounds nor lengthens the
// timeouts. Nor can liars send one auditor ahead to vote before the honest
// proposers have begun: a quorum in a round draws all the rest into it.
func (in *Instance) waited(d time.Duration) bool {
	if in.cur.reached[in.at.step] < in.quorum && (in.at.step != waiting || !in.cur.gathered) {
		return false
	}
	in.cur.quorumAt = min(in.cur.quorumAt, in.now)
	return in.due(in.cur.quorumAt + d)
}

// due reports whether a time has come, and otherwise asks to be woken then.
func (in *Instance) due(t time.Duration) bool {
	if in.now < t {
		in.wake = min(in.wake, t)
		return false
	}
	return true
}
