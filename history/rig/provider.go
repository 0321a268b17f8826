package rig

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
)

// farm is a machine's real provider daemons, each behind a proxy that does the
// scenario's misdeeds and counts what became of every read.
type farm struct {
	*Machine

	mu     sync.Mutex
	since  time.Time
	counts map[[3]int]*record.Answers // by provider, machine and slot
}

func (m *Machine) startProviders(start func(func(context.Context) error)) {
	f := &farm{Machine: m, since: m.log.Now(), counts: map[[3]int]*record.Answers{}}
	for id := range m.Scenario.Providers {
		if m.Scenario.machineOf(id) == m.Index {
			start(func(ctx context.Context) error { return f.runDaemon(ctx, id) })
			start(func(ctx context.Context) error { return f.runProxy(ctx, id) })
		}
	}
	start(func(ctx context.Context) error { return m.pulse(ctx, func(*record.Pulse) { f.flush() }) })
	start(f.tendStores)
	start(f.finish)
	if m.Index == m.Scenario.Auditors {
		start(m.runArchive)
	}
}

func (f *farm) runDaemon(ctx context.Context, id int) error {
	name := providerName(id)
	store := f.store(id)
	for _, args := range [][]string{
		{"provider", "hash", f.path("files-%s", name), "--dir", store, "--name", name, "--inventory", store + ".csv"},
		{"provider", "serve", "--dir", store, "--key", f.path("%s.key", name), "--jobs", "2", "--listen", fmt.Sprint("127.0.0.1:", daemonPort+id)},
	} {
		if output, err := f.command(ctx, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("provider %d: %w: %s", id, err, output)
		}
	}
	return fmt.Errorf("provider %d stopped", id)
}

func (f *farm) runProxy(ctx context.Context, id int) error {
	machines, err := f.addresses()
	if err != nil {
		return err
	}
	daemon := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", daemonPort+id)}
	others := httputil.NewSingleHostReverseProxy(daemon)
	others.Transport = direct.Transport
	held := f.itemsOf(id)
	return serve(ctx, fmt.Sprint(":", providerPort+id), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		item, isRead := strings.CutPrefix(r.URL.Path, "/v1/slices/")
		if !isRead {
			others.ServeHTTP(w, r)
			return
		}
		host, _, _ := net.SplitHostPort(r.RemoteAddr)
		from := slices.IndexFunc(machines, func(a *net.UDPAddr) bool { return a.IP.String() == host })
		if length, _ := strconv.Atoi(r.URL.Query().Get("length")); length <= record.LongestChallenge {
			f.count(id, from, func(a *record.Answers) { a.Small++ })
		}
		switch {
		case f.acts("drop", id):
			f.count(id, from, func(a *record.Answers) { a.Refused++ })
			<-r.Context().Done()
		case slices.Index(held, item) == 0 && f.acts("lose", id):
			f.count(id, from, func(a *record.Answers) { a.Refused, a.Missing = a.Refused+1, append(a.Missing, item) })
			http.NotFound(w, r)
		default:
			f.relay(ctx, w, daemon.String()+r.URL.RequestURI(), item, id, from)
		}
	}))
}

func (f *farm) relay(ctx context.Context, w http.ResponseWriter, url, item string, id, from int) {
	began := time.Now()
	status, body := get(ctx, url)
	if ctx.Err() != nil {
		panic(http.ErrAbortHandler)
	}
	if status != http.StatusOK {
		f.count(id, from, func(a *record.Answers) {
			if a.Refused++; status == http.StatusNotFound || status == http.StatusGone {
				a.Missing = append(a.Missing, item)
			}
		})
		w.WriteHeader(cmp.Or(status, http.StatusBadGateway))
		return
	}
	f.count(id, from, func(a *record.Answers) {
		if a.Served++; time.Since(began) > f.genesis.Charter.AnswerTime()/2 {
			a.Slow++
		}
	})
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // a reader that has gone is no fault of the provider
}

// itemsOf returns the items that the genesis gives a provider, in order of ID. "lose" loses the first.
func (s *Setup) itemsOf(provider int) []string {
	ids := slices.Sorted(maps.Keys(s.Run.Items))
	return slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(s.Run.Items[id].Holders, provider) })
}

// acts reports whether a provider is to do a misdeed to the present request.
func (f *farm) acts(do string, provider int) bool {
	now := f.log.Now()
	return slices.ContainsFunc(f.Scenario.Acts, func(a Act) bool {
		return a.Do == do && slices.Contains(a.Providers, provider) && (a.Percent == 0 || rand.N(100) < a.Percent) && a.covers(now, f.genesis)
	})
}

func (f *farm) count(provider, from int, add func(*record.Answers)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slot := f.genesis.SlotAt(f.log.Now())
	key := [3]int{provider, from, slot}
	if f.counts[key] == nil {
		f.counts[key] = &record.Answers{Provider: provider, From: from, Slot: slot}
	}
	add(f.counts[key])
}

func (f *farm) flush() {
	f.mu.Lock()
	now, conduct := f.log.Now(), &record.Conduct{Since: f.since}
	for _, a := range f.counts {
		conduct.Answers = append(conduct.Answers, *a)
	}
	f.since = now
	clear(f.counts)
	f.mu.Unlock()
	f.write(record.Event{Time: now, Conduct: conduct})
}
