package crowd

import (
	"bytes"
	"context"
	"math"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// What net/http holds for a connection.
const (
	// placeBytes covers a connection's stacks and buffers, and spareBytes more
	// an ordinary request with its answer.
	placeBytes = 24 << 10
	spareBytes = 8 << 10
	// Each byte of a request is held twice, up to keptBytes; longer ones are
	// streamed. In the first headBytes, each header line or query field is a map entry.
	keptBytes  = 64 << 10
	headBytes  = 16 << 10
	fieldBytes = 128
	// bufferedBytes of an answer are in buffers that the connection has anyway.
	bufferedBytes = 4 << 10
)

// ListenHTTP is Listen for an HTTP server whose memory matters. A connection with
// a large request or answer takes several places, and connections that lost
// theirs are bounded until the server is done with them. The server's
// ConnContext must be this package's, so that no handler waits for such a one.
func ListenHTTP(l net.Listener, places int) net.Listener {
	places = min(places, math.MaxInt/2)
	ctx, cancel := context.WithCancel(context.Background())
	return &httpListener{l, NewRoom(places), semaphore.NewWeighted(int64(places + places/4 + 1)), ctx, cancel}
}

type httpListener struct {
	net.Listener
	room   *Room
	served *semaphore.Weighted
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *httpListener) Accept() (net.Conn, error) {
	if l.served.Acquire(l.ctx, 1) != nil {
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		l.served.Release(1)
		return nil, err
	}
	ctx, watched := Watch(l.ctx, conn)
	return &weighed{
		seated: seated{watched, l.room.Admit(watched)}, ctx: ctx, places: 1,
		release: sync.OnceFunc(func() { l.served.Release(1) }),
	}, nil
}

func (l *httpListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// ConnContext ends a connection's requests when it loses its place, or the
// listener closes. By itself, net/http does not notice a closed connection while
// a body or a further request is unread.
func ConnContext(_ context.Context, conn net.Conn) context.Context {
	w := conn.(*weighed)
	return context.WithValue(w.ctx, guestKey{}, w.guest)
}

type guestKey struct{}

// Waiting lets a request's connection make room for an upload or download, until done is called. It is for a request
// that waits for news, and that its caller can simply make again. Without ConnContext it does nothing.
func Waiting(ctx context.Context) (done func()) {
	guest, ok := ctx.Value(guestKey{}).(*Guest)
	if !ok {
		return func() {}
	}
	guest.restAmong(&guest.room.waiting)
	return func() { guest.restAmong(nil) }
}

// weighed keeps as many places as its costliest request has needed.
type weighed struct {
	seated
	ctx     context.Context
	release func()

	mu           sync.Mutex
	read, fields int // since the last answer
	places       int
}

func (w *weighed) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.mu.Lock()
	defer w.mu.Unlock()
	head := p[:min(n, max(0, headBytes-w.read))]
	w.fields += bytes.Count(head, []byte("\n")) + bytes.Count(head, []byte("&"))
	w.read = min(w.read+n, keptBytes)
	w.need(2*w.read + fieldBytes*w.fields)
	return n, err
}

func (w *weighed) Write(p []byte) (int, error) {
	w.mu.Lock()
	w.read, w.fields = 0, 0
	w.need(len(p) - bufferedBytes)
	w.mu.Unlock()
	return w.Conn.Write(p)
}

func (w *weighed) need(extra int) {
	if places := 1 + (extra-spareBytes+placeBytes-1)/placeBytes; places > w.places {
		w.guest.Grow(places - w.places)
		w.places = places
	}
}

func (w *weighed) Close() error {
	defer w.release()
	return w.seated.Close()
}
