package pace

import (
	"context"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Windows need the system's view of a connection that crosses the line. There is none behind a
// proxy or off Linux, and a short answer is over before its window has learned anything. Such
// traffic is held to a rate instead, which rises while round trips over the line are prompt and
// falls when they are late. The cake-autorate script tunes a router by the same idea.
const (
	// round is the pause between two tests of the line.
	round = 500 * time.Millisecond
	// linger is how long the tests go on after the traffic, which a proxy may still be sending.
	linger = 5 * time.Second
	// busyRound is more bytes than challenges alone are likely to send in a round.
	busyRound = 9000
)

// Config describes a provider's line.
type Config struct {
	// DownloadRate and ReceiveRate are the operator's limits, in bytes a second. Zero means none.
	DownloadRate, ReceiveRate uint64
	// Landmarks returns servers beyond the line, to which round trips can be timed. It may return nil.
	Landmarks func() *Landmarks
	// Dial connects to a landmark.
	Dial Dialer
	// Challenges, if not nil, returns the most that all auditors together may make in a second.
	Challenges func() float64
	// Untested, if not nil, is called while traffic is held to a guessed rate because the line cannot be tested.
	Untested func()
}

// Line shares a provider's connection to the Internet. It is safe for concurrent use.
type Line struct {
	Uplink
	Downlink
	shortReads

	gauge    gauge
	untested func()
	valves   []*valve
	open     context.Context
	close    context.CancelFunc

	mu       sync.Mutex
	sent     int       // on the uplink in this round, of all kinds
	sentAt   time.Time // when a round was last busy
	survey   survey
	steering bool
	steerer  sync.WaitGroup
}

// NewLine returns a Line, which must be closed.
func NewLine(config Config) *Line {
	l := &Line{gauge: gauge{landmarks: config.Landmarks, dial: config.Dial}, untested: config.Untested}
	l.open, l.close = context.WithCancel(context.Background())
	out := l.newValve(config.DownloadRate)
	l.Uplink = Uplink{limit: newLimit(config.DownloadRate), valve: out}
	l.Downlink = Downlink{limit: newLimit(config.ReceiveRate), valve: l.newValve(config.ReceiveRate)}
	l.shortReads = shortReads{
		chunks: l.newValve(config.DownloadRate), others: out,
		places: crowd.NewPlaces(readsAtOnce), challenges: config.Challenges,
	}
	return l
}

// Close ends the tests of the line.
func (l *Line) Close() {
	l.mu.Lock()
	l.close()
	l.mu.Unlock()
	l.steerer.Wait()
}

// crosses reports whether a connection's traffic may pass the line. That of a private or local peer may if
// its request shows a proxy, or if the mesh has answered from beyond this machine, or has not yet been asked.
// In a mesh on one machine none does.
func (l *Line) crosses(c *connection) bool {
	switch mesh := l.gauge.known(); {
	case c == nil || c.peer == public:
		return c != nil
	case c.dialled && c.peer < mesh.scope:
		return false
	case mesh.scope == machine:
		return c.forDistant && len(mesh.hosts) == 0
	}
	return c.forDistant || l.gauge.reached.Load() || !l.gauge.asked.Load()
}

// sees reports whether the system can tell how a connection fares on the line. A peer that is nearer
// than the mesh is taken for a proxy, which accepts all at once and passes it on out of sight.
func (l *Line) sees(c *connection) bool {
	return c.socket != nil && !c.forDistant && c.peer >= l.gauge.scope()
}

// count adds bytes to one of the round's counts, and has the line watched from now on.
func (l *Line) count(to *int, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if *to += bytes; !l.steering && l.open.Err() == nil {
		l.steering = true
		l.steerer.Go(l.steer)
	}
}

// steer tests the line and adjusts the rates once a round, for as long as there is traffic.
func (l *Line) steer() {
	for began := time.Now(); wait.For(l.open, round); {
		last, busy, wanted := l.endRound(began)
		began = time.Now()
		state := unknown
		if wanted || l.gauge.wantsBaseline(began) {
			state = l.gauge.read(l.open)
		}
		for _, v := range busy {
			if v.adjust(state); state == unknown && v.rate == firstRate && v.used >= provingUse*v.rate && l.untested != nil {
				l.untested()
			}
		}
		if last.crowded = state == crowded; !l.goOn(began, last, len(busy) > 0, state) {
			return
		}
	}
}

// endRound returns what was sent since a time, the valves that have been busy lately, and whether a test is wanted.
func (l *Line) endRound(began time.Time) (last surveyed, busy []*valve, wanted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, v := range l.valves {
		if v.used, v.passed = float64(v.passed)/now.Sub(began).Seconds(), 0; v.used > leastRate/2 {
			v.busyAt = now
		}
		if now.Sub(v.busyAt) < linger {
			busy = append(busy, v)
		}
	}
	if last, l.sent = (surveyed{began: began, bytes: l.sent}), 0; last.bytes > busyRound {
		l.sentAt = now
	}
	return last, busy, len(busy) > 0 || now.Sub(l.sentAt) < linger && !l.survey.settled(now)
}

// goOn gives the survey a round that has ended, and reports whether another is to follow.
func (l *Line) goOn(now time.Time, last surveyed, busy bool, state lineState) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.steering = busy || now.Sub(l.sentAt) < linger
	if untested := busy && state != prompt && state != crowded; untested || !l.steering {
		l.survey.rounds, l.survey.late = nil, 0 // what passed a valve untested may still be waiting somewhere
	} else if l.survey.add(now, last) && !l.survey.confirming {
		l.confirmThin()
	}
	return l.steering
}
