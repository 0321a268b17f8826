package peer

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// A ping carries two bytes: the sender's clock, and the last reading that it got
// from the receiver, moved on by the time since. So each end learns the round
// trip, queues included, without any further message. The clock turns once in
// stampTurn ticks of MaxLag/ticksPerLag.
const (
	ticksPerLag = 8
	stampTurn   = 255
	noStamp     = 255
)

// ping is a sign of life.
type ping struct {
	stamp, echo byte
	// beats promises the next ping within so many heartbeats.
	beats int
	// asks for a ping at once, and then at every heartbeat.
	asks bool
}

// pulse is the pings to and from one peer. In a large roster peers take turns,
// so that an auditor hears about calmPings a second whatever the size.
type pulse struct {
	network *Network

	mu         sync.Mutex
	linked     bool
	fresh      bool          // the link has had no heartbeat yet
	rest       int           // heartbeats until this peer's turn
	sent       time.Duration // when our last ping left
	askedUntil time.Duration // until then the peer gets one at every heartbeat
	stamp      byte          // the peer's last
	pinged     time.Duration // when that came, or the link did
	due        time.Duration // when the next should
	slowest    time.Duration // the last time that the round trip was too long; the far future if it still is
}

func (p *pulse) ticks(d time.Duration) int {
	return int(d / (p.network.cfg.MaxLag / ticksPerLag) % stampTurn)
}

// setLinked notes that a connection began or ended.
func (p *pulse) setLinked(linked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.network.began)
	p.slowest = min(p.lastSlow(now), now)
	p.linked, p.stamp, p.pinged, p.due = linked, noStamp, now, now+p.network.cfg.Heartbeat
	p.rest, p.fresh = 1, true
}

// beat is called once a heartbeat, and gives the peer one turn in every round
// of them. It reports whether to ping, and whether the peer's ping is overdue.
func (p *pulse) beat(round int) (send, overdue bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.network.began)
	if p.rest--; p.fresh {
		send, p.rest, p.fresh = true, 1+rand.IntN(round), false
	} else if p.rest == 0 {
		send, p.rest = true, round
	}
	return send || now < p.askedUntil || p.network.asking.Load(), now >= p.due
}

// next returns the ping to send now. An echo moves on only until the peer's next
// ping is due, so pings that fail to arrive show as lag too.
func (p *pulse) next() ping {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, echo := time.Since(p.network.began), p.stamp
	if echo != noStamp {
		echo = byte((int(echo) + p.ticks(min(now, p.due)-p.pinged)) % stampTurn)
	}
	p.sent = now
	return ping{stamp: byte(p.ticks(now)), echo: echo, beats: p.rest, asks: p.network.asking.Load()}
}

// hear takes a peer's ping, and reports whether to answer at once.
func (p *pulse) hear(heard ping) (answer bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, cfg := time.Since(p.network.began), &p.network.cfg
	p.slowest = min(p.lastSlow(now), now)
	if heard.echo != noStamp && (p.ticks(now)-int(heard.echo)+stampTurn)%stampTurn > ticksPerLag {
		if p.slowest == 0 || now > p.slowest+alarmGap {
			p.network.alarmedUntil.Store(int64(now + 2*cfg.MaxLag))
		}
		p.slowest = math.MaxInt64
	}
	if p.network.asking.Load() {
		heard.beats = 1
	}
	p.stamp, p.pinged, p.due = heard.stamp, now, now+time.Duration(heard.beats)*cfg.Heartbeat
	if heard.asks {
		p.askedUntil = now + 2*cfg.Heartbeat + cfg.MaxLag
	}
	return heard.asks && now-p.sent > cfg.Heartbeat
}

// ask notes that the peer is about to be asked for a ping.
func (p *pulse) ask(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due = min(p.due, max(now, p.pinged+p.network.cfg.Heartbeat))
}

func (p *pulse) lastSlow(now time.Duration) time.Duration {
	if p.linked && now > p.due+p.network.cfg.MaxLag {
		return now
	}
	return p.slowest
}
