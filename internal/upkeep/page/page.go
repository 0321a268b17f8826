// Package page is the web page that a provider's daemon shows to its operator, on localhost, and that of the archive's service.
package page

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

// DefaultAddress is where a provider that has joined serves its page.
const DefaultAddress = "127.0.0.1:7950"

const (
	// patience is how long a visit waits for figures. The page reloads itself until it has them all.
	patience = 2 * time.Second
	// reachLife is how long a test of the address is shown. The archive's reception limits such tests.
	reachLife = 10 * time.Second
	// policy allows no script but the page's own file, and no other site may frame the page.
	policy = "default-src 'none'; script-src 'self'; style-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

// ErrUntested marks an error of Daemon.Reach that says nothing about the address.
var ErrUntested = errors.New("the address was not tested")

// A Stage says how far a provider is with leaving.
type Stage int

// The stages, in order.
const (
	InService Stage = iota
	Leaving         // its daemon must keep running
	MayStop         // it is not challenged any more, and must keep its store
	Left
)

// Standing is what the latest verdict says of the provider.
type Standing struct {
	Epoch client.Epoch
	// Late means that a newer verdict should have come.
	Late  bool
	Row   client.Provider
	Stage Stage
	// Reasons are whole sentences.
	Reasons []string
}

// Daemon is what the page shows. It is asked only while somebody looks, and its methods may run at the same time.
type Daemon interface {
	Overview(context.Context) provider.Overview
	Space(context.Context) (provider.Space, error)
	// Standing returns an error if no verdict lists the provider.
	Standing(context.Context) (Standing, error)
	// Suspension returns what a fresh bulletin says of the provider.
	Suspension(context.Context) (client.Reason, error)
	// Lost returns the provider's copies that the latest verdict marks lost.
	Lost(context.Context) ([]client.ItemID, error)
	// Reach has another machine call the provider's address.
	Reach(context.Context) error
	// Earnings is client.Client.Earnings.
	Earnings(ctx context.Context, id client.ProviderID, from, to client.Epoch) (*client.Earnings, error)
}

// Config sets up a page.
type Config struct {
	Daemon  Daemon
	Genesis *client.Genesis
	// Port is the TCP port on which the daemon serves.
	Port int
	// Joined means that the provider has joined by invitation, and so can make requests of the archive.
	Joined bool
	Flags  Flags
	// Keeper is nil if the daemon does not prune.
	Keeper *prune.Keeper
}

var (
	//go:embed page.html archive.html style.css form.js
	files  embed.FS
	layout = template.Must(template.New("page.html").Funcs(formats).ParseFS(files, "page.html"))
)

type page struct {
	Config
	overview   *figure[provider.Overview]
	space      *figure[provider.Space]
	standing   *figure[Standing]
	suspension *figure[client.Reason]
	reach      *figure[struct{}]
	lost       *figure[[]client.ItemID]
	earnings   *figure[[]period]
	chosen     *chosen
}

// New returns the page's handler. What it has begun to fetch ends with ctx.
func New(ctx context.Context, config Config) http.Handler {
	d, life := config.Daemon, min(config.Genesis.Schedule.SlotLength(), 10*time.Second)
	p := &page{
		Config:     config,
		overview:   newFigure(ctx, life, func(ctx context.Context) (provider.Overview, error) { return d.Overview(ctx), nil }),
		space:      newFigure(ctx, life, d.Space),
		standing:   newFigure(ctx, life, d.Standing),
		suspension: newFigure(ctx, life, d.Suspension),
		reach:      newFigure(ctx, reachLife, func(ctx context.Context) (struct{}, error) { return struct{}{}, d.Reach(ctx) }),
		lost:       newFigure(ctx, life, (&losses{daemon: d}).update),
		chosen:     &chosen{ctx: ctx, life: life, config: config},
		earnings:   newFigure(ctx, life, (&history{daemon: d, first: config.Genesis.Schedule.First}).update),
	}
	p.reach.shownFor = reachLife // an address that has died is slow to test, and must not look well meanwhile
	return withStyle(p.show)
}

// withStyle serves a page, with its style sheet and script.
func withStyle(show http.HandlerFunc) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", show)
	for name, kind := range map[string]string{"style.css": "text/css", "form.js": "text/javascript"} {
		routes.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", kind) // on Windows the registry would decide
			http.ServeFileFS(w, r, files, name)
		})
	}
	return onlyLocal(routes)
}

// CheckAddress returns an error unless only this machine can connect to an address.
func CheckAddress(address string) error {
	if host, _, err := net.SplitHostPort(address); err != nil || !isLoopback(host) {
		return fmt.Errorf("%q is not a loopback address such as %s; from another machine, use an SSH tunnel", address, DefaultAddress)
	}
	return nil
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// onlyLocal refuses other host names. Any web site could point its own at 127.0.0.1, and then read the page.
func onlyLocal(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if !isLoopback((&url.URL{Host: r.Host}).Hostname()) {
			http.Error(w, "open this page as localhost or 127.0.0.1", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (p *page) show(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	typed := func(field string) string { return strings.TrimSpace(r.URL.Query().Get(field)) }
	v := view{Config: p.Config, Budget: typed("budget"), From: typed("from"), To: typed("to")}
	fetches := []<-chan struct{}{
		p.overview.refresh(), p.space.refresh(), p.standing.refresh(), p.suspension.refresh(), p.reach.refresh(), p.lost.refresh(), p.earnings.refresh(),
	}
	var chosen *figure[period]
	if v.Chooses() {
		chosen = p.chosen.of(v.From, v.To)
		fetches = append(fetches, chosen.refresh())
	}
	for _, fetched := range fetches {
		select {
		case <-fetched:
		case <-ctx.Done():
			v.Unfinished = true
		}
	}
	v.Overview, v.Space, v.Standing = p.overview.last(), p.space.last(), p.standing.last()
	v.Suspension, v.Reach, v.Lost, v.Earnings = p.suspension.last(), p.reach.last(), p.lost.last(), p.earnings.last()
	if chosen != nil {
		v.Chosen = chosen.last()
	}
	render(w, layout, v)
}

func render(w http.ResponseWriter, layout *template.Template, v any) {
	var html bytes.Buffer
	if err := layout.Execute(&html, v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = html.WriteTo(w) // the visitor may have left
}
