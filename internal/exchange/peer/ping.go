package peer

import (
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// pings is what one link has to send for pings, ours and the peer's. Hearing a
// peer does not show that it hears us: its TCP goes on delivering for a while
// after ours is cut. An answer does.
type pings struct {
	pingDue, answerDue bool
	asked              uint16 // the round of the peer's latest ping
}

// keptRounds is more than are sent before the first of them is judged.
const keptRounds = 32

// roundTimes has when the latest rounds of pings were sent, or when one peer answered them.
type roundTimes struct {
	mu    sync.Mutex
	times [keptRounds]roundTime
}

type roundTime struct {
	round uint64
	at    time.Time
}

// stamp gives the present time to so many rounds, of which last is the last.
func (t *roundTimes) stamp(last, count uint64) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for back := range min(count, last, keptRounds) {
		t.times[(last-back)%keptRounds] = roundTime{last - back, now}
	}
}

func (t *roundTimes) of(round uint64) (at time.Time, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := t.times[round%keptRounds]
	return kept.at, kept.round == round
}

// Ping asks every peer to answer at once, or as soon as it connects. Rounds
// count up from 1.
func (n *Network) Ping(round uint64) {
	n.pinged.stamp(round, 1)
	n.round.Store(round)
	for _, l := range n.links() {
		l.sendPing()
	}
}

// Answers returns how many peers on a roster have answered the given round or a
// later one within a time of that round's Ping. Each was in reach, both ways, in that
// time. Answers are timed as they arrive, so the count does not depend on when it is taken.
func (n *Network) Answers(round uint64, within time.Duration, roster mesh.Roster) (count int) {
	sent, known := n.pinged.of(round)
	if !known {
		return 0
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	answered := func(r *remote) bool {
		if r == nil {
			return false
		}
		at, known := r.answers.of(round)
		return known && !at.Before(sent) && at.Sub(sent) <= within
	}
	for i := range roster {
		if answered(n.remotes[roster[i].ID]) || answered(n.standbys[roster[i].Keys.Sign]) {
			count++
		}
	}
	return count
}

// sendPing sends the latest round, unless the peer has answered it.
func (l *link) sendPing() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pings.pingDue = l.remote.answered.Load() != l.remote.network.round.Load()
	wait.Signal(l.wake)
}

// hearPing takes a peer's ping, or its answer to ours. Frames carry the low 16
// bits of a round, and an answer is to the latest round that has them.
func (l *link) hearPing(kind byte, low uint16) {
	if kind == kindAnswer {
		latest := l.remote.network.round.Load()
		if behind, open := uint64(uint16(latest)-low), latest-l.remote.answered.Load(); behind < open {
			l.remote.answers.stamp(latest-behind, open-behind)
			l.remote.answered.Store(latest - behind)
		}
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pings.asked, l.pings.answerDue = low, true
	wait.Signal(l.wake)
}

// takeFrames appends what is due. Latest is our own latest round.
func (p *pings) takeFrames(dst []byte, latest uint64) []byte {
	if p.answerDue {
		dst = appendPing(dst, kindAnswer, p.asked)
	}
	if p.pingDue {
		dst = appendPing(dst, kindPing, uint16(latest))
	}
	p.pingDue, p.answerDue = false, false
	return dst
}
