package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// A refusal is an error that has its own status. Every other error is a 503.
type refusal struct {
	status  int
	code    string // S3's name for it
	message string
}

func (e *refusal) Error() string { return e.message }

func refuse(status int, code, format string, args ...any) *refusal {
	return &refusal{status, code, fmt.Sprintf(format, args...)}
}

// isOutage reports whether an error would be answered with 503.
func isOutage(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return err != nil && !refused
}

func badRequest(format string, args ...any) *refusal {
	return refuse(http.StatusBadRequest, "InvalidArgument", format, args...)
}

// A protocol is plain HTTP or S3.
type protocol struct {
	name       string
	serve      func(w *answer, r *http.Request, query url.Values) error
	writeError func(w *answer, e *refusal)
}

// handler does what both protocols do around each request.
func (g *Gateway) handler(p protocol) http.Handler {
	return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		w, began := &answer{ResponseWriter: rw, status: http.StatusOK}, time.Now()
		defer g.metrics.count(p.name, w, began)
		// No stored file may run as a page of this origin, and no other site may embed one.
		w.Header().Set("Content-Security-Policy", "sandbox allow-downloads allow-same-origin") // a player must load its own file
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")

		query, err := g.admit(w, r)
		if err == nil {
			err = p.serve(w, r, query)
		}
		if err != nil {
			g.fail(p, w, r, err)
		}
		w.begin()
	})
}

// admit checks a request's host and method, and returns its query.
func (g *Gateway) admit(w *answer, r *http.Request) (url.Values, error) {
	if host := (&url.URL{Host: r.Host}).Hostname(); !g.answersTo(host) {
		return nil, refuse(http.StatusForbidden, "AccessDenied",
			"this gateway does not answer to the name %q; its operator can add that with --host, and S3 clients must use path-style addressing", host)
	}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		return nil, refuse(http.StatusMethodNotAllowed, "MethodNotAllowed", "the archive is read-only")
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, badRequest("bad query: %v", err)
	}
	return query, nil
}

// answersTo guards against DNS rebinding. A web page can point its own name at this
// machine, but its requests then still carry that name.
func (g *Gateway) answersTo(host string) bool {
	is := func(name string) bool { return strings.EqualFold(name, host) }
	_, notAddress := netip.ParseAddr(host)
	return notAddress == nil || host == "" || is("localhost") || slices.ContainsFunc(g.hosts, is)
}

// fail sends an error. If it is too late for that, it breaks the connection, so that
// the client cannot take a part for the whole.
func (g *Gateway) fail(p protocol, w *answer, r *http.Request, err error) {
	if w.abandoned = w.abandoned || r.Context().Err() != nil; w.abandoned {
		panic(http.ErrAbortHandler)
	}
	e, refused := errors.AsType[*refusal](err)
	if !refused {
		g.log.Warn("a request failed", "protocol", p.name, "path", r.URL.Path, "error", err)
		e = refuse(http.StatusServiceUnavailable, "ServiceUnavailable", "%v", err)
		w.Header().Set("Retry-After", "1")
	}
	if w.broken = !w.begun.IsZero(); w.broken {
		panic(http.ErrAbortHandler)
	}
	for _, header := range append([]string{"Content-Length", "ETag", "Last-Modified"}, overridable...) {
		w.Header().Del(header)
	}
	if e.status != http.StatusRequestedRangeNotSatisfiable {
		w.Header().Del("Content-Range")
	}
	w.Header().Set("Cache-Control", "no-store")
	p.writeError(w, e)
}

// An answer holds back its status until the first byte of its body, so that an error can still replace it.
type answer struct {
	http.ResponseWriter
	status    int
	begun     time.Time
	sent      int64
	broken    bool // by the gateway
	abandoned bool // by the client
}

func (w *answer) WriteHeader(status int) { w.status = status }

func (w *answer) begin() {
	if w.begun.IsZero() {
		w.begun = time.Now()
		w.ResponseWriter.WriteHeader(w.status)
	}
}

func (w *answer) Write(p []byte) (int, error) {
	w.begin()
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout)) // the write reports a closed connection
	n, err := w.ResponseWriter.Write(p)
	w.sent += int64(n)
	w.abandoned = err != nil
	return n, err
}

const (
	copyBytes = 128 << 10
	// leastWrite is longer than the heading of a part in an answer with several ranges.
	// So such an answer, too, begins only once some of the item has been read.
	leastWrite = 1 << 10
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}

// copyFrom sends all of body.
func (w *answer) copyFrom(body io.Reader) error {
	buffer := copyBuffers.Get().(*[copyBytes]byte)
	defer copyBuffers.Put(buffer)
	for filled := 0; ; {
		n, err := body.Read(buffer[filled:])
		filled += n
		ended := err == io.EOF
		if err != nil && !ended {
			return err
		}
		if filled < leastWrite && !ended {
			continue
		}
		if _, err := w.Write(buffer[:filled]); err != nil || ended {
			return err
		}
		filled = 0
	}
}
