// Package link decides which of an auditor's reads count, and how many it makes.
//
// It is the only rule for an auditor's own trouble. It never sees what a read met,
// since voiding reads by their outcome would bias the failure rate. It goes by three
// tests that no provider can influence:
//
//   - Pings on the kept connections show that the auditor is in touch with mesh.LinkSize auditors.
//   - Probes show that it can open new connections, as every read must. See panel.
//   - Lookups of random names show that its resolver works. See resolver.
//
// While probes fail, the auditor's own reads may be the cause, so it makes fewer. See throttle.
//
// A Link has no clock, socket or goroutine, and is not safe for concurrent use. In each
// step its driver calls Judge, then Admit and Begin for the reads that are due, then Send.
// Count later says whether a read counts.
package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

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
	// pollsPerTolerance is how often answers are counted while a round awaits them.
	pollsPerTolerance = 8
)

// Tolerance returns how late the answers to a round of pings, or the process
// itself, may be before the link breaks.
func Tolerance(c *mesh.Charter) time.Duration {
	answer := c.Params.AnswerTime()
	return max(answer/roundTrips, min(answer/fewestRounds, leastTolerance))
}

// Peers is what the link knows of the other auditors.
type Peers interface {
	// Answers returns how many others on the roster have answered the given
	// round of pings, or a later one, within a time of its being sent.
	Answers(round uint64, within time.Duration, roster mesh.Roster) int
}

// A Check is a probe or a lookup for the driver to make. Give its result to Link.Checked.
type Check struct {
	// Peer is set for a probe: open a new connection to it, the way a read does, and
	// fetch a short reply. Each of the two must take no longer than Within.
	Peer *mesh.Auditor
	// Zone is set for a lookup: ask for a random name in that DNS zone. It passes if a
	// name server answers within Within, even if only that there is no such name.
	Zone   string
	Within time.Duration

	sent  time.Time
	extra bool // see panel.probes
}

// A Result is what a check met.
type Result uint8

// The results, best first.
const (
	Passed  Result = iota
	Late           // it ran out of time
	Refused        // it failed sooner, as when a router rejects a connection
)

// A Cause says why the link was last broken. It is for the operator.
type Cause string

// The causes of a break.
const (
	FewPeers      Cause = "too few peers answered this auditor's pings in time"
	NoConnections Cause = "this auditor's new connections to its peers failed or were late"
	Interrupted   Cause = "this auditor had just started, was late, or its clock jumped"
)

// A Finding says whether a read counts.
type Finding uint8

// The findings.
const (
	Pending    Finding = iota // the tests around the read have not all ended
	Counts                    // whatever it met
	Unlinked                  // it does not count, because the link was broken
	Unresolved                // it does not count, because the resolver was not working
)

// Link is one auditor's evidence about its own network.
//
// A round of pings holds if enough peers to make mesh.LinkSize answer within the
// tolerance, and probes pass. The link is proven from one round to the next if both
// held, and the process was never late by more than the tolerance in between.
type Link struct {
	roster                  mesh.Roster
	answer, beat, tolerance time.Duration

	round   uint64      // the latest
	sent    time.Time   // when that was
	wanted  time.Time   // when one is needed, if that is before the next beat
	waiting []time.Time // when the rounds that are not yet judged were sent
	judged  time.Time   // nothing before it can still be proven
	proven  []span      // oldest first
	up      bool        // the next round that holds extends the last span
	cause   Cause

	rand     *rand.Rand
	panel    panel
	resolver resolver
	throttle throttle
}

type span struct{ from, to time.Time }

// New returns a link that is down. Nobody else may be able to predict r.
func New(c *mesh.Charter, r *rand.Rand) *Link {
	l := &Link{rand: r, resolver: resolver{}, throttle: newThrottle()}
	l.Follow(c)
	return l
}

// CountFrom makes a new link number its rounds after those of an earlier one, which the peers still remember.
func (l *Link) CountFrom(round uint64) { l.round = round }

// Follow sets the roster and the time to answer for the rounds to come.
func (l *Link) Follow(c *mesh.Charter) {
	if !slices.Equal(l.roster, c.Roster) {
		l.panel.seat(c.Roster, l.rand)
	}
	l.roster, l.answer, l.tolerance = c.Roster, c.Params.AnswerTime(), Tolerance(c)
	l.beat = min(max(time.Duration(len(c.Roster))*time.Second/pingsPerSecond, l.answer/mostRounds), l.answer/fewestRounds)
}

// Tolerance is that of the charter that the link follows.
func (l *Link) Tolerance() time.Duration { return l.tolerance }

// Judge settles the rounds that have held or run out of time. Answers that came in time
// count although this step did not: the process's own lateness has a tolerance of its own.
func (l *Link) Judge(now time.Time, peers Peers) {
	l.panel.choose(now, l.tolerance, peers)
	connects := l.panel.passes() || mesh.LinkSize(len(l.roster)) == 1
	l.throttle.steer(now, connects, l.panel.losing(now, l.tolerance+l.answer/3), l.answer)
	for ; len(l.waiting) > 0; l.waiting = slices.Delete(l.waiting, 0, 1) {
		sent, round := l.waiting[0], l.round+1-uint64(len(l.waiting))
		switch answered := 1+peers.Answers(round, l.tolerance, l.roster) >= mesh.LinkSize(len(l.roster)); {
		case (!answered || !connects) && now.Sub(sent) <= l.tolerance:
			return
		case !answered:
			l.fail(FewPeers)
		case !connects:
			l.retract(now.Add(-l.panel.delay(l.answer)))
			l.fail(NoConnections)
		case l.up:
			l.proven[len(l.proven)-1].to = sent
		default: // the path may have been cut until just before the answers came
			l.proven, l.up = append(l.proven, span{now, sent}), true
		}
		l.judged = sent
	}
}

// retract ends the present span of proven time at t, or earlier.
func (l *Link) retract(t time.Time) {
	if last := len(l.proven) - 1; l.up && l.proven[last].to.After(t) {
		l.proven[last].to = t
	}
}

func (l *Link) fail(cause Cause) { l.up, l.cause = false, cause }

// Interrupt notes that the process was late, or its clock jumped, before now.
func (l *Link) Interrupt(now time.Time) {
	l.fail(Interrupted)
	l.waiting, l.judged, l.sent = l.waiting[:0], now, time.Time{}
	l.proven = slices.DeleteFunc(l.proven, func(s span) bool { return s.to.After(now) || s.from.After(now) })
	l.panel.interrupt(now)
	l.resolver.interrupt(now)
	l.throttle.interrupt(now)
}

// Forget drops the evidence from before t.
func (l *Link) Forget(t time.Time) {
	for len(l.proven) > 1 && l.proven[0].to.Before(t) {
		l.proven = l.proven[1:]
	}
	l.resolver.forget(t)
}

// Admit reports whether a challenge that is due should be made. It is a coin that is
// tossed before the read, so skipping biases no rate. Extra challenges are skipped first.
func (l *Link) Admit(extra bool) bool {
	chance := l.throttle.allowance
	if extra {
		chance--
	}
	return chance >= 1 || chance > 0 && l.rand.Float64() < chance
}

// Begin notes that a read begins in this step, of a provider whose names are in the given zones.
func (l *Link) Begin(zones []string) { l.resolver.want(zones) }

// Send returns the round of pings to send now, or 0. It appends the checks that are due.
func (l *Link) Send(now time.Time, checks []Check) (round uint64, _ []Check) {
	checks = l.panel.probes(now, l.answer, l.tolerance, checks)
	checks = l.resolver.lookups(now, l.answer, checks)
	if now.Before(l.due()) {
		return 0, checks
	}
	l.round, l.sent, l.waiting = l.round+1, now, append(l.waiting, now)
	l.panel.pinged(l.round, now)
	return l.round, checks
}

// Checked takes the result of a check.
func (l *Link) Checked(c Check, result Result) {
	if c.Peer != nil {
		l.panel.note(c, result)
	} else {
		l.resolver.note(c, result == Passed)
	}
}

// due returns when the next round is to be sent.
func (l *Link) due() time.Time {
	next := l.sent.Add(l.beat)
	if l.wanted.After(l.sent) && l.wanted.Before(next) {
		return l.wanted
	}
	return next
}

// Pause returns how soon the link needs another step.
func (l *Link) Pause(now time.Time) time.Duration {
	if len(l.waiting) > 0 {
		return min(l.due().Sub(now), l.tolerance/pollsPerTolerance)
	}
	return l.due().Sub(now)
}

// until returns how long the link must stay proven for a read that began at the
// given time. It does not depend on when the read ended, or silences would be
// voided more often than passes. A round sent then is judged as patience runs out.
func (l *Link) until(began time.Time, patience time.Duration) time.Time {
	return began.Add(patience - l.tolerance)
}

// Await reports whether every read that began by the given time has its finding.
// If not, it brings forward the round of pings that the last of them needs.
func (l *Link) Await(began time.Time, patience time.Duration) bool {
	t := l.until(began, patience)
	if t.After(l.sent) && (!l.wanted.After(l.sent) || t.Before(l.wanted)) {
		l.wanted = t
	}
	return !l.judged.Before(t) && !l.resolver.pending(began)
}

// Count says whether a read counts. Its arguments are when it began, how long its
// provider had to answer, and the zones that Begin was given.
func (l *Link) Count(began time.Time, patience time.Duration, zones []string) Finding {
	switch until := l.until(began, patience); {
	case l.covers(began, until):
		return l.resolver.count(began, zones)
	case l.judged.Before(until):
		return Pending
	}
	return Unlinked
}

// SoFar reports whether a read that began at the given time will count unless the link breaks from now on.
func (l *Link) SoFar(began time.Time, zones []string) bool {
	return l.up && !l.Since().After(began) && l.resolver.count(began, zones) == Counts
}

// Unjudged reports whether Count is Pending for a read, whatever its zones.
func (l *Link) Unjudged(began time.Time, patience time.Duration) bool {
	until := l.until(began, patience)
	return l.judged.Before(until) && !l.covers(began, until)
}

// CountsAll reports whether all reads count that began from first to last, whatever their zones.
func (l *Link) CountsAll(first, last time.Time, patience time.Duration) bool {
	return l.covers(first, l.until(last, patience)) && l.resolver.workedSince(first)
}

// covers reports whether the link was proven all the way between two times.
func (l *Link) covers(from, to time.Time) bool {
	return slices.ContainsFunc(l.proven, func(s span) bool { return !s.from.After(from) && !s.to.Before(to) })
}

// Up reports whether the latest round that was judged held.
func (l *Link) Up() bool { return l.up }

// Since returns from when the link has been proven without a break, or the zero time if it is down.
func (l *Link) Since() time.Time {
	if !l.up {
		return time.Time{}
	}
	return l.proven[len(l.proven)-1].from
}

// Cause returns why the link was last broken.
func (l *Link) Cause() Cause { return l.cause }

// Health is the link's state, for the operator.
type Health struct {
	// Share is the part of its planned challenges that the auditor makes, from 0 to 1.
	Share float64 `json:"share"`
	// NoConnections says that probes have failed for a while, though peers answer pings.
	NoConnections bool `json:"no_connections"`
	// Unresolved lists the DNS zones in which the latest lookups failed.
	Unresolved []string `json:"unresolved_zones"`
}

// Health returns the link's present state.
func (l *Link) Health() Health {
	return Health{
		Share:         min(1, l.throttle.allowance),
		NoConnections: l.throttle.cutting && !l.up && l.cause == NoConnections,
		Unresolved:    l.resolver.failing(),
	}
}
