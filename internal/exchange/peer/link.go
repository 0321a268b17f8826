package peer

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/system/rawtcp"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var errSilent = errors.New("peer fell silent")

// link is one authenticated connection.
type link struct {
	remote *remote
	sock   *socket
	conn   io.ReadWriter
	ctx    context.Context
	cancel context.CancelCauseFunc
	wake   chan struct{}
	// hasChannels says that both ends know the frames of channels.
	hasChannels bool

	// stalled is set while we are the ones not reading.
	stalled atomic.Bool
	silence int // heartbeats with nothing heard; only the heartbeat touches it

	mu      sync.Mutex
	backlog backlog
	pings   pings
	beatDue bool // a heartbeat waits for the next frames to leave
}

func newLink(r *remote, sock *socket, conn io.ReadWriter) *link {
	l := &link{remote: r, sock: sock, conn: conn, wake: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	return l
}

// close ends the link. The first reason given is the one that is kept.
func (l *link) close(why error) {
	l.cancel(why)
	_ = l.sock.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backlog = backlog{excess: l.backlog.excess}
	l.account()
}

// beat is called once a heartbeat, and allows patience silent ones in a row.
// A heartbeat travels with other frames, and alone only if a whole beat had none.
func (l *link) beat(patience int) {
	if l.silence++; l.sock.heard.Swap(false) || l.stalled.Load() {
		l.silence = 0
	}
	if l.silence >= patience {
		l.close(errSilent)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.beatDue {
		wait.Signal(l.wake)
	}
	l.beatDue = true
}

// writeBuffers are shared, so that an idle link holds none.
var writeBuffers = sync.Pool{New: func() any { return new([2 * (chunkSize + headerSize)]byte) }}

func (l *link) writeLoop() error {
	for {
		select {
		case <-l.ctx.Done():
			return l.ctx.Err()
		case <-l.wake:
			if err := l.flush(); err != nil {
				return err
			}
		}
	}
}

func (l *link) flush() error {
	buf := writeBuffers.Get().(*[2 * (chunkSize + headerSize)]byte)
	defer writeBuffers.Put(buf)
	for {
		frames := l.takeFrames(buf[:0])
		if len(frames) == 0 {
			return nil
		}
		if _, err := l.conn.Write(frames); err != nil {
			return err
		}
	}
}

// takeFrames moves about one chunk's worth from the queues to dst, urgent first.
func (l *link) takeFrames(dst []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.beatDue {
		dst, l.beatDue = append(dst, heartbeat...), false
	}
	dst = l.pings.takeFrames(dst, l.remote.network.round.Load())
	b := &l.backlog
	for lane := range lanes {
		for len(b.queues[lane]) > 0 && len(dst) < chunkSize {
			dst = b.takeFrame(dst, lane)
		}
	}
	for c := range channels {
		for len(b.channels[c].messages) > 0 && len(dst) < chunkSize {
			dst = b.channels[c].takeFrame(dst, c)
		}
	}
	l.account()
	return dst
}

func (l *link) readLoop() error {
	network := l.remote.network
	frames := frameReader{r: l.conn, pinged: func(kind byte, round uint16) {
		l.hearPing(kind, round)
		if kind == kindAnswer && l.sock.tcp != nil {
			l.sock.tcp.ExpectRequest() // the peer's own ping is likely to come next
		}
	}}
	undelivered := 0
	if !l.remote.Standby {
		defer func() { network.inbox.lose(l.remote.ID, undelivered) }()
	}
	for {
		frames.maxMessage = int(network.maxMessage.Load())
		lane, msg, err := frames.next()
		if undelivered += frames.size; err != nil {
			return err
		}
		// Handling a lane's message can take long, and pings must be answered meanwhile. A channel's
		// messages are many and quick, so they leave the waking to the next timer.
		if msg != nil && lane < lanes {
			rawtcp.WakeMonitor()
		}
		l.stalled.Store(true)
		err = l.remote.budget.WaitN(l.ctx, frames.size+messageCost)
		if l.remote.Standby {
			msg = nil
		}
		if err == nil && msg != nil && lane >= lanes {
			if !l.hasChannels || network.ports[lane-lanes].inbox.offer(l.remote.ID, msg) {
				err = l.remote.budget.WaitN(l.ctx, floodCost*len(msg))
			}
			undelivered, msg = undelivered-len(msg), nil
		}
		if err == nil && msg != nil {
			err = network.inbox.deliver(l.ctx, l.remote.ID, lane, msg)
		}
		if err == nil && msg != nil {
			undelivered -= len(msg)
			// Waiting now, and not with the next message in hand, saves holding that one.
			err = network.inbox.awaitRoom(l.ctx, l.remote.ID)
		}
		l.sock.heard.Store(true)
		l.stalled.Store(false)
		if err != nil {
			return err
		}
	}
}
