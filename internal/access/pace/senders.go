package pace

import (
	"container/list"
	"context"
	"net/netip"
	"sync"
	"time"
)

// Windows keep the router's queue short only among a few: each has its spare segments, and
// an answer on a new connection is over before it has learned anything. So only so many
// answers send at once, and the others wait in the daemon, where they delay no challenge.
const (
	// firstPlaces may send at once on a link that has been idle, and leastPlaces however long its queue is. A link must show
	// that it has room for more, since on a thin one the first segments of a few dozen answers make a queue of seconds.
	firstPlaces, leastPlaces = 8, 4
	// unheardPlaces may send while no reader takes anything, so that those that have vanished soon make way.
	unheardPlaces = 32
	// There are fewer places while every sender meets a queue of crowdedQueue, or while one
	// byte in crowdedLoss is sent twice, which is all that a short queue shows.
	crowdedQueue = 5 * queueTarget / 2
	crowdedLoss  = 10
	// Once losses have cut the places below leastPlaces, they do not grow for lossPause, since a short queue never looks crowded.
	lossPause = 10 * time.Second
	// farthest is the longest round trip that is put down to distance, unless all are longer.
	// A new connection cannot tell distance from a queue, and would let that grow without end.
	farthest = 300 * time.Millisecond
	// The number of places changes once in a round, which has at least this time and so many flights.
	leastRound, roundFlights = queueTarget / 2, 16
	// lease is how long a sender keeps its place while it sends nothing. It outlasts a rest.
	lease = 3 * longestRest / 2
)

// A flight is what became of the bytes that a connection sent at one time.
type flight struct {
	sent time.Time
	bare time.Duration // the connection's round trip with no queue, as far as it knows
	// The bytes that the connection delivered, and sent again, since its last flight.
	delivered, resent uint64
}

// timing times a connection's flights, one after another. The system's own mean lags by
// many round trips, and is stale after a wait for a place.
type timing struct {
	sent                 time.Time // zero if none is being timed
	first                uint64    // the count of acknowledged bytes that its first will make
	looked               time.Time
	acknowledged, resent uint64 // when the last arrived
	unharmed             uint64 // the bytes delivered since the last flight that had a loss
}

// lossless reports whether the connection has shown that the losses of others are not on its path.
func (t *timing) lossless() bool { return t.unharmed >= Piece/2 }

// depart notes that bytes are about to be written.
func (t *timing) depart(now time.Time, s sendState) {
	if t.sent.IsZero() {
		t.sent, t.first = now, s.acknowledged+uint64(s.underWay)+1
	}
}

// arrival returns the flight that has just been acknowledged, if any. It forgets
// one that arrived while nobody looked, as when the disk was slow.
func (t *timing) arrival(now time.Time, s sendState, bare time.Duration) (_ flight, arrived bool) {
	unseen := now.Sub(t.looked)
	if t.looked = now; t.sent.IsZero() || s.acknowledged < t.first {
		return flight{}, false
	}
	s.resent = max(s.resent, t.resent)
	f := flight{t.sent, bare, s.acknowledged - t.acknowledged, s.resent - t.resent}
	t.sent, t.acknowledged, t.resent = time.Time{}, s.acknowledged, s.resent
	if t.unharmed += f.delivered; f.resent > 0 {
		t.unharmed = 0
	}
	return f, unseen < queueTarget
}

// width decides how many answers may send at once. The zero value is an idle link's.
type width struct {
	places  int
	crowded bool          // it has been, so places no longer double
	nearest time.Duration // the least round trip of all
	lost    time.Time     // when losses last cut the places

	// Of the flights that were sent in this round:
	began             time.Time
	flights           int
	shortest, total   time.Duration // of their waits; one reader's own queue is not the link's
	delivered, resent uint64
}

func (w *width) now() int {
	if w.places == 0 {
		return firstPlaces
	}
	return w.places
}

// learn takes a flight that has just arrived, while so many answers send and so many wait.
func (w *width) learn(now time.Time, f flight, sending, waiting int) {
	if w.began.IsZero() {
		w.began, w.nearest = f.sent, now.Sub(f.sent)
	}
	w.nearest = min(w.nearest, now.Sub(f.sent))
	if w.delivered, w.resent = w.delivered+f.delivered, w.resent+f.resent; f.sent.Before(w.began) {
		return
	}
	queue := now.Sub(f.sent) - min(f.bare, max(farthest, w.nearest))
	if w.flights, w.total = w.flights+1, w.total+queue; w.flights == 1 || queue < w.shortest {
		w.shortest = queue
	}
	if now.Sub(w.began) < leastRound || w.flights < min(sending, roundFlights) {
		return
	}
	places, least, crowded := w.now(), leastPlaces, w.shortest > crowdedQueue
	if w.resent*crowdedLoss > w.delivered { // the queue may not even hold the spare segments of a few
		least, crowded, w.lost = 1, true, now
	}
	mean := w.total / time.Duration(w.flights)
	switch {
	case sending > places: // the last cut has yet to tell
	case crowded && !w.crowded:
		places = max(sending/2, least)
	case crowded:
		places = max(sending*3/4, least)
	case now.Sub(w.lost) < lossPause && places < leastPlaces:
	case waiting == 0: // places that go unused prove nothing about the link
		places = min(places, max(2*sending, firstPlaces))
	case mean < queueTarget/2 && !w.crowded:
		places *= 2
	case mean < crowdedQueue || w.shortest < queueTarget/2:
		places += 1 + places/8
	}
	*w = width{places: places, crowded: w.crowded || crowded, nearest: w.nearest, lost: w.lost, began: now}
}

// senders hands out the places. Sources take turns, so one that asks for much mostly
// delays itself. It is safe for concurrent use.
type senders struct {
	mu               sync.Mutex
	width            width
	sending, waiting int
	exempt           int // of those sending, how many take none of the places; see take
	idleFrom         time.Time
	heard            time.Time                   // when a flight last arrived
	lines            map[netip.Prefix]*list.List // for each source, a channel for each that waits
	order            list.List                   // of the sources in lines; the first is next
}

// A seat is one answer's hold on a place.
type seat struct {
	leave func()
	lapse *time.Timer
}

// take waits for a place. Only losses cut the places below leastPlaces, and those may be at
// one reader's end. So lossless connections may use the places that were cut. Those that remain
// are kept for the answers that wait, which could otherwise never show that they lose nothing.
func (s *senders) take(ctx context.Context, from netip.Prefix, lossless bool) (*seat, error) {
	granted := make(chan struct{})
	s.mu.Lock()
	if s.sending == 0 && time.Since(s.idleFrom) > queueMemory {
		s.width = width{}
	}
	if lossless && max(s.width.now()+s.exempt, s.sending) < leastPlaces {
		defer s.mu.Unlock()
		s.sending, s.exempt = s.sending+1, s.exempt+1
		return s.newSeat(1), nil
	}
	line := s.lines[from]
	if line == nil {
		if line = list.New(); s.lines == nil {
			s.lines = map[netip.Prefix]*list.List{}
		}
		s.lines[from] = line
		s.order.PushBack(from)
	}
	own := line.PushBack(granted)
	s.waiting++
	s.grant()
	s.mu.Unlock()

	select {
	case <-granted:
		return s.newSeat(0), nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-granted:
		s.sending--
		s.grant()
	default:
		line.Remove(own)
		s.waiting--
	}
	return nil, ctx.Err()
}

// newSeat returns a seat that has added so many, 0 or 1, to s.exempt.
func (s *senders) newSeat(exempt int) *seat {
	leave := sync.OnceFunc(func() { s.leave(exempt) })
	return &seat{leave, time.AfterFunc(lease, func() { s.widenIfUnheard(); leave() })}
}

// renew extends the lease, and reports false if that has run out.
func (s *seat) renew() bool { return s.lapse.Stop() && !s.lapse.Reset(lease) }

// release gives the place up, if it is still held.
func (s *seat) release() {
	s.lapse.Stop()
	s.leave()
}

func (s *senders) leave(exempt int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending, s.exempt, s.idleFrom = s.sending-1, s.exempt-exempt, time.Now()
	s.grant()
}

// widenIfUnheard is called when a lease runs out. Behind a queue some flights would still arrive.
func (s *senders) widenIfUnheard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.width.crowded && s.waiting > 0 && time.Since(s.heard) > longestRest {
		s.width.places = max(s.width.places, unheardPlaces)
	}
}

// overfull reports whether more answers are sending than the latest cut has left places for.
func (s *senders) overfull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sending-s.exempt > s.width.now()
}

func (s *senders) learn(now time.Time, f flight) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard = now
	if s.exempt > 0 { // sound connections show that the losses are over, or elsewhere
		s.width.lost = time.Time{}
	}
	s.width.learn(now, f, s.sending-s.exempt, s.waiting)
	s.grant()
}

// grant fills the free places. The caller holds the lock.
func (s *senders) grant() {
	for s.sending-s.exempt < s.width.now() && s.order.Len() > 0 {
		next := s.order.Front()
		from := next.Value.(netip.Prefix)
		line := s.lines[from]
		if line.Len() > 0 { // or all have hung up
			close(line.Remove(line.Front()).(chan struct{}))
			s.sending, s.waiting = s.sending+1, s.waiting-1
		}
		if s.order.MoveToBack(next); line.Len() == 0 {
			s.order.Remove(next)
			delete(s.lines, from)
		}
	}
}
