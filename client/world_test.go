package client_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// host is a server on loopback whose behaviour a test can replace.
type host struct {
	*httptest.Server
	handler  atomic.Pointer[http.Handler]
	requests atomic.Int32
}

func newHost(t testing.TB, h http.Handler) *host {
	s := new(host)
	s.serve(h)
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.requests.Add(1)
		(*s.handler.Load()).ServeHTTP(w, r)
	}))
	t.Cleanup(s.stop)
	return s
}

func (s *host) serve(h http.Handler) { s.handler.Store(&h) }

func (s *host) stop() {
	s.CloseClientConnections()
	s.Close()
}

// silent accepts requests and never answers.
var silent = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })

// world is a published mesh of 4 auditors and 4 real providers. Providers 0 to
// 2 hold the item data, and provider 3 holds small.
type world struct {
	*publishtest.Mesh
	t                   *testing.T
	auditors, providers []*host
	daemons             []http.Handler
	data, small         []byte
	skew                atomic.Int64 // of the clients' clock
}

// newWorld returns a world whose providers take jobs of epoch 2.
func newWorld(t *testing.T) *world { return newWorldOfAge(t, time.Hour) }

// newWorldOfAge returns a world that began so long ago, by its providers' clocks.
func newWorldOfAge(t *testing.T, age time.Duration) *world {
	return newWorldUnder(t, mesh.DefaultParams().Rules, age)
}

func newWorldUnder(t *testing.T, rules uint64, age time.Duration) *world {
	w := &world{t: t, data: make([]byte, 300_000), small: []byte("one two\nthree\n")}
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.data)
	founders, listed := meshtest.New(4), catalogtest.WithJobs(catalogtest.Providers(4))
	founders.Genesis.Charter.Params.Rules, founders.Genesis.Charter.Params.MinRuns = rules, 8
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-age).UnixMilli()
	for i := range 4 {
		w.auditors, w.providers = append(w.auditors, newHost(t, silent)), append(w.providers, newHost(t, silent))
		founders.Genesis.Charter.Roster[i].URL, listed[i].URL = w.auditors[i].URL, w.providers[i].URL
	}
	items := []catalog.Item{
		{ID: content.ID(w.data), Size: uint64(len(w.data)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}},
		{ID: content.ID(w.small), Size: uint64(len(w.small)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 3}}},
		{ID: catalog.EmptyItem, Holders: []catalog.Holder{{Provider: 3}}},
	}
	w.Mesh = publishtest.New(t, catalogtest.Found(t, founders, listed, slices.Collect(catalog.Sorted(items...))))
	for i := range 4 {
		w.auditors[i].serve(w.Handler())
		w.daemons = append(w.daemons, w.daemon(mesh.ProviderID(i)))
		w.providers[i].serve(w.daemons[i])
	}
	return w
}

func (w *world) daemon(id mesh.ProviderID) http.Handler {
	store := must(folderstore.Open(w.t.TempDir()))
	for _, data := range [][]byte{w.data, w.small} {
		must(0, storage.Put(w.t.Context(), store, content.ID(data), uint64(len(data)), bytes.NewReader(data)))
	}
	return provider.NewServer(provider.Config{
		Store: store, Secret: catalogtest.ProviderKey(id), Authority: provider.NewAuthority(w.Genesis), Jobs: 1, Log: slog.New(slog.DiscardHandler),
	})
}

// now is a second after the cutoff of the latest verdict.
func (w *world) now() time.Time {
	var latest mesh.Epoch
	if head := w.Published.Latest(); head != nil {
		latest = head.Epoch
	}
	return w.Genesis.Schedule.Cutoff(latest).Add(time.Second + time.Duration(w.skew.Load()))
}

// open returns a client that tries the given servers first.
func (w *world) open(o client.Options, first ...*host) *client.Client {
	for _, s := range first {
		o.Servers = append(o.Servers, s.URL)
	}
	if o.Now = w.now; o.StateDir == "" {
		o.StateDir = w.t.TempDir()
	}
	c := must(client.New(w.Genesis, o))
	w.t.Cleanup(c.Close)
	return c
}

func (w *world) latest() *client.Verdict { return must(w.open(client.Options{}).Latest(w.t.Context())) }

func (w *world) pass(epochs int) {
	for range epochs {
		w.Close(publishtest.Epoch{})
	}
}

// failing is an epoch in which some providers serve bad data.
func failing(providers ...mesh.ProviderID) publishtest.Epoch {
	return publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if slices.Contains(providers, target.Provider) {
			return mesh.BadData
		}
		return mesh.Pass
	}}
}

// editing is a server that changes the honest answers. It has no ranges.
func (w *world) editing(edit func(r *http.Request, honest []byte) []byte) *host {
	return newHost(w.t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if status, honest := w.honest(r.URL.RequestURI()[1:]); status != http.StatusOK {
			out.WriteHeader(status)
		} else {
			_, _ = out.Write(edit(r, honest))
		}
	}))
}

// honest returns an honest server's answer, without waiting.
func (w *world) honest(path string) (status int, body []byte) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	answer := httptest.NewRecorder()
	w.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(ended, http.MethodGet, "/"+path, nil))
	return answer.Code, answer.Body.Bytes()
}

// offering is a server whose latest verdict is head.
func (w *world) offering(head *verdict.Head) *host {
	return w.editing(func(r *http.Request, honest []byte) []byte {
		if r.URL.Path == "/"+layout.Latest {
			return head.Encode()
		}
		return honest
	})
}

// reseat replaces the whole roster with new auditors on new servers, and closes
// epochs until they are in charge. The old servers stop.
func (w *world) reseat() {
	old := w.auditors
	w.reseatBeside()
	for _, s := range old {
		s.stop()
	}
}

// reseatBeside is reseat, and leaves the old servers running.
func (w *world) reseatBeside() {
	charter := *w.Version.Charter()
	charter.Roster, w.auditors = nil, nil
	for i := range mesh.AuditorID(4) {
		a, _ := meshtest.Auditor(w.Version.NextAuditor() + i)
		w.auditors = append(w.auditors, newHost(w.t, w.Handler()))
		a.URL = w.auditors[i].URL
		charter.Roster = append(charter.Roster, a)
	}
	w.Change(w.t, catalog.Draft{Charter: &charter})
	w.pass(3)
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}
