package tunnel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/yamux"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// What one relay may ask of a daemon. A relay can lie about where requests come
// from, so all tunnels together must stay under the daemon's cap on connections.
const (
	maxStreams       = 256
	maxTransfers     = 96
	maxDials         = 16
	streamsPerSecond = 2000
)

// Dialer opens a TCP connection to a relay's host:port.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// Client is the daemon's end of a tunnel.
type Client struct {
	relay              string
	dial               Dialer
	session            *yamux.Session
	streams, transfers *crowd.Room
	dials              *semaphore.Weighted
}

// Open opens a tunnel to a relay. The caller must then call Serve.
func Open(ctx context.Context, dial Dialer, relay string, secret *keys.Secret) (*Client, error) {
	c := &Client{
		relay: relay, dial: dial,
		streams: crowd.NewRoom(maxStreams), transfers: crowd.NewRoom(maxTransfers), dials: semaphore.NewWeighted(maxDials),
	}
	conn, err := c.connect(ctx, relay, Path, func(conn net.Conn) error { return logIn(conn, relay, secret) })
	if err != nil {
		return nil, err
	}
	c.session, err = yamux.Client(conn, muxConfig(daemonPing))
	return c, err
}

func logIn(conn net.Conn, relay string, secret *keys.Secret) error {
	var hello greeting
	if err := receive(conn, &hello); err != nil {
		return err
	}
	if err := send(conn, login{secret.Public().Sign, secret.Sign(loginDigest(relay, hello.Nonce))}); err != nil {
		return err
	}
	var answer decision
	if err := receive(conn, &answer); err != nil || answer.Refused == "" {
		return err
	}
	return fmt.Errorf("the relay refused the tunnel: %q", answer.Refused)
}

// connect dials the relay, leaves HTTP, and runs the rest of the handshake.
func (c *Client) connect(ctx context.Context, address, path string, handshake func(net.Conn) error) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, setupLimit)
	defer cancel()
	conn, err := c.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = upgrade(conn, c.relay, path); err == nil {
		err = handshake(conn)
	}
	if err == nil && keep() {
		return conn, nil
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the relay does not answer: %w", ctx.Err())
	}
	return nil, err
}

func upgrade(conn net.Conn, relay, path string) error {
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", path, relay, protocol); err != nil {
		return err
	}
	resp, err := http.ReadResponse(bufio.NewReader(byteByByte{io.LimitReader(conn, maxMessage)}), nil) //nolint:bodyclose // the caller owns conn
	if err == nil && resp.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("status %d, which is not a relay's answer", resp.StatusCode)
	}
	return err
}

// byteByByte keeps a buffered reader from taking what follows the header.
type byteByByte struct{ io.Reader }

func (r byteByByte) Read(p []byte) (int, error) { return r.Reader.Read(p[:min(len(p), 1)]) }

// Serve calls accept with a connection for each request that the relay forwards, until the
// tunnel breaks or ctx ends. A connection's RemoteAddr is the reader's, as the relay reports it.
func (c *Client) Serve(ctx context.Context, accept func(net.Conn)) error {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = c.session.Close() })
	for limiter := rate.NewLimiter(streamsPerSecond, maxStreams); limiter.Wait(ctx) == nil; {
		stream, err := c.session.AcceptStream()
		if err != nil {
			return err
		}
		// Until a stream says whom it is for, it counts as the relay's own.
		waiting := &forwarded{Conn: muxStream{stream}, from: stream.RemoteAddr()}
		waiting.enter(c.streams)
		calls.Go(func() {
			if conn, err := c.answer(ctx, waiting); err == nil {
				accept(conn)
			}
		})
	}
	return ctx.Err()
}

// answer reads the start of a stream, and returns the connection on which its request arrives.
func (c *Client) answer(ctx context.Context, stream *forwarded) (net.Conn, error) {
	var asked call
	_ = stream.SetReadDeadline(time.Now().Add(setupLimit)) // the HTTP server sets its own
	if err := receive(stream, &asked); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	conn := &forwarded{Conn: stream.Conn, from: net.TCPAddrFromAddrPort(asked.From)}
	if asked.Ticket == "" {
		stream.leave()
		conn.enter(c.streams)
		return conn, nil
	}
	defer stream.Close()
	ctx, cancel := context.WithTimeout(ctx, setupLimit)
	defer cancel()
	err := c.dials.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer c.dials.Release(1)
	conn.Conn, err = c.connect(ctx, c.session.RemoteAddr().String(), Path+"/"+url.PathEscape(asked.Ticket), func(net.Conn) error { return nil })
	if err != nil {
		return nil, err
	}
	conn.enter(c.transfers)
	return conn, nil
}

// forwarded is a reader's connection that came through a relay.
type forwarded struct {
	net.Conn
	from net.Addr

	mu    sync.Mutex
	guest *crowd.Guest
}

func (f *forwarded) RemoteAddr() net.Addr { return f.from }

func (f *forwarded) enter(room *crowd.Room) {
	guest := room.Admit(f)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.guest = guest
}

func (f *forwarded) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.guest != nil {
		f.guest.Leave()
	}
}

// Close does not wait, since closing a stream writes to the relay. A relay that has
// stalled would otherwise hold up the server, which closes connections to make room for others.
func (f *forwarded) Close() error {
	f.leave()
	go f.Conn.Close()
	return nil
}

// CloseWrite lets net/http finish a refusal before it drops an unread body.
func (f *forwarded) CloseWrite() error {
	if half, ok := f.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// SyscallConn lets the daemon pace a transfer that has a socket of its own.
func (f *forwarded) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := f.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
