package relay

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/tunnel"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// proofPath is where the archive dials back a provider that asks to join.
const proofPath = "/v1/proof"

// A trip says how one request reaches its daemon.
type trip struct {
	tunnel        *tunnel.Tunnel
	from          netip.AddrPort
	short, listed bool
}

type tripKey struct{}

// isShort reports whether a request may share the tunnel with challenges. It goes by the request alone, never by who asks.
func isShort(req *http.Request, path string) bool {
	if _, r, err := content.ParseRead(path, req.URL.RawQuery); err == nil && !relayed.IsShort(r) {
		return false
	}
	return path != job.Path && !strings.HasPrefix(path, job.ModulePath) && req.ContentLength >= 0 && req.ContentLength <= relayed.ShortBytes
}

// isRoute reports whether a path can be one of a daemon's. None has an escape, which could hide a long read from isShort.
func isRoute(path string) bool {
	return path == "" || path == "/" || path == relayed.HealthPath || strings.HasPrefix(path, "/v1/") && !strings.Contains(path, "%")
}

func isDialBack(req *http.Request, path string) bool {
	return req.Method == http.MethodGet && req.ContentLength == 0 && (path == relayed.HealthPath || path == proofPath)
}

// forward passes a reader's request to a daemon, or refuses it.
func (r *Relay) forward(w http.ResponseWriter, req *http.Request, target relayed.Path) {
	t, listed := r.tenants.find(target.Key)
	if t != nil {
		<-t.opened
	}
	switch {
	case !isRoute(target.Rest):
		r.refuse(w, "bad_request", http.StatusBadRequest, "providers have no such route")
	case r.traffic.check() != nil:
		r.refuse(w, "over_limit", http.StatusServiceUnavailable, errMonthUsed.Error())
	case t == nil || t.tunnel == nil:
		r.refuse(w, "no_tunnel", http.StatusBadGateway, "the provider is not connected to this relay")
	case !listed && !(isDialBack(req, target.Rest) && t.allowance.Allow()): //nolint:staticcheck // it reads better so
		r.refuse(w, "not_listed", http.StatusServiceUnavailable, "this relay has not seen the provider in the catalog")
	default:
		from, _ := netip.ParseAddrPort(req.RemoteAddr) // the server wrote it
		way := trip{t.tunnel, from, isShort(req, target.Rest), listed}
		if way.short {
			t.inTurn(req.Context(), crowd.Source(req.RemoteAddr), func() { r.proxy(w, req, way) })
		} else {
			r.proxy(w, req, way)
		}
	}
}

func (r *Relay) refuse(w http.ResponseWriter, result string, status int, reason string) {
	r.metrics.requests.WithLabelValues(result).Inc()
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, reason, status)
}

var quiet = log.New(io.Discard, "", 0)

func (r *Relay) proxy(w http.ResponseWriter, req *http.Request, way trip) {
	control := http.NewResponseController(w)
	proxy := httputil.ReverseProxy{
		Transport: r.transport, BufferPool: buffers{}, ErrorLog: quiet,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "http", r.config.Address
			p.Out.Header.Del("Upgrade")
			p.Out.Header.Del("Connection")
			if p.Out.Body != nil {
				p.Out.Body = patientBody{p.Out.Body, control}
			}
		},
		ModifyResponse: func(resp *http.Response) error {
			if resp.StatusCode/100 == 3 || resp.StatusCode == http.StatusSwitchingProtocols {
				return errors.New("no daemon sends that status")
			}
			// A provider must not be able to publish a web page under the relay's name.
			resp.Header.Set("Content-Type", "application/octet-stream")
			resp.Header.Del("Set-Cookie")
			r.metrics.requests.WithLabelValues("forwarded").Inc()
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			r.refuse(w, "no_answer", http.StatusBadGateway, "the provider did not answer this relay")
		},
	}
	proxy.ServeHTTP(patientWriter{w, control}, req.WithContext(context.WithValue(req.Context(), tripKey{}, way)))
}

// newTransport returns a transport that sends each request on a stream or connection of its own.
func (r *Relay) newTransport() *http.Transport {
	return &http.Transport{
		DisableKeepAlives: true, DisableCompression: true, ExpectContinueTimeout: stallLimit, MaxResponseHeaderBytes: maxHeader,
		DialContext: func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
			way := ctx.Value(tripKey{}).(trip)
			if way.short {
				conn, err = way.tunnel.Stream(way.from)
			} else {
				conn, err = way.tunnel.Connection(ctx, way.from)
			}
			if err != nil {
				return nil, err
			}
			return r.traffic.meter(conn, way), nil
		},
	}
}

// patientBody reads a request's body for as long as it keeps coming.
type patientBody struct {
	io.ReadCloser
	control *http.ResponseController
}

func (b patientBody) Read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(time.Now().Add(stallLimit))
	_ = b.control.SetWriteDeadline(time.Now().Add(stallLimit)) // the first read writes "100 Continue", perhaps after a job's long wait
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		_ = b.control.SetReadDeadline(time.Time{}) // a job may now run for long
	}
	return n, err
}

// patientWriter sends an answer for as long as it is being taken. It holds no bytes
// back, since a daemon cuts off a damaged slice just after the bytes that show the damage.
type patientWriter struct {
	http.ResponseWriter
	control *http.ResponseController
}

func (w patientWriter) WriteHeader(status int) {
	_ = w.control.SetWriteDeadline(time.Now().Add(stallLimit))
	w.ResponseWriter.WriteHeader(status)
}

func (w patientWriter) Write(p []byte) (int, error) {
	_ = w.control.SetWriteDeadline(time.Now().Add(stallLimit))
	n, err := w.ResponseWriter.Write(p)
	if err != nil {
		return n, err
	}
	return n, w.control.Flush()
}

var bufferPool = sync.Pool{New: func() any { return new([piece]byte) }}

type buffers struct{}

func (buffers) Get() []byte  { return bufferPool.Get().(*[piece]byte)[:] }
func (buffers) Put(b []byte) { bufferPool.Put((*[piece]byte)(b)) }
