package audit

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The constants of the link rule. Times are in parts of the time to answer.
const (
	// pingsPerSecond spaces the rounds of pings by the roster's size, so that they
	// cost the same in any mesh, within the two bounds below.
	pingsPerSecond = 120
	mostRounds     = 10 // in one time to answer
	fewestRounds   = 2
	// roundTrips is how many a read may take, with TLS and a stock server. A link
	// is too slow if that many would not fit in the time to answer.
	roundTrips = 5
	// leastTolerance keeps the ordinary lateness of a busy machine from breaking
	// the link of a test mesh. It is under the 200 ms after which TCP resends.
	leastTolerance = 150 * time.Millisecond
)

// pollsPerTolerance is how often answers are counted while a round awaits them.
const pollsPerTolerance = 8

// Peers is what the link knows of the other auditors.
type Peers interface {
	// Answers returns how many others on the roster have answered the given
	// round of pings, or a later one, within a time of its being sent.
	Answers(round uint64, within time.Duration, roster mesh.Roster) int
}

// link decides which reads count. It is the only rule for an auditor's own
// trouble, and it never sees what a read met: voiding reads by their outcome
// would bias the failure rate.
//
// A round of pings holds if enough peers to make mesh.LinkSize answer within the
// tolerance. The link is proven from one round to the next if both held, and the
// process was never late by more than the tolerance in between.
type link struct {
	roster          mesh.Roster
	beat, tolerance time.Duration

	round   uint64      // the latest
	sent    time.Time   // when that was
	wanted  time.Time   // when one is needed, if that is before the next beat
	waiting []time.Time // when the rounds that are not yet judged were sent
	judged  time.Time   // nothing before it can still be proven
	proven  []span      // oldest first
	up      bool        // the next round that holds extends the last span
	cause   string      // of the last break, for the operator
}

type span struct{ from, to time.Time }

// follow sets the roster and the time to answer for the rounds to come.
func (l *link) follow(c *mesh.Charter) {
	answer := c.Params.AnswerTime()
	l.roster = c.Roster
	l.beat = min(max(time.Duration(len(c.Roster))*time.Second/pingsPerSecond, answer/mostRounds), answer/fewestRounds)
	l.tolerance = Tolerance(c)
}

// Tolerance returns how late the answers to a round of pings, or the process
// itself, may be before the link breaks.
func Tolerance(c *mesh.Charter) time.Duration {
	answer := c.Params.AnswerTime()
	return max(answer/roundTrips, min(answer/fewestRounds, leastTolerance))
}

// judge settles the rounds that have held or run out of time. Answers that came in time
// count although this step did not: the process's own lateness has a tolerance of its own.
func (l *link) judge(now time.Time, peers Peers) {
	for ; len(l.waiting) > 0; l.waiting = slices.Delete(l.waiting, 0, 1) {
		sent, round := l.waiting[0], l.round+1-uint64(len(l.waiting))
		switch held := 1+peers.Answers(round, l.tolerance, l.roster) >= mesh.LinkSize(len(l.roster)); {
		case !held && now.Sub(sent) <= l.tolerance:
			return
		case !held:
			l.fail("too few peers answered this auditor's pings in time")
		case l.up:
			l.proven[len(l.proven)-1].to = sent
		default: // the path may have been cut until just before the answers came
			l.proven, l.up = append(l.proven, span{now, sent}), true
		}
		l.judged = sent
	}
}

func (l *link) fail(cause string) { l.up, l.cause = false, cause }

// interrupt notes that the process was late, or its clock jumped, before now.
func (l *link) interrupt(now time.Time) {
	l.fail("this auditor had just started, was late, or its clock jumped")
	l.waiting, l.judged, l.sent = l.waiting[:0], now, time.Time{}
	l.proven = slices.DeleteFunc(l.proven, func(s span) bool { return s.to.After(now) || s.from.After(now) })
}

// forget drops what was proven before t.
func (l *link) forget(t time.Time) {
	for len(l.proven) > 1 && l.proven[0].to.Before(t) {
		l.proven = l.proven[1:]
	}
}

// want asks for a round at t, if none has been sent since.
func (l *link) want(t time.Time) {
	if t.After(l.sent) && (!l.wanted.After(l.sent) || t.Before(l.wanted)) {
		l.wanted = t
	}
}

// due returns when the next round is to be sent.
func (l *link) due() time.Time {
	next := l.sent.Add(l.beat)
	if l.wanted.After(l.sent) && l.wanted.Before(next) {
		return l.wanted
	}
	return next
}

// ping returns the number of the round to send now, or 0.
func (l *link) ping(now time.Time) uint64 {
	if now.Before(l.due()) {
		return 0
	}
	l.round, l.sent, l.waiting = l.round+1, now, append(l.waiting, now)
	return l.round
}

// pause returns how soon the link needs another step.
func (l *link) pause(now time.Time) time.Duration {
	if len(l.waiting) > 0 {
		return min(l.due().Sub(now), l.tolerance/pollsPerTolerance)
	}
	return l.due().Sub(now)
}

// until returns how long the link must stay proven for a read that began at the
// given time. It does not depend on when the read ended, or silences would be
// voided more often than passes. A round sent then is judged as patience runs out.
func (l *link) until(began time.Time, patience time.Duration) time.Time {
	return began.Add(patience - l.tolerance)
}

// covers reports whether the link was proven all the way between two times.
func (l *link) covers(from, to time.Time) bool {
	return slices.ContainsFunc(l.proven, func(s span) bool { return !s.from.After(from) && !s.to.Before(to) })
}

// since returns from when the link has been proven without a break, or the zero time if it is down.
func (l *link) since() time.Time {
	if !l.up {
		return time.Time{}
	}
	return l.proven[len(l.proven)-1].from
}
