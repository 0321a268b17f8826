// Package relay forwards requests to providers that cannot be dialled, through tunnels that their daemons open.
// Nobody trusts a relay: readers verify what it forwards, and try a provider's other relays. See docs/guides/relays.md.
package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/access/tunnel"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Defaults for Config, and fixed limits.
const (
	DefaultProviders   = 200
	DefaultConnections = 4096

	maxHeader   = 16 << 10
	headerLimit = 5 * time.Second  // for a request's header, or an idle connection
	stallLimit  = 30 * time.Second // for a reader that sends or takes nothing
	tendEvery   = 5 * time.Second
)

// Config sets up a Relay.
type Config struct {
	// Address is the host:port at which others reach the relay.
	Address string
	// Providers caps the listed providers that have a tunnel, and Connections the open connections of readers.
	Providers, Connections int
	// Rate caps downloads, uploads and jobs together, in bytes a second.
	// Monthly caps all forwarded bytes in a calendar month. Zero means no limit.
	Rate, Monthly uint64
	// CountFile keeps the month's count across restarts. It may be empty.
	CountFile string
	// ProvidersFile keeps the list of providers across restarts. It may be empty.
	ProvidersFile string
	Log           *slog.Logger
}

// Relay is one relay. It forwards only health checks and dial-backs until it has a list of providers.
type Relay struct {
	config  Config
	hub     *tunnel.Hub
	tenants *tenants
	traffic *traffic
	metrics *metrics
	// strangers bounds the connections of readers, and of daemons that have yet to log in.
	strangers *crowd.Room
	guests    sync.Map // the *crowd.Guest of each connection that the HTTP server has
	transport *http.Transport
}

// New returns a Relay.
func New(config Config) (*Relay, error) {
	if err := relayed.CheckHost(config.Address); err != nil {
		return nil, err
	}
	config.Log = cmp.Or(config.Log, slog.Default())
	traffic, err := newTraffic(config)
	if err != nil {
		return nil, err
	}
	r := &Relay{
		config: config, hub: &tunnel.Hub{Address: config.Address}, traffic: traffic,
		tenants:   newTenants(cmp.Or(config.Providers, DefaultProviders)),
		strangers: crowd.NewRoom(cmp.Or(config.Connections, DefaultConnections)),
	}
	r.metrics, r.transport = newMetrics(r), r.newTransport()
	r.loadProviders()
	return r, nil
}

// Serve answers on public, and on admin if that is not nil, until ctx ends.
func (r *Relay) Serve(ctx context.Context, public, admin net.Listener) error {
	tasks, ctx := errgroup.WithContext(ctx)
	serve := func(l net.Listener, server *http.Server) {
		server.BaseContext = func(net.Listener) context.Context { return ctx }
		server.MaxHeaderBytes, server.ReadHeaderTimeout, server.IdleTimeout = maxHeader, headerLimit, headerLimit
		server.ReadTimeout, server.WriteTimeout = stallLimit, stallLimit
		server.ErrorLog = slog.NewLogLogger(r.config.Log.Handler(), slog.LevelWarn)
		tasks.Go(func() error { return httpd.Serve(ctx, server, l, 0) })
	}
	serve(public, &http.Server{Handler: http.HandlerFunc(r.route), ConnState: r.seat})
	if admin != nil {
		serve(admin, &http.Server{Handler: r.adminRoutes()})
	}
	for wait.For(ctx, tendEvery) {
		r.tend()
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return r.traffic.save()
}

// tend saves the month's count. Once that is used up it closes all tunnels, so that daemons find other relays.
func (r *Relay) tend() {
	if err := r.traffic.save(); err != nil {
		r.config.Log.Warn("cannot save the count of this month's traffic", "error", err)
	}
	if r.traffic.check() != nil {
		r.tenants.closeAll()
	}
}

// seat keeps the HTTP server's connections within the owner's limit.
func (r *Relay) seat(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		r.guests.Store(conn, r.strangers.Admit(conn))
	case http.StateActive, http.StateIdle:
		if guest, ok := r.guests.Load(conn); ok {
			guest.(*crowd.Guest).SetIdle(state == http.StateIdle)
		}
	case http.StateHijacked, http.StateClosed:
		if guest, ok := r.guests.LoadAndDelete(conn); ok {
			guest.(*crowd.Guest).Leave()
		}
	}
}

// route uses no ServeMux, which would redirect other spellings of a provider's URL to the right one.
func (r *Relay) route(w http.ResponseWriter, req *http.Request) {
	path := req.URL.EscapedPath()
	target, isRelayed := relayed.SplitPath(path)
	ticket, isTransfer := strings.CutPrefix(path, tunnel.Path+"/")
	switch {
	case isRelayed && !target.Direct:
		r.forward(w, req, target)
	case path == content.HealthPath:
		knownrules.Answer(w, req)
	case path == tunnel.Path:
		if conn, err := tunnel.Upgrade(w, req); err == nil {
			r.host(req.Context(), conn)
		}
	case isTransfer:
		if conn, err := tunnel.Upgrade(w, req); err == nil {
			r.hub.Deliver(ticket, conn)
		}
	default:
		http.Error(w, fmt.Sprintf("this is the auditmesh relay %s, and has no such page", r.config.Address), http.StatusNotFound)
	}
}

// host keeps a daemon's tunnel until it breaks or ctx ends.
func (r *Relay) host(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	guest := r.strangers.Admit(conn)
	t := newTenant(conn)
	defer r.tenants.remove(t)
	opened, err := r.hub.Accept(conn, func(key keys.SignKey) error {
		if err := r.traffic.check(); err != nil {
			return err
		}
		return r.tenants.add(key, t)
	})
	guest.Leave()
	t.open(opened)
	if err != nil {
		r.metrics.logins.WithLabelValues("refused").Inc()
		r.config.Log.Debug("refused a tunnel", "from", conn.RemoteAddr(), "error", err)
		return
	}
	r.metrics.logins.WithLabelValues("ok").Inc()
	opened.Wait()
}
