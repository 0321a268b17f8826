package provider

import (
	"context"
	"io"
	"time"
)

// leastOffer is the window, in segments, that a sender always has. With
// fewer, the system would hold back its acknowledgements.
const leastOffer = spareSegments + 1

// downlink keeps the queue before the provider's downlink short, since a challenge waits
// there twice. It offers each sender the window that a download would allow itself.
type downlink struct{ queue routerQueue }

// receive returns a request's body, paced.
func (d *downlink) receive(ctx context.Context, body io.Reader) io.Reader {
	conn := connectionOf(ctx)
	if conn == nil {
		return body
	}
	return &pacedBody{body: body, downlink: d, conn: conn}
}

type pacedBody struct {
	body     io.Reader
	downlink *downlink
	conn     *connection
	offered  time.Time
}

func (b *pacedBody) Read(p []byte) (int, error) {
	if now := time.Now(); now.Sub(b.offered) >= pollEvery {
		b.offered = now
		if state, known := b.conn.socket.receiving(); known {
			b.conn.socket.offer(max(b.downlink.queue.room(now, &b.conn.inward, state), leastOffer*state.segment))
		}
	}
	return b.body.Read(p)
}
