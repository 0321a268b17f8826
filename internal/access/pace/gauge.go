package pace

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lateBy is how much longer than the shortest a round trip must take to show a queue.
	lateBy = 2 * queueTarget
	// firstPatience is how long a round trip may take while the shortest is not known.
	firstPatience = time.Second
	// secondOpinions is how many landmarks are tried when one is late, since it may be at fault itself.
	secondOpinions = 4
	// witnesses is how many hosts must answer in time. One may be on the provider's own side of the line.
	witnesses = 2
	// After forgetAfter late rounds in a row the daemon is hardly sending. So the
	// delay has another cause, such as a new route, and is taken as normal.
	forgetAfter = 20
	// longestQueue is how long a round trip may take before its landmark counts as down.
	longestQueue = 15 * time.Second
	// baselineEvery is how often an idle line is tested until a landmark has answered.
	baselineEvery = time.Minute
)

// Dialer opens a TCP connection to host:port.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// lineState is the result of one test of the line.
type lineState int

const (
	unknown lineState = iota
	prompt
	crowded
	doubtful // readers meet a queue, which may be on their own lines
)

// A gauge tells whether packets are waiting at the router. It times handshakes
// with landmarks, or failing that goes by the readers' own connections.
type gauge struct {
	landmarks func() *Landmarks
	dial      Dialer
	asked     atomic.Bool // whether a test of the landmarks has ever ended
	reached   atomic.Bool // whether they have ever answered

	// Only the goroutine that calls read uses these.
	quickest []landmark    // those that answered last, or nil
	shortest time.Duration // of the round trips since there has been one
	late     int           // rounds in a row
	readAt   time.Time

	mu sync.Mutex
	// The readers' connections that were observed since the last read, and those that showed a queue.
	readers, queued int
}

func (g *gauge) known() *Landmarks {
	if g.landmarks != nil {
		if l := g.landmarks(); l != nil {
			return l
		}
	}
	return &noLandmarks
}

// scope returns how far away the mesh is.
func (g *gauge) scope() scope { return g.known().scope }

// observe takes the state of a reader's connection. The system's mean round trip lags, so a small rise counts.
func (g *gauge) observe(s sendState) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.readers++; s.queued() || s.least > farthest {
		g.queued++
	}
}

// wantsBaseline reports whether an idle line is to be tested. Once a thin line is in use, no round trip may be short enough to go by.
func (g *gauge) wantsBaseline(now time.Time) bool {
	return g.quickest == nil && now.Sub(g.readAt) > baselineEvery
}

// read tests the line.
func (g *gauge) read(ctx context.Context) lineState {
	g.readAt = time.Now()
	state := g.askLandmarks(ctx)
	g.asked.Store(true)
	g.mu.Lock()
	defer g.mu.Unlock()
	if state == unknown && g.readers > 0 {
		if state = prompt; 4*g.queued > g.readers {
			state = doubtful
		}
	}
	g.readers, g.queued = 0, 0
	return state
}

func (g *gauge) askLandmarks(ctx context.Context) lineState {
	known := g.known()
	need := min(witnesses, len(known.hosts))
	switch {
	case g.race(ctx, need, g.quickest), g.race(ctx, need, known.sample(secondOpinions)):
		g.late = 0
		g.reached.Store(true)
		return prompt
	case g.quickest == nil:
		return unknown
	}
	if g.late++; g.late >= forgetAfter {
		g.quickest = nil
	}
	return crowded
}

// race connects to some landmarks at once, and reports whether so many hosts answered in time.
func (g *gauge) race(ctx context.Context, need int, landmarks []landmark) bool {
	if g.quickest == nil {
		g.shortest = firstPatience
	}
	first, took := g.connect(ctx, need, landmarks, g.shortest+lateBy)
	if first != nil {
		g.quickest, g.shortest = first, min(g.shortest, took)
	}
	return first != nil
}

// queueTest returns a test, for another goroutine, of whether the landmarks that answered last are late rather than down.
func (g *gauge) queueTest() func(context.Context) bool {
	landmarks, late := g.quickest, g.shortest+lateBy
	return func(ctx context.Context) bool {
		first, took := g.connect(ctx, len(landmarks), landmarks, longestQueue)
		return first != nil && took > late
	}
}

// connect returns the first so many hosts that answer and the time that they took, or nil if too few do within the limit.
func (g *gauge) connect(ctx context.Context, need int, landmarks []landmark, limit time.Duration) (answered []landmark, took time.Duration) {
	ctx, stop := context.WithTimeout(ctx, limit)
	defer stop()
	var dials sync.WaitGroup
	var mu sync.Mutex
	var first []landmark
	began := time.Now()
	for _, l := range landmarks {
		dials.Go(func() {
			conn, err := g.dial(ctx, net.JoinHostPort(l.host, l.port))
			if err != nil {
				return
			}
			_ = conn.Close()
			mu.Lock()
			defer mu.Unlock()
			if answered != nil || slices.ContainsFunc(first, func(other landmark) bool { return other.host == l.host }) {
				return
			}
			if first = append(first, l); len(first) == need {
				answered, took = first, time.Since(began)
				stop()
			}
		})
	}
	dials.Wait()
	return answered, took
}
