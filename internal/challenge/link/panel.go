package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// panelSize is how many peers are probed, whatever the roster's size.
	panelSize = 24
	// passesAfterMiss is how many probes in a row a peer must pass after missing one.
	// Half of the panel then falls short once 11% of probes are missed. A read has
	// several tries where a probe has one, so few reads fail at that loss.
	passesAfterMiss = 6
	// passesAfterRefusal is the same after a refused probe, and tolerates under 1.5%. A read that is
	// refused has no second try, and beside f slanderers a provider fails if 2% of honest reads do.
	passesAfterRefusal = 48
	// passesPerMember lowers that in a small panel, whose extra probes make up for it.
	passesPerMember = 8
	// mostInherited bounds what a new member owes, and so the break that liars on the panel can cause.
	mostInherited = 24
	// probesPerAnswer is the most probes in one time to answer. They are spread over
	// it, since a burst could overflow a queue that has room for the reads.
	probesPerAnswer = 50
	// leastProbeGap bounds their cost in a test mesh, whose time to answer is short.
	leastProbeGap = 20 * time.Millisecond
	// probeBurst is how many probes one step may begin.
	probeBurst = 4
)

// panel tests whether the auditor can open new connections. Pings do not show that:
// a full line, a full NAT table or a firewall lets a kept connection through.
//
// The panel is the first panelSize peers, in a private order, that answer pings. So
// dead peers are never probed. The auditor's own trouble shows at every peer, and a
// peer's trouble only at that peer. So probes pass while half of the panel takes them.
//
// Liars are under half of the peers that keep the link up, but by chance they can be
// half of the panel. So whenever probes fail, the peers that missed lose their places.
type panel struct {
	peers   []*panelPeer // in the order of choice
	members []*panelPeer
	rounds  []sentRound // of pings that can still be answered in time
	next    time.Time   // when the next probe may begin
	missed  time.Time   // when the latest probe that missed began

	lastExtra int // which member had the latest extra probe
}

type sentRound struct {
	number uint64
	sent   time.Time
}

// panelPeer is what is known of one auditor. The auditor itself is one that never answers.
type panelPeer struct {
	seat    mesh.Roster // of this auditor alone
	present bool        // it answers pings in time
	member  bool
	joined  time.Time
	probed  time.Time
	tried   bool // a probe of it has ended since it joined
	missing bool // the latest of those missed
	owed    int  // probes that it must pass before it speaks for the auditor's network
}

// seat takes a new roster. The peers that stay keep their places and their records.
func (p *panel) seat(roster mesh.Roster, r *rand.Rand) {
	p.peers = slices.DeleteFunc(p.peers, func(peer *panelPeer) bool { return !slices.Contains(roster, peer.seat[0]) })
	for i := range roster {
		if !slices.ContainsFunc(p.peers, func(peer *panelPeer) bool { return peer.seat[0] == roster[i] }) {
			p.peers = slices.Insert(p.peers, r.IntN(len(p.peers)+1), &panelPeer{seat: roster[i : i+1]})
		}
	}
}

func (p *panel) pinged(round uint64, now time.Time) {
	p.rounds = append(p.rounds, sentRound{round, now})
}

// interrupt drops the probes under way, since the process itself may have made them late.
func (p *panel) interrupt(now time.Time) {
	p.rounds, p.next = p.rounds[:0], time.Time{}
	for _, peer := range p.members {
		peer.joined, peer.probed = now, time.Time{}
	}
}

// choose brings the panel up to date with the answers to pings. A peer that does not
// answer leaves it, and its misses are forgotten: pings have already shown that break.
func (p *panel) choose(now time.Time, tolerance time.Duration, peers Peers) {
	for ; len(p.rounds) > 0 && now.Sub(p.rounds[0].sent) > tolerance; p.rounds = slices.Delete(p.rounds, 0, 1) {
		for _, peer := range p.peers {
			peer.present = peers.Answers(p.rounds[0].number, tolerance, peer.seat) > 0
			peer.member = peer.member && peer.present
		}
	}
	inherited := 0
	if clean, missed := p.count(); missed > clean && len(p.members) == panelSize {
		inherited = min(p.demoteMissers(), mostInherited)
	}
	p.members = p.members[:0]
	for _, peer := range p.peers {
		room := len(p.members) < panelSize
		if room && !peer.present && len(p.rounds) > 0 {
			peer.present = peers.Answers(p.rounds[len(p.rounds)-1].number, tolerance, peer.seat) > 0
		}
		if room && peer.present && !peer.member {
			*peer = panelPeer{seat: peer.seat, present: true, joined: now, owed: inherited}
		}
		if peer.member = room && peer.present; peer.member {
			p.members = append(p.members, peer)
		}
	}
}

// demoteMissers moves the members that missed their latest probe to the end of the order. It returns
// what they owe. Those that replace them must owe it too, or that would hide the auditor's own trouble.
func (p *panel) demoteMissers() (owed int) {
	for _, peer := range p.members {
		if i := slices.Index(p.peers, peer); i >= 0 && peer.member && peer.missing {
			p.peers, peer.missing = append(slices.Delete(p.peers, i, i+1), peer), false
			owed = max(owed, peer.owed)
		}
	}
	return owed
}

// count returns how many members speak for the auditor's network, and how many against it.
// The others have yet to be probed.
func (p *panel) count() (clean, missed int) {
	for _, peer := range p.members {
		switch {
		case !peer.member:
		case peer.owed > 0:
			missed++
		case peer.tried:
			clean++
		}
	}
	return clean, missed
}

// passes reports whether new connections work. At least a third of the panel must have shown that.
func (p *panel) passes() bool {
	clean, missed := p.count()
	return clean > 0 && clean >= missed && 3*clean >= len(p.members)
}

// delay returns for how long a slight loss may have gone on before probes failed.
func (p *panel) delay(answer time.Duration) time.Duration {
	return passesAfterMiss * max(answer/roundTrips, time.Duration(len(p.members))*probeGap(answer))
}

func probeGap(answer time.Duration) time.Duration { return max(answer/probesPerAnswer, leastProbeGap) }

// losing reports whether a probe has missed lately, or there is nobody to probe.
func (p *panel) losing(now time.Time, lately time.Duration) bool {
	return len(p.members) == 0 || now.Sub(p.missed) <= lately
}

// probes appends those that are due. The member that has waited longest goes first.
//
// How soon refusals show depends on the rate of all probes together. So a panel that is too small
// to fill that rate makes extra probes, which count only if they are refused. Packets get lost
// on sound networks too, and counting more late probes would break the link more often.
func (p *panel) probes(now time.Time, answer, tolerance time.Duration, checks []Check) []Check {
	gap := probeGap(answer)
	if earliest := now.Add(-(probeBurst - 1) * gap); p.next.Before(earliest) {
		p.next = earliest
	}
	for ; len(p.members) > 0 && !p.next.After(now); p.next = p.next.Add(gap) {
		peer := slices.MinFunc(p.members, func(a, b *panelPeer) int { return a.probed.Compare(b.probed) })
		extra := now.Sub(peer.probed) < answer/roundTrips
		if extra {
			p.lastExtra = (p.lastExtra + 1) % len(p.members)
			peer = p.members[p.lastExtra]
		} else {
			peer.probed = now
		}
		checks = append(checks, Check{Peer: &peer.seat[0], Within: tolerance, sent: now, extra: extra})
	}
	return checks
}

func (p *panel) note(c Check, result Result) {
	i := slices.IndexFunc(p.members, func(peer *panelPeer) bool { return &peer.seat[0] == c.Peer })
	if i < 0 || c.sent.Before(p.members[i].joined) || c.extra && result != Refused {
		return
	}
	peer := p.members[i]
	peer.tried, peer.missing = true, result != Passed
	switch result {
	case Passed:
		peer.owed = max(0, peer.owed-1)
	case Late:
		peer.owed, p.missed = max(peer.owed, passesAfterMiss), c.sent
	case Refused:
		peer.owed, p.missed = min(passesAfterRefusal, passesPerMember*len(p.members)), c.sent
	}
}
