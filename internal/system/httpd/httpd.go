// Package httpd has what the daemons' HTTP servers share: stopping with a context, and the routes for monitoring.
package httpd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

// Serve runs server on l until ctx ends or l fails, and returns only the listener's error.
// Requests in flight then have the time in drain to finish, before their connections are closed.
func Serve(ctx context.Context, server *http.Server, l net.Listener, drain time.Duration) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(l) })
	<-ctx.Done()
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drain)
	defer cancel()
	_ = server.Shutdown(draining) // Close breaks off the requests that remain
	_ = server.Close()
	if err := tasks.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// AdminRoutes serves /metrics, /healthz and /readyz. While ready returns an error, /readyz answers 503 with its text.
func AdminRoutes(metrics http.Handler, ready func(context.Context) error) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", metrics)
	routes.HandleFunc("GET /healthz", Health)
	routes.Handle("GET /readyz", Readiness(ready))
	return routes
}

// Health answers /healthz.
func Health(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// Readiness returns the handler of /readyz.
func Readiness(ready func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := ready(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}
}
