package provider

import (
	"context"
	"math"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// pollEvery is how often a download with a full window looks for room.
	pollEvery = 4 * time.Millisecond
	// maxRoom is the most that a download sends before it looks at its window again.
	maxRoom = 512 << 10
	// ratePiece is the most that a download sends at once under a limit on rate.
	ratePiece = content.GroupSize
)

// uplink shares the provider's link among downloads, and leaves room for small reads.
type uplink struct {
	limiter *rate.Limiter // nil for no limit
	// turn is held by the one download that waits for the limiter. If all waited there,
	// those that hang up would leave it in debt, and the link idle for as long.
	turn  *semaphore.Weighted
	queue routerQueue
}

func newUplink(bytesPerSecond uint64) *uplink {
	u := &uplink{turn: semaphore.NewWeighted(1)}
	if bytesPerSecond > 0 {
		u.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), max(ratePiece, int(bytesPerSecond/10)))
	}
	return u
}

type connectionKey struct{}

// connection is what downloads keep about their connection, between requests too.
type connection struct {
	net.Conn
	window window
}

func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{Conn: conn})
}

// download returns the writer for one download's answer.
func (u *uplink) download(ctx context.Context, w *patientWriter, counted *traffic) *download {
	conn, _ := ctx.Value(connectionKey{}).(*connection)
	return &download{ctx: ctx, uplink: u, w: w, conn: conn, counted: counted}
}

type download struct {
	ctx     context.Context
	uplink  *uplink
	w       *patientWriter
	conn    *connection // nil under another server than Serve's
	counted *traffic
	room    int // bytes that the window has granted, and that are not yet sent
}

func (d *download) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		if n, err = d.awaitRoom(len(p) - sent); err != nil {
			break
		}
		if n, err = d.w.Write(p[sent : sent+n]); err == nil {
			err = http.NewResponseController(d.w.w).Flush() // the window counts only what the system has
		}
		sent, d.room = sent+n, d.room-n
		d.counted.add(n)
	}
	return sent, err
}

// awaitRoom waits until some of want bytes may be sent, and returns how many.
func (d *download) awaitRoom(want int) (int, error) {
	for began := time.Now(); d.room == 0; {
		state, known := sendState{}, false
		if d.conn != nil {
			state, known = sendStateOf(d.conn.Conn)
		}
		if !known {
			d.room = math.MaxInt
			break
		}
		now := time.Now()
		if d.room = min(d.uplink.queue.room(now, &d.conn.window, state), maxRoom); d.room > 0 {
			break
		}
		if now.Sub(began) > stallLimit {
			return 0, os.ErrDeadlineExceeded
		} else if !wait.For(d.ctx, pollEvery) {
			return 0, d.ctx.Err()
		}
	}
	if d.uplink.limiter == nil {
		return min(want, d.room), nil
	}
	want = min(want, d.room, ratePiece)
	if err := d.uplink.turn.Acquire(d.ctx, 1); err != nil {
		return 0, err
	}
	defer d.uplink.turn.Release(1)
	return want, d.uplink.limiter.WaitN(d.ctx, want)
}
