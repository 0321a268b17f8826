package peer

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// calmPings is about how many pings an auditor gets in a second while peers
	// take turns: 2 MB an hour. A round is a whole number of heartbeats, so it
	// can be up to twice as many.
	calmPings = 23
	// sampleTime is how long it takes those pings to show that a third of the
	// peers are out of reach: fewSlow of them are then due, 98 times in 100.
	sampleTime = time.Second
	// fewSlow peers that are slow make an auditor ask everyone for pings.
	fewSlow = 3
	// So, briefly, does one whose ping shows a lag for the first time in alarmGap.
	// If all that the auditor sends is lost, few peers can show that in time.
	alarmGap = 5 * time.Minute
	// beatParts is the most bursts in which one heartbeat's pings leave.
	beatParts = 5
	// surveysPerBeat bounds how often all peers are looked at.
	surveysPerBeat = 25
)

// survey is the state of all links as of a moment ago. Auditing consults it for
// every challenge.
type survey struct {
	mu      sync.Mutex
	expires time.Duration
	peers   []contact     // the most recently heard first
	sampled time.Duration // peers that take turns were in reach until then; 0 if that is not known
	vouched time.Duration // the latest sampled time at which enough were prompt
	lagged  time.Duration // the last time that most peers were slow
}

// contact is what a survey knows of one peer.
type contact struct {
	id     mesh.AuditorID
	heard  time.Duration // its last frame
	prompt bool          // it is linked, and its ping is not overdue
}

// roundOf returns in how many heartbeats each of so many peers gets one ping.
// Nobody takes turns where news is needed sooner than a sample can give it.
func (n *Network) roundOf(peers int) int {
	if n.cfg.Heartbeat < sampleTime {
		return 1
	}
	return min(max(int(time.Duration(peers)*time.Second/(calmPings*n.cfg.Heartbeat)), 1), maxBeats)
}

// surveyed returns the survey, up to date and locked.
func (n *Network) surveyed() *survey {
	s := &n.survey
	s.mu.Lock()
	if now := time.Since(n.began); now >= s.expires {
		s.expires = now + n.cfg.Heartbeat/surveysPerBeat
		n.resurvey(s, now)
	}
	return s
}

// slowness is when a peer was last slow.
type slowness struct {
	at     time.Duration
	linked bool
}

func (n *Network) resurvey(s *survey, now time.Duration) {
	var slow []slowness
	var overdue []time.Duration
	s.peers = s.peers[:0]
	connected, slowNow := 0, 0
	n.mu.RLock()
	for id, r := range n.remotes {
		r.pulse.mu.Lock()
		last, due, linked := r.pulse.lastSlow(now), r.pulse.due, r.pulse.linked
		r.pulse.mu.Unlock()
		s.peers = append(s.peers, contact{id, time.Duration(r.heard.Load()), linked && due >= now})
		if last > 0 {
			slow = append(slow, slowness{last, linked})
		}
		if !linked {
			continue
		}
		if connected++; due < now {
			overdue = append(overdue, due)
		}
		if last >= now {
			slowNow++
		}
	}
	n.mu.RUnlock()
	slices.SortFunc(s.peers, func(a, b contact) int { return cmp.Compare(b.heard, a.heard) })
	s.lagged, s.sampled = lastLag(slow, connected, len(s.peers)), 0

	takingTurns := n.roundOf(len(s.peers)) > 1
	switch {
	case !takingTurns:
		n.asking.Store(false)
	case slowNow < fewSlow && now >= time.Duration(n.alarmedUntil.Load()):
		n.asking.Store(false)
		if s.sampled = now - sampleTime; len(overdue) >= fewSlow {
			slices.Sort(overdue)
			s.sampled = overdue[fewSlow-1] - sampleTime
		}
	case !n.asking.Swap(true):
		for _, l := range n.links() {
			l.remote.pulse.ask(now)
			l.sendPing()
		}
	}
}

// lastLag returns the latest time since which most of the linked peers have been
// slow, and more than can be faulty.
func lastLag(slow []slowness, linked, peers int) time.Duration {
	slices.SortFunc(slow, func(a, b slowness) int { return cmp.Compare(b.at, a.at) })
	quick := linked
	for i, s := range slow {
		if s.linked {
			quick--
		}
		if i+1 > max(quick, mesh.Faulty(peers+1)) {
			return s.at
		}
	}
	return math.MinInt64
}

// Silence returns the shortest time, up to now, in which enough peers on a roster
// to make a quorum with this auditor are known to have been in reach. Either so many
// were heard, or so many are connected and the peers whose turn it was to ping did
// so. If fewer ever were, it is the time since Start.
func (n *Network) Silence(roster mesh.Roster) time.Duration {
	s := n.surveyed()
	defer s.mu.Unlock()
	needed, seated, prompt := roster.Quorum()-1, 0, 0
	var heard time.Duration
	for _, peer := range s.peers {
		if _, ok := roster.Seat(peer.id); !ok {
			continue
		}
		if seated++; seated == needed {
			heard = peer.heard
		}
		if peer.prompt {
			prompt++
		}
	}
	if prompt >= needed {
		s.vouched = max(s.vouched, s.sampled)
	}
	return time.Since(n.began) - max(s.vouched, heard)
}

// Lagged reports whether, at some time since the given one, round trips took
// over MaxLag to most of the connected peers. They must also be more than can
// be faulty, so the trouble is this auditor's own, and no liar can fake it.
func (n *Network) Lagged(since time.Time) bool {
	s := n.surveyed()
	defer s.mu.Unlock()
	return s.lagged > since.Sub(n.began)
}
