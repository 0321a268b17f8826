package fetch

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/net/idna"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// maxHeaderBytes bounds an answer's headers. Its body is bounded by the range.
const maxHeaderBytes = 16 << 10

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 8<<10) }}

// session is one read's HTTP/1.1 connection to a provider. It uses the socket
// directly because http.Transport spends three goroutines and two buffers on
// each connection, and ours carry one short request.
type session struct {
	ctx      context.Context
	fetcher  *Fetcher
	base     *url.URL
	key      keys.SignKey // the provider's, or zero
	deadline time.Time
	salvage  bool // a stock copy of another size gives what it has of the item
	damaged  bool // a daemon has answered that its copy is damaged

	socket  net.Conn // beneath any TLS
	unwatch func() bool
	in      meteredReader
	reader  *bufio.Reader
	last    *http.Response
}

func (f *Fetcher) newSession(ctx context.Context, address string) (*session, error) {
	base, err := parseURL(address)
	if err != nil {
		return nil, err
	}
	if base.Scheme == "https" && !f.config.hasAuthorities() {
		return nil, errNoAuthorities
	}
	return &session{ctx: ctx, fetcher: f, base: base, deadline: time.Now().Add(f.config.Timeout)}, nil
}

// parseURL reads a provider's address, and spells an internationalized host
// name as name servers, certificates and the Host header have it.
func parseURL(address string) (*url.URL, error) {
	base, err := url.Parse(address)
	if err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Hostname() == "" {
		return nil, fmt.Errorf("provider address %.100q is not an http or https URL", address)
	}
	if name := base.Hostname(); strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
		ascii, err := idna.Lookup.ToASCII(name)
		if err != nil {
			return nil, fmt.Errorf("provider address %.100q: %w", address, err)
		}
		base.Host = strings.Replace(base.Host, name, ascii, 1)
	}
	return base, nil
}

// get asks for a path under the base address. The header is empty or whole
// lines. The previous answer's body is no longer readable afterwards.
func (s *session) get(path []byte, header string) (*http.Response, error) {
	request := append(make([]byte, 0, 256), "GET "...)
	request = append(append(request, strings.TrimSuffix(s.base.EscapedPath(), "/")...), path...)
	request = append(append(request, " HTTP/1.1\r\nHost: "...), s.base.Host...)
	request = append(append(request, "\r\nUser-Agent: "+UserAgent+"\r\n"...), s.fetcher.header...)
	request = append(append(request, header...), "\r\n"...)
	if s.reusable() {
		// A server may close an idle connection at any moment, so a request that
		// meets that is sent again on a new one, within the same time limit.
		err := s.send(request)
		if err == nil {
			err = s.await()
		}
		if err == nil {
			return s.response()
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
	s.hangUp()
	if err := s.connect(); err != nil {
		return nil, err
	}
	if err := s.send(request); err != nil {
		return nil, err
	}
	return s.response()
}

func (s *session) send(request []byte) error {
	s.in.left = maxHeaderBytes
	_, err := s.in.conn.Write(request)
	return err
}

// await blocks until an answer begins.
func (s *session) await() error {
	if s.reader == nil {
		// Thousands of reads wait on silent providers, so take no buffer yet.
		if err := s.in.await(); err != nil {
			return err
		}
		s.reader = readers.Get().(*bufio.Reader)
		s.reader.Reset(&s.in)
	}
	_, err := s.reader.Peek(1)
	return err
}

func (s *session) response() (resp *http.Response, err error) {
	if err := s.await(); err != nil {
		return nil, err
	}
	for resp == nil || resp.StatusCode/100 == 1 {
		if resp, err = http.ReadResponse(s.reader, nil); err != nil {
			return nil, err
		}
	}
	s.last = resp
	return resp, nil
}

// body returns the answer's body, which must be length bytes.
func (s *session) body(resp *http.Response, length uint64) io.Reader {
	s.in.left = 2*int64(length) + maxHeaderBytes // room for chunked framing
	return resp.Body
}

func (s *session) reusable() bool {
	if s.last == nil || s.last.Close {
		return s.last == nil && s.socket != nil // one from the pool
	}
	n, err := s.last.Body.Read(make([]byte, 1))
	return n == 0 && err == io.EOF
}

func (s *session) connect() error {
	place, err := placeOf(s.base)
	if err != nil {
		return err
	}
	address := net.JoinHostPort(place.host, strconv.Itoa(int(place.port)))
	socket, err := s.fetcher.dialer.dial(s.ctx, address, s.deadline)
	if err != nil {
		return unreachedError{err}
	}
	stream := net.Conn(socket)
	if s.fetcher.stalls != nil {
		stream = &excusingConn{Conn: socket, session: s}
	}
	if place.Secure {
		stream = tls.Client(stream, s.fetcher.chains.config(s.fetcher.config.TLS, address, place.host))
	}
	return s.use(socket.Conn, stream)
}

func (s *session) use(socket, stream net.Conn) error {
	noteConnected(s.ctx)
	s.socket, s.in = socket, meteredReader{conn: stream}
	s.unwatch = context.AfterFunc(s.ctx, func() { _ = socket.Close() })
	return socket.SetDeadline(s.deadline)
}

// resume takes the provider's connection from the pool, if there is one.
func (s *session) resume(url string) {
	if pool := s.fetcher.pool; pool != nil {
		if c, ok := pool.take(url); ok {
			_ = s.use(c.socket, c.stream) // a broken one fails its request, which is then sent again
		}
	}
}

// suspend leaves the connection in the pool, if it can carry another request.
func (s *session) suspend(url string) {
	if s.fetcher.pool == nil || !s.reusable() || s.reader.Buffered() > 0 || !s.unwatch() {
		return
	}
	// A router may forget an idle connection, and then drop its packets in silence.
	if tcp, ok := s.socket.(interface{ limitUnacknowledged(time.Duration) }); ok {
		tcp.limitUnacknowledged(s.fetcher.config.Timeout / 4)
	}
	if s.fetcher.pool.put(url, kept{s.socket, s.in.conn, time.Now()}) {
		s.forget()
	}
}

// renew gives the provider its whole time limit again.
func (s *session) renew() {
	s.deadline = time.Now().Add(s.fetcher.config.Timeout)
	_ = s.socket.SetDeadline(s.deadline) // a closed socket fails its next read
}

func (s *session) hangUp() {
	if s.socket != nil {
		s.unwatch()
		reset(s.socket)
		s.forget()
	}
}

// reset ends a connection abruptly. An orderly close would hold our port in
// TIME_WAIT for a minute, and a few hundred reads a second would use them all.
func reset(socket net.Conn) {
	if tcp, ok := socket.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(0)
	}
	_ = socket.Close()
}

func (s *session) forget() {
	if s.reader != nil {
		s.reader.Reset(nil)
		readers.Put(s.reader)
	}
	s.socket, s.reader, s.last = nil, nil, nil
}

var errTooLong = errors.New("answer is longer than the request allows")

// meteredReader reads a connection up to an allowance.
type meteredReader struct {
	conn  net.Conn
	left  int64
	first [1]byte
	held  bool
}

// await blocks until the connection has a byte, and keeps it for Read.
func (m *meteredReader) await() error {
	_, err := io.ReadFull(m.conn, m.first[:])
	if err == io.EOF {
		return errors.New("connection closed with no answer")
	}
	m.held = err == nil
	return err
}

func (m *meteredReader) Read(p []byte) (int, error) {
	if m.held && len(p) > 0 {
		p[0], m.held = m.first[0], false
		return 1, nil
	}
	if m.left <= 0 {
		return 0, errTooLong
	}
	n, err := m.conn.Read(p[:min(int64(len(p)), m.left)])
	m.left -= int64(n)
	return n, err
}
