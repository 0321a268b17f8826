package auditor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor/complaints"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

const (
	// drainTime is how long requests in progress get at shutdown.
	drainTime = 2 * time.Second
	// statusLifetime is how long one encoded status is served.
	statusLifetime = 100 * time.Millisecond
	maxAdmins      = 32
)

func listenTCP(ctx context.Context, addr string) (net.Listener, error) {
	// Keep-alives would cost four system calls for each client. The server's own time limits end idle connections.
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", addr)
}

// startServers opens the HTTP ports, and hands start a task that serves each.
func (n *node) startServers(ctx context.Context, start func(func(context.Context))) error {
	public, err := n.listen(ctx, n.cfg.HTTPListen, listenTCP)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	start(n.server(meteredListener{public, &n.served}, n.cfg.MaxClients, n.braked(n.governed(start, n.publicRoutes()))))
	if n.cfg.AdminListen == "" {
		return nil
	}
	admin, err := n.listen(ctx, n.cfg.AdminListen, listenTCP)
	if err != nil {
		return fmt.Errorf("listening for metrics: %w", err)
	}
	mux := n.healthRoutes()
	mux.Handle("GET /metrics", n.metrics.handler(n))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	start(n.server(admin, maxAdmins, mux))
	return nil
}

func (n *node) server(listener net.Listener, places int, handler http.Handler) func(context.Context) {
	listener = crowd.ListenHTTP(listener, places)
	return func(ctx context.Context) {
		server := &http.Server{
			Handler: boundUnreadBodies(handler), MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
			ConnContext: crowd.ConnContext, // ends the waits for the next verdict
			ErrorLog:    slog.NewLogLogger(n.log.Handler(), slog.LevelWarn),
		}
		noteUnused := closeUnusedAtShutdown(server)
		server.ConnState = func(conn net.Conn, state http.ConnState) {
			crowd.ConnState(conn, state)
			noteUnused(conn, state)
		}
		go func() {
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				n.fail(fmt.Errorf("serving on %v: %w", listener.Addr(), err))
			}
		}()
		<-ctx.Done()
		drain, cancel := context.WithTimeout(context.Background(), drainTime)
		defer cancel()
		_ = errors.Join(server.Shutdown(drain), server.Close(), listener.Close()) // whoever is left tries another auditor
	}
}

// closeUnusedAtShutdown keeps Shutdown from waiting for connections that have sent no request.
// A peer leaves one open when two of its requests dial at once, as happens at every start.
// The server's ConnState must call the result.
func closeUnusedAtShutdown(server *http.Server) func(net.Conn, http.ConnState) {
	var unused sync.Map
	server.RegisterOnShutdown(func() {
		for conn := range unused.Range {
			_ = conn.(net.Conn).Close() // nothing was being sent
		}
	})
	return func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			unused.Store(conn, nil)
		} else {
			unused.Delete(conn)
		}
	}
}

func (n *node) healthRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { answer(w, http.StatusOK, "alive") })
	mux.Handle("GET /readyz", n.whenReady(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { answer(w, http.StatusOK, "ready") })))
	mux.Handle("GET /"+StatusPath, n.statusHandler())
	return mux
}

func (n *node) publicRoutes() http.Handler {
	published := http.NewServeMux()
	serve.Routes(published, n.shelf.Dir, n.catalog)

	mux := n.healthRoutes()
	mux.Handle("/", published)
	mux.Handle("GET /"+layout.Latest, n.withProof(n.whenReady(published)))
	mux.Handle("GET /"+layout.Route, n.whenReady(published))
	mux.Handle("GET /"+layout.Epochs+"/{epoch}/{file}", n.whenHeld(published))
	mux.HandleFunc("GET /"+layout.KeptChanges+"/{seq}", n.serveKept)
	mux.HandleFunc("GET /v1/receipts/{epoch}/{slot}", n.receipts.serve)
	mux.Handle("POST /"+remote.CertificatePath, n.certificateHandler())
	n.intakeRoutes(mux)
	new(complaints.Box).Routes(mux, readUpload, senders)
	serve.Explorer(mux)
	return mux
}

// whenReady refuses until the auditor knows that its verdict is not stale.
func (n *node) whenReady(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.ready() || r.Header.Get(remote.CatchUpHeader) != "" {
			next.ServeHTTP(w, r)
			return
		}
		busy(w, "this auditor is recovering; ask another")
	})
}

// whenHeld serves a verdict that is asked for by its number, since a certified one is right for good.
// Until the auditor is ready it refuses all others: a 404 would say that they are not published.
func (n *node) whenHeld(next http.Handler) http.Handler {
	whenReady := n.whenReady(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
		if err == nil && !n.ready() && n.hung() == nil && n.shelf.serves(mesh.Epoch(e), r.PathValue("file")) {
			next.ServeHTTP(w, r)
		} else {
			whenReady.ServeHTTP(w, r)
		}
	})
}

// statusHandler shares one encoding among requests, since a status costs far
// more to make than to ask for.
func (n *node) statusHandler() http.HandlerFunc {
	var mu sync.Mutex
	var encoded []byte
	var made time.Time
	return func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		if time.Since(made) > statusLifetime {
			encoded, _ = json.Marshal(n.status()) // it is plain data
			made = time.Now()
		}
		body := encoded
		mu.Unlock()
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = w.Write(body)
	}
}

// serveFile answers with a file that never changes, but may not be there yet.
func serveFile(w http.ResponseWriter, r *http.Request, path string) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	http.ServeFile(serve.UncachedErrors{ResponseWriter: w}, r, path)
}

func answer(w http.ResponseWriter, status int, text string) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	http.Error(w, text, status)
}

func busy(w http.ResponseWriter, why string) {
	w.Header().Set("Retry-After", "1")
	answer(w, http.StatusServiceUnavailable, why)
}
