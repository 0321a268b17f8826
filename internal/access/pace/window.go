package pace

import (
	"sync"
	"time"
)

// TCP fills whatever queue a home router has, often seconds long, and a small
// read then waits behind it for each of its round trips. So a download keeps no
// more bytes under way than its reader took in the last round trip plus
// queueTarget. By Little's law the queue then holds queueTarget of data, however
// fast the link is and however many downloads share it. TCP Vegas and LEDBAT
// rest on the same idea.
const (
	queueTarget = 100 * time.Millisecond
	// spareSegments is what each download may add to that. It lets a newcomer
	// gain an equal share, and a reader acknowledge without delay.
	spareSegments = 2
	// While there is no queue, one download in each queueTarget may begin with firstSegments, as TCP does.
	// That saves a small file one or two round trips, and takes a 2 Mbit/s line 60 ms.
	firstSegments = 10
	// A download that has sent over one byte in lossyShare twice adds only one segment to the queue.
	lossyShare = 50
	// historySteps is how finely a window remembers what was taken.
	historySteps = 16

	// A connection that opens behind a queue takes it for distance, and would add
	// its own on top. So it goes by the queue that the others see, until all have
	// rested for a round trip and it has seen its bare one. They do that once in
	// restEvery if there was a queue, for at most longestRest.
	restEvery   = 10 * time.Second
	longestRest = time.Second
	// queueMemory is how long one download's view of the queue is used for newcomers.
	queueMemory = time.Second
)

// sendState is what the system knows about a connection's sending side.
type sendState struct {
	acknowledged uint64 // bytes, since the connection opened
	resent       uint64 // likewise; a lower bound, which can fall
	underWay     int    // bytes written and not yet acknowledged
	segment      int
	// The least round trip so far, and the mean of the latest.
	least, recent time.Duration
}

// queued reports whether packets have been waiting somewhere on the way.
func (s sendState) queued() bool { return s.recent-s.least > queueTarget/4 }

// lossy reports whether the connection has lost more than a sound path does.
func (s sendState) lossy() bool { return s.resent*lossyShare > s.acknowledged }

// routerQueue is what downloads know together about the queue before the
// uplink, or uploads about that before the downlink. It is safe for concurrent use.
type routerQueue struct {
	mu       sync.Mutex
	seen     time.Time     // when a download last met it
	wait     time.Duration // the longest that one has met of late
	waitSeen time.Time
	restFrom time.Time // the latest rest, which may be under way
	restTo   time.Time
	// The last download that began with firstSegments, and when.
	started   *window
	startedAt time.Time
}

// room is window.room, shared with the other downloads.
func (q *routerQueue) room(now time.Time, w *window, s sendState) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if w.opened.IsZero() {
		if w.opened, w.distance = now, s.least; now.Sub(q.seen) < queueMemory {
			w.distance = max(s.least-q.wait, 0)
		}
	}
	if rested := w.opened.Before(q.restFrom) && now.After(q.restTo.Add(s.least)); !rested {
		s.least = min(s.least, w.distance)
	}
	if w.bare = s.least; s.queued() {
		if wait := s.recent - s.least; wait > q.wait || now.Sub(q.waitSeen) > queueMemory {
			q.wait, q.waitSeen = wait, now
		}
		q.seen = now
		if now.Sub(q.restFrom) > restEvery {
			q.restFrom, q.restTo = now, now.Add(min(s.least+q.wait+queueTarget, longestRest))
		}
	}
	if room := w.room(now, s, now.Sub(q.seen) < queueMemory); now.After(q.restTo) {
		return room
	}
	return 0
}

// roomToSend is room for a download, which may begin with firstSegments.
func (q *routerQueue) roomToSend(now time.Time, w *window, s sendState) int {
	room, first := q.room(now, w, s), firstSegments*s.segment
	q.mu.Lock()
	defer q.mu.Unlock()
	if room == 0 || room >= first || s.underWay > 0 || s.lossy() || now.Sub(q.seen) < queueMemory {
		return room
	}
	if now.Sub(q.startedAt) >= queueTarget {
		q.started, q.startedAt = w, now
	}
	if q.started != w {
		return room
	}
	return first
}

// window decides how much a connection may send. The zero value is a new one's.
type window struct {
	history []taken // oldest first
	// opened is when the connection first sent a download, and distance its round
	// trip at that time without the queue.
	opened   time.Time
	distance time.Duration
	bare     time.Duration // the round trip that it goes by at present
}

type taken struct {
	at           time.Time
	acknowledged uint64
}

// room returns how many more bytes may be written now: none, or at least a
// segment. queue says whether any download is meeting a queue.
func (w *window) room(now time.Time, s sendState, queue bool) int {
	horizon := s.least + queueTarget
	// A connection's packets pass the link in bunches, so over less than a round
	// trip it would seem to have the whole link.
	span := max(horizon, s.recent)
	if n := len(w.history); n == 0 || now.Sub(w.history[n-1].at) >= span/historySteps {
		w.history = append(w.history, taken{now, s.acknowledged})
	}
	for len(w.history) > 1 && now.Sub(w.history[1].at) >= span {
		w.history = w.history[1:]
	}
	oldest := w.history[0]
	spare := spareSegments * s.segment
	if s.lossy() { // the router may have no room for queueTarget
		horizon, queue, spare = s.least, true, s.segment
	}
	size := float64(s.acknowledged-oldest.acknowledged) * min(1, float64(horizon)/float64(now.Sub(oldest.at)+1))
	if !queue {
		size *= 2 // the link has more to give
	}
	if room := max(int(size)+spare, spareSegments*s.segment) - s.underWay; room >= s.segment {
		return room
	}
	return 0
}
