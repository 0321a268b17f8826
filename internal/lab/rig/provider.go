package rig

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"maps"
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
	"github.com/auditmesh/auditmesh/history/watch"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// longestChallenge is the most bytes that a challenge asks for. Clients and re-run jobs read whole items.
const longestChallenge = 4096

// farm is a machine's real provider daemons, each behind a proxy that does the
// scenario's misdeeds and counts what became of every read.
type farm struct {
	*Machine

	mu     sync.Mutex
	since  time.Time
	counts map[[3]int]*record.Answers // by provider, machine and slot
}

// Residents returns the IDs of the machine's providers.
func (m *Machine) Residents() []int {
	return slices.DeleteFunc(m.ProvidersIn(scenario.All), func(id int) bool { return m.machineOf(id) != m.Index })
}

// ProviderTasks returns what a machine of providers does beside running their daemons.
func (m *Machine) ProviderTasks() []Task {
	f := &farm{Machine: m, since: m.log.Now(), counts: map[[3]int]*record.Answers{}}
	tasks := []Task{f.tendStores, f.finish, func(ctx context.Context) error { return m.pulse(ctx, func(*record.Pulse) { f.flush() }) }}
	for _, id := range m.Residents() {
		tasks = append(tasks, func(ctx context.Context) error { return f.runProxy(ctx, id) })
	}
	if m.Index == m.Auditors {
		tasks = append(tasks, m.runArchive)
	}
	return tasks
}

// Provider fills a provider's store, and returns the command line of its daemon.
func (m *Machine) Provider(ctx context.Context, id int) ([]string, error) {
	name, store := providerName(id), m.store(id)
	if output, err := m.command(ctx, "provider", "hash", m.path("files-%s", name), "--dir", store, "--name", name, "--inventory", store+".csv").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("provider %d: %w: %s", id, err, output)
	}
	return []string{m.product, "provider", "serve", "--dir", store, "--key", m.path("%s.key", name), "--jobs", "2", "--min-free", "1MB", "--listen", fmt.Sprint("127.0.0.1:", daemonPort+id)}, nil
}

// machineAt returns the machine with an IP address, or -1.
func (f *farm) machineAt(ip string) int {
	return slices.IndexFunc(f.machines, func(a *net.UDPAddr) bool { return a.IP.String() == ip })
}

func (f *farm) runProxy(ctx context.Context, id int) error {
	daemon := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", daemonPort+id)}
	others := httputil.NewSingleHostReverseProxy(daemon)
	others.Transport, others.ErrorLog = watch.Direct.Transport, log.New(io.Discard, "", 0) // clients are killed on purpose
	return serve(ctx, fmt.Sprint(":", providerPort+id), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		item, isRead := strings.CutPrefix(r.URL.Path, "/v1/slices/")
		if !isRead {
			others.ServeHTTP(w, r)
			return
		}
		host, _, _ := net.SplitHostPort(r.RemoteAddr)
		from, began := f.machineAt(host), time.Now()
		if length, _ := strconv.Atoi(r.URL.Query().Get("length")); length <= longestChallenge && length < f.Run.Items[item].Size {
			f.count(id, from, f.noteSmall)
		}
		if f.drops(id) {
			f.count(id, from, func(a *record.Answers) { a.Refused++ })
			<-r.Context().Done()
			return
		}
		status, body := http.StatusNotFound, []byte(nil)
		if !f.loses(id, item) {
			status, body = watch.Get(ctx, daemon.String()+r.URL.RequestURI())
		}
		if ctx.Err() != nil {
			panic(http.ErrAbortHandler)
		}
		f.count(id, from, func(a *record.Answers) {
			f.note(a, item, began, status == http.StatusOK, status == http.StatusNotFound || status == http.StatusGone)
		})
		if status == http.StatusNotFound || status == http.StatusGone || status == http.StatusRequestedRangeNotSatisfiable {
			w.Header().Set("Auditmesh-Missing", item) // the proxy speaks for the daemon
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.WriteHeader(cmp.Or(status, http.StatusBadGateway))
		_, _ = w.Write(body) // a reader that has gone is no fault of the provider
	}))
}

// note counts the answer to a read.
func (f *farm) note(a *record.Answers, item string, began time.Time, served, missing bool) {
	if !served {
		if a.Refused++; missing {
			a.Missing = append(a.Missing, item)
		}
	} else if a.Served++; time.Since(began) > f.genesis.Charter.AnswerTime()/2 {
		a.Slow++
	}
}

// noteSmall counts a read that may be a challenge.
func (f *farm) noteSmall(a *record.Answers) {
	start := f.genesis.SlotStart(a.Slot)
	if a.Small++; record.EarlyPart*f.log.Now().Sub(start) < f.genesis.SlotStart(a.Slot+1).Sub(start) {
		a.Early++
	}
}

// loses reports whether a provider is to deny that it has an item.
func (f *farm) loses(provider int, item string) bool {
	losing := func(a *scenario.Act) bool { return a.Do == scenario.LoseOne && a.Active(f.Schedule, f.log.Now()) }
	return slices.ContainsFunc(f.Conduct(mesh.ProviderID(provider)), losing) && slices.Index(f.itemsOf(provider), item) == 0
}

// itemsOf returns the items that the genesis gives a provider, in order of ID.
func (s *Setup) itemsOf(provider int) []string {
	ids := slices.Sorted(maps.Keys(s.Run.Items))
	return slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(s.Run.Items[id].Holders, provider) })
}

// drops reports whether a provider is to ignore the present read.
func (f *farm) drops(provider int) bool {
	return f.React(world.Request{Provider: mesh.ProviderID(provider), Time: f.log.Now()}).Refusal != ""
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
