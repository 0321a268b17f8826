package fetch

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ErrWaySlow is the ErrWayFailed of a relay that took a body too slowly. Each one
// halves the pace that is asked of that provider's relays, so repeating the call ends.
var ErrWaySlow = fmt.Errorf("%w: it is too slow", ErrWayFailed)

// At first a relay must take leastPace bytes a second on average, after paceGrace.
const leastPace, paceGrace = 8 << 10, 30 * time.Second

// paces has, by provider's key, the pace that its relays must keep, where that is under leastPace.
// A relay that drips looks like a thin line, until another way does better.
type paces struct{ lowered sync.Map }

func (p *paces) of(key keys.SignKey) int64 {
	if pace, found := p.lowered.Load(key); found {
		return pace.(int64)
	}
	return leastPace
}

// A pacedBody fails once its reader has fallen behind a pace. Time spent on its source does not count.
type pacedBody struct {
	source       io.Reader
	length, pace int64
	tooSlow      func()

	sent   int64
	waited time.Duration
	last   time.Time
}

func (b *pacedBody) Read(p []byte) (int, error) {
	if b.sent > 0 {
		b.waited += time.Since(b.last)
	}
	if b.isBehind() {
		b.tooSlow()
		return 0, ErrWaySlow
	}
	n, err := b.source.Read(p)
	b.sent, b.last = b.sent+int64(n), time.Now()
	return n, err
}

// isBehind reports whether starting again at the pace would end sooner than going on.
func (b *pacedBody) isBehind() bool {
	return (b.waited-paceGrace).Seconds()*float64(b.pace)*float64(b.length-b.sent) > float64(b.sent)*float64(b.length)
}

// A watchedReply is a large answer, for whose failure its way is doubted.
type watchedReply struct {
	io.ReadCloser
	doubt func()
}

func (r watchedReply) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if err != nil && err != io.EOF {
		r.doubt()
		err = pathsError{err.Error(), errors.Join(err, ErrWayFailed)}
	}
	return n, err
}
