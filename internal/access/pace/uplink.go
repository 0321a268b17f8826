// Package pace keeps a provider's long transfers from filling its router's queues, where challenges would wait behind them.
// It also applies the operator's limits on rate.
package pace

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// pollEvery is how often a download with a full window looks for room.
	pollEvery = 4 * time.Millisecond
	// stallLimit is how long a download waits for its reader to take any bytes.
	stallLimit = 30 * time.Second
	// maxRoom is the most that a download sends before it looks at its window again.
	maxRoom = 512 << 10
	// Piece is what an answer sends in one turn, at the limit on rate or among the
	// senders. It holds a group and its proof, so each turn renews the reader's patience.
	Piece = content.GroupSize + 3<<10
)

var errStalled = fmt.Errorf("the other end takes no bytes: %w", os.ErrDeadlineExceeded)

// Uplink shares the provider's link among long answers, and leaves room for challenges.
type Uplink struct {
	limit   *crowd.Turnstile // the operator's, or nil
	valve   *valve
	queue   routerQueue
	senders senders
}

// newLimit returns a turnstile for bytes that can grant a Piece at once, or nil for a rate of zero.
func newLimit(bytesPerSecond uint64) *crowd.Turnstile {
	if bytesPerSecond == 0 {
		return nil
	}
	return crowd.NewTurnstile(rate.Limit(bytesPerSecond), max(Piece, int(bytesPerSecond/10)))
}

// Download returns the writer for an answer that the operator's limit covers. It tells count of the bytes that it sends.
// ctx is the request's, and w must hand each write to the system.
func (u *Uplink) Download(ctx context.Context, w io.Writer, count func(bytes int)) io.Writer {
	return &download{ctx: ctx, uplink: u, w: w, conn: connectionOf(ctx), count: count}
}

// Yielding is Download for an answer that gives way to challenges, and has no other limit.
func (u *Uplink) Yielding(ctx context.Context, w io.Writer) io.Writer { return u.Download(ctx, w, nil) }

type download struct {
	ctx    context.Context
	uplink *Uplink
	w      io.Writer
	conn   *connection // or nil
	count  func(int)   // nil if the operator's limits do not apply
	room   int         // bytes that the window has granted, and that are not yet sent
	seat   *seat       // nil between turns, so a slow disk or the limiter keeps no place
}

func (d *download) Write(p []byte) (sent int, err error) {
	limited, governed := d.count != nil && d.uplink.limit != nil, d.uplink.valve.governs(d.conn)
	for sent < len(p) && err == nil {
		n := min(len(p)-sent, Piece)
		if limited {
			err = d.awaitRate(n)
		}
		if governed && err == nil {
			err = d.uplink.valve.pass(d.ctx, d.conn.source, n)
		}
		if err != nil {
			return sent, err
		}
		if !limited && !governed && d.room >= len(p)-sent {
			n = len(p) - sent
		}
		n, err = d.sendTurn(p[sent : sent+n])
		d.uplink.valve.noteSent(d.conn, n)
		if sent += n; d.count != nil {
			d.count(n)
		}
	}
	return sent, err
}

func (d *download) awaitRate(bytes int) error { return d.uplink.limit.PassN(d.ctx, d, bytes) }

func (d *download) sendTurn(p []byte) (sent int, err error) {
	defer d.leaveSeat()
	err = d.ctx.Err() // each write would renew the time limit
	for sent < len(p) && err == nil {
		if err = d.awaitRoom(); err == nil {
			var n int
			n, err = d.w.Write(p[sent:min(len(p), sent+min(d.room, len(p)))])
			sent, d.room = sent+n, d.room-n
		}
	}
	return sent, err
}

func (d *download) leaveSeat() {
	if d.seat != nil {
		d.seat.release()
		d.seat = nil
	}
}

// awaitRoom waits until some bytes may be sent. It asks for a place only once the
// window has room, so a reader that has stopped takes none.
func (d *download) awaitRoom() (err error) {
	for began := time.Now(); d.room == 0; {
		state, known := sendState{}, false
		if d.conn != nil && d.conn.socket != nil {
			state, known = d.conn.socket.sending()
		}
		if !known {
			d.room = math.MaxInt
			break
		}
		now := time.Now()
		room := min(d.uplink.queue.roomToSend(now, &d.conn.outward, state), maxRoom)
		if f, arrived := d.conn.timing.arrival(now, state, d.conn.outward.bare); arrived {
			d.uplink.senders.learn(now, f)
		}
		if d.seat != nil && state.lossy() && d.uplink.senders.overfull() {
			d.leaveSeat() // the rest of its turn would mostly be lost
		}
		switch {
		case room == 0 && now.Sub(began) > stallLimit:
			return errStalled
		case room == 0:
			if !wait.For(d.ctx, pollEvery) {
				return d.ctx.Err()
			}
		case d.seat != nil && d.seat.renew():
			d.room = room
			d.conn.timing.depart(now, state)
		default:
			if d.seat, err = d.uplink.senders.take(d.ctx, d.conn.source, d.conn.timing.lossless() && !state.lossy()); err != nil {
				return err
			}
			began = time.Now() // the wait was not the reader's doing
		}
	}
	return nil
}
