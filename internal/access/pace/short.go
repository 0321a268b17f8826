package pace

import (
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

const (
	// In each freePeriod, the first freeReads of a lane never wait. An auditor makes one in six minutes, or in a trial one in 6 s.
	freePeriod = 4 * time.Second
	freeReads  = 8
	// readsAtOnce is how many of a lane's further reads may be at the store, so that others queue behind no more.
	readsAtOnce = 32
	// answerOverhead is about what a proof and the headers add to a short answer.
	answerOverhead = 1500
)

// A lane is the short reads of one kind from one source. Nothing else about a reader
// counts, since a daemon that could tell auditors from others could serve them alone.
type lane struct {
	source   netip.Prefix
	oneChunk bool // like a challenge
}

// shortReads keeps a reader of many small files, or a flood, from crowding out other readers' short reads.
type shortReads struct {
	// Reads of one chunk have a valve of their own, so they never take turns with long transfers.
	chunks, others *valve
	places         *crowd.Places
	challenges     func() float64

	mu     sync.Mutex
	period time.Time // when it began
	counts map[lane]int
}

// Crosses reports whether the answer to a request may pass the line. It must see each request before that is answered.
func (l *Line) Crosses(r *http.Request) bool {
	conn := connectionOf(r.Context())
	if conn != nil {
		conn.noteReader(r)
		if l.gauge.scope() > machine && !l.gauge.reached.Load() {
			l.count(&l.sent, 0) // so that the landmarks are tried
		}
	}
	return l.crosses(conn)
}

// InTurn calls answer when it is the turn of a short read of so many bytes, which Crosses the line.
// It returns an error instead if the reader hangs up first.
func (l *Line) InTurn(r *http.Request, bytes int, answer func()) error {
	ctx, conn := r.Context(), connectionOf(r.Context())
	in, valve := lane{conn.source, bytes <= batch.ChunkBytes}, l.others
	send := func() error {
		l.count(&l.sent, bytes+answerOverhead)
		answer()
		return nil
	}
	// Behind a proxy that names no reader all challenges are in one lane, so holding that back would only delay them.
	if in.oneChunk && scopeOf(in.source.Addr()) != public || l.isFree(in) {
		return send()
	}
	if in.oneChunk {
		valve = l.chunks
	}
	if l.sees(conn) { // its round trip is fresh only before it waits
		if state, known := conn.socket.sending(); known {
			l.gauge.observe(state)
		}
	}
	return l.places.Do(ctx, in, func() error {
		if err := valve.pass(ctx, in, bytes+answerOverhead); err != nil {
			return err
		}
		return send()
	})
}

// isFree counts a read, and reports whether it is among its lane's first in this period.
// That covers all the challenges that are due, even if epochs are short and all come from one address.
func (s *shortReads) isFree(in lane) bool {
	free := freeReads
	if in.oneChunk && s.challenges != nil {
		free += int(s.challenges() * freePeriod.Seconds())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.Sub(s.period) >= freePeriod {
		s.period, s.counts = now, map[lane]int{}
	}
	s.counts[in]++
	return s.counts[in] <= free
}
