// Package fetch reads verified bytes from providers. Clients and auditors use
// the same code and send the same requests, so a provider cannot tell a
// challenge from any other read of that range.
package fetch

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// DefaultTimeout stands for a zero Config.Timeout.
const DefaultTimeout = 5 * time.Second

// UserAgent is sent with every request. It has no version or role, which would
// tell an auditor from a client.
const UserAgent = "auditmesh"

// Config sets up a Fetcher. The zero value is safe for production.
type Config struct {
	// Timeout is a provider's time to answer a challenge. In a long read it is
	// the time allowed for each further group of bytes.
	Timeout time.Duration
	// Allow lists loopback, private or link-local networks that providers may
	// be in. All other such addresses are refused.
	Allow []netip.Prefix
	// Sources are local addresses to connect from, one at random each time, so
	// that challenges need not come from an auditor's published address.
	Sources []netip.Addr
	// Dial replaces the system's dialer and Sources. It is given only literal
	// addresses that passed the guard.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolve replaces the system's resolver. Its answers are not reused.
	Resolve func(ctx context.Context, host string) ([]netip.Addr, error)
	// OnlyIPv4 reads providers over IPv4 alone, as auditors do. Every provider must be
	// reachable that way, so one with no such address fails with ErrNoIPv4.
	OnlyIPv4 bool
	// Recall is for how long a moving provider that has passed at its new address is
	// taken to be there. It must span the time from one challenge of it to the next.
	Recall time.Duration
	// TLS replaces the default settings for https providers.
	TLS *tls.Config
}

// Source says where a provider is and how it serves items.
type Source struct {
	// URL is the provider's base address, http or https, perhaps with a path.
	// It may list several ways to the provider: see package relayed.
	URL string
	// Stock marks a plain web server or bucket, read with Range requests.
	Stock bool
	// Key is the provider's, if it is known. A daemon with another key cannot call its copy missing.
	Key keys.SignKey
	// Else is the former place of a provider that is moving. moving.go says when it is read.
	Else *Source
}

// Fetcher makes verified reads. It is safe for concurrent use. Unless it is given
// a Pool, it holds no connection or goroutine between calls.
type Fetcher struct {
	config   Config
	dialer   *dialer
	arrivals *arrivals
	chains   *chains
	pool     *Pool                           // nil unless made by Keeping
	fresh    bool                            // see Fresh
	testing  bool                            // see Testing
	header   string                          // further lines for each request
	extra    *atomic.Int32                   // see Counting
	reached  func(url string, at netip.Addr) // see Locating
	pace     func(net.Conn) net.Conn         // see Pacing
	stalls   *wait.Stalls                    // see Excusing
	leeway   time.Duration

	impatient bool // see Impatient
}

// New returns a Fetcher.
func New(config Config) *Fetcher {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	return &Fetcher{config: config, dialer: &dialer{config: config, names: newNames(config), connect: connect}, arrivals: new(arrivals), chains: new(chains)}
}

// Within returns a Fetcher that gives providers another time to answer, and
// shares everything else with f.
func (f *Fetcher) Within(timeout time.Duration) *Fetcher {
	other := *f
	other.config.Timeout = timeout
	return &other
}

// Locating returns a Fetcher that tells reached where each verified answer came from: the URL of the way
// that was asked, and the address that its connection went to. Calls may overlap.
func (f *Fetcher) Locating(reached func(url string, at netip.Addr)) *Fetcher {
	other := *f
	other.reached = reached
	return &other
}

// WithHeader returns a Fetcher whose reads carry one more header.
func (f *Fetcher) WithHeader(name, value string) *Fetcher {
	other := *f
	other.header += name + ": " + value + "\r\n"
	return &other
}

// Fresh returns a Fetcher whose reads come from the provider's store, and not from a
// cache in front of it. Each request has an address that no cache has seen, and an
// answer that admits to an age is refused. Providers can tell such reads from others.
func (f *Fetcher) Fresh() *Fetcher {
	other := *f
	other.fresh = true
	return &other
}

// Challenge reads a short range once, on a new connection, within the time to
// answer. It returns the verified bytes on Pass, and otherwise the cause. A
// ctx that ends first gives NotAsked, so do not use it for the time to answer.
//
// A range of over a group is only verified, and none of it is returned. Each further
// group then has the time to answer.
func (f *Fetcher) Challenge(ctx context.Context, from Source, id mesh.ItemID, size, offset, length uint64) ([]byte, mesh.Outcome, error) {
	deadline := time.Now().Add(f.config.Timeout)
	data, err := f.wherever(ctx, from, func(ctx context.Context, at Source) ([]byte, error) {
		data := collector{size: length}
		var w io.Writer = &data
		if length > content.GroupSize {
			w = io.Discard
		}
		if err := f.read(ctx, w, at, id, size, content.Range{Offset: offset, Length: length}, deadline, false); err != nil {
			return nil, err
		}
		return data.bytes, nil
	})
	return data, OutcomeOf(err), err
}

// Read streams a range of any length to w, each byte only after it has been
// verified. It returns how many it wrote, so that after an error the caller
// can go on from there at another provider. OutcomeOf says whose fault it was.
//
// A connection that breaks after giving some bytes is opened again: servers
// give up on a reader whose w is slow. An inspection's pause is waited out.
func (f *Fetcher) Read(ctx context.Context, w io.Writer, from Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	out, patience := countingWriter{w: w}, f.patienceForPauses()
	for {
		had := out.n
		err := f.read(ctx, &out, from, id, size, content.Range{Offset: offset + had, Length: length - had}, time.Now().Add(f.config.Timeout), true)
		if out.n > had && OutcomeOf(err) == mesh.NoAnswer && !errors.Is(err, os.ErrDeadlineExceeded) {
			patience = f.patienceForPauses()
			continue
		}
		if waitOut(ctx, err, &patience) {
			continue
		}
		if err == nil || from.Else == nil || out.failed || ctx.Err() != nil {
			return out.n, err
		}
		from = *from.Else
	}
}

// readAt splits a range into requests on one connection. In a download or a long range, verified
// progress restarts the time limit. A download takes right bytes even from a copy of another size.
func (f *Fetcher) readAt(ctx context.Context, w io.Writer, from Source, id mesh.ItemID, size uint64, r content.Range, deadline time.Time, download bool) error {
	if size > content.MaxSize || !r.Within(size) {
		return local(fmt.Errorf("%d bytes at %d are outside an item of %d", r.Length, r.Offset, size))
	}
	s, err := f.newSession(ctx, from.URL)
	if err != nil {
		return err
	}
	s.deadline, s.key = deadline, from.Key
	defer s.hangUp()
	s.resume(from.URL)
	out := &countingWriter{w: w}
	w = out
	if s.salvage = download; download || r.Length > content.GroupSize {
		w = renewingWriter{w, s}
	}
	readPart := s.readSlice
	if from.Stock {
		readPart = s.readStock
	}
	for part := range requests(r) {
		if err := readPart(w, id, size, part); err != nil {
			if ctx.Err() != nil {
				return local(context.Cause(ctx))
			}
			// A daemon refuses a damaged copy's sound parts to any read that could be a challenge, which one of whole groups cannot.
			// Nor does it name an absent copy to any other.
			if download && (s.damaged || errors.Is(err, ErrUnnamedMissing)) && !part.Grouped {
				rest := content.Range{Offset: r.Offset + out.n, Length: r.Length - out.n, Grouped: true}
				return f.readAt(ctx, out.w, from, id, size, rest, time.Now().Add(f.config.Timeout), download)
			}
			return err
		}
	}
	if f.reached != nil && s.socket != nil {
		if at, ok := s.socket.RemoteAddr().(*net.TCPAddr); ok {
			f.reached(from.URL, at.AddrPort().Addr().Unmap())
		}
	}
	s.suspend(from.URL)
	return nil
}

// requests cuts r at multiples of MaxRead, so that no group is sent twice.
func requests(r content.Range) iter.Seq[content.Range] {
	return func(yield func(content.Range) bool) {
		for offset, end := r.Offset, r.Offset+r.Length; ; {
			length := min(end-offset, content.MaxRead-offset%content.MaxRead)
			part := content.Range{Offset: offset, Length: length, Grouped: r.Grouped || r.Length > content.GroupSize}
			if offset += length; !yield(part) || offset == end {
				return
			}
		}
	}
}

// Pacing returns a Fetcher whose HTTP clients wrap each connection with pace.
func (f *Fetcher) Pacing(pace func(net.Conn) net.Conn) *Fetcher {
	other := *f
	other.pace = pace
	return &other
}

// HTTPClient returns a client for other calls to addresses from the catalog.
// It has the same guard and sources, uses no proxy and follows no redirect.
func (f *Fetcher) HTTPClient() *http.Client { return f.HTTPClientFor(2) }

// idlePerCall is how many idle connections are kept for each call at once. net/http
// counts a connection as idle just before it hands over an answer with no body, and
// loses that answer if the connection is evicted in between.
const idlePerCall = 4

// HTTPClientFor is HTTPClient for a caller that makes so many calls at once.
func (f *Fetcher) HTTPClientFor(calls int) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &caller{timeout: f.config.Timeout, introducing: introducing{&http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				conn, err := f.dialer.dial(ctx, address, time.Now().Add(f.config.Timeout))
				if err != nil {
					return nil, err
				}
				if f.pace != nil {
					conn.Conn = f.pace(conn.Conn)
				}
				return conn, nil
			},
			TLSClientConfig:        f.config.TLS,
			TLSHandshakeTimeout:    f.config.Timeout,
			ExpectContinueTimeout:  f.config.Timeout,
			IdleConnTimeout:        30 * time.Second,
			MaxIdleConns:           idlePerCall * calls,
			MaxIdleConnsPerHost:    16,
			MaxResponseHeaderBytes: maxHeaderBytes,
			DisableCompression:     true,
		}}},
	}
}

// introducing gives requests the UserAgent.
type introducing struct{ *http.Transport }

func (t introducing) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("User-Agent", UserAgent)
	return t.Transport.RoundTrip(req)
}

// collector keeps the bytes of a challenge. It takes no memory while that waits.
type collector struct {
	size  uint64
	bytes []byte
}

func (c *collector) Write(p []byte) (int, error) {
	if c.bytes == nil {
		c.bytes = make([]byte, 0, min(c.size, content.GroupSize))
	}
	c.bytes = append(c.bytes, p...)
	return len(p), nil
}

// countingWriter counts bytes, and marks the writer's errors as our own.
type countingWriter struct {
	w      io.Writer
	n      uint64
	failed bool
}

func (c *countingWriter) Write(p []byte) (int, error) {
	n, err := c.w.Write(p)
	c.n += uint64(n)
	if err != nil {
		c.failed = true
		return n, local(err)
	}
	return n, nil
}

// renewingWriter restarts the time limit after each write, so time spent in a
// slow consumer is not the provider's either.
type renewingWriter struct {
	w io.Writer
	s *session
}

func (r renewingWriter) Write(p []byte) (int, error) {
	defer r.s.renew()
	return r.w.Write(p)
}
