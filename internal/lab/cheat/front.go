// Package cheat has providers that cheat for pay, and honest ones that look like them.
//
// Each is a Front: a server at the provider's listed address, on a home's line, with an unchanged
// daemon behind it. Its conduct decides what becomes of each request.
//
// The daemon keeps every byte, also behind a cheat that stands for having deleted them. Such a
// front lets the daemon answer only after it has fetched, over its own line, all that the answer
// is computed from. So the cheat computes for free and makes no mistake in the protocol, which is
// its best case.
package cheat

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/homeline"
)

// daemonBuffer bounds what a daemon can send ahead of the line. It is about a home router's queue.
const daemonBuffer = 64 << 10

// A Handler answers a request.
type Handler func(http.ResponseWriter, *Request)

// A Conduct answers a request, or passes it on to next, at the end of which is the daemon.
type Conduct func(w http.ResponseWriter, r *Request, next Handler)

// Front stands at a provider's listed address. It is honest until Behave is called.
type Front struct {
	// Line is the home's line.
	Line *homeline.Line

	address string
	server  *http.Server
	daemon  *httputil.ReverseProxy
	conduct atomic.Pointer[Conduct]
}

// Start listens at an address, and passes requests to the daemon's. Both are HOST:PORT.
func Start(listen, daemon string, shape homeline.Shape) (*Front, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	quiet := log.New(io.Discard, "", 0)
	f := &Front{Line: homeline.New(shape), address: listener.Addr().String()}
	f.Behave()
	f.daemon = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", daemon
			r.SetXForwarded()
		},
		Transport:     &http.Transport{DialContext: dialDaemon, DisableCompression: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: 2 * time.Second},
		FlushInterval: -1,
		ErrorLog:      quiet,
		ErrorHandler:  func(http.ResponseWriter, *http.Request, error) { hangUp() },
	}
	f.server = &http.Server{Handler: f, ErrorLog: quiet, ReadHeaderTimeout: time.Minute,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, downloadsKey{}, new(int))
		}}
	go func() { _ = f.server.Serve(f.Line.Listen(listener)) }()
	return f, nil
}

func dialDaemon(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.TCPConn).SetReadBuffer(daemonBuffer)
	return conn, nil
}

// URL returns the address to list in the catalog.
func (f *Front) URL() string { return "http://" + f.address }

// Close ends the front and all its connections.
func (f *Front) Close() { _ = f.server.Close() }

// Behave replaces the front's conduct. A request meets the given ones in their order.
func (f *Front) Behave(conducts ...Conduct) {
	all := Chain(conducts...)
	f.conduct.Store(&all)
}

// Chain returns the conduct in which a request meets the given ones in their order.
func Chain(conducts ...Conduct) Conduct {
	return func(w http.ResponseWriter, r *Request, next Handler) {
		if len(conducts) == 0 {
			next(w, r)
			return
		}
		conducts[0](w, r, func(w http.ResponseWriter, r *Request) { Chain(conducts[1:]...)(w, r, next) })
	}
}

// downloadsKey finds a connection's count of downloads in its context.
type downloadsKey struct{}

func (f *Front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request := understand(r)
	request.From, _ = netip.ParseAddrPort(r.RemoteAddr)
	downloads := r.Context().Value(downloadsKey{}).(*int)
	request.line, request.earlier = f.Line, *downloads
	if Downloads(request) {
		*downloads++
	}
	(*f.conduct.Load())(w, request, func(w http.ResponseWriter, r *Request) { f.daemon.ServeHTTP(w, r.Request) })
}

// hangUp ends the present request's connection with no further byte.
func hangUp() { panic(http.ErrAbortHandler) }

// sleep waits for d, and reports whether ctx outlasted that.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
