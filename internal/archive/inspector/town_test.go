package inspector

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	townDaemons = 8
	townItems   = 16
	service     = "service"
)

// A town is an archive's inspector and some real daemons, in virtual time with hourly epochs. Its verdicts
// are made up, and pass every provider. The daemons follow none, so they pause only in the first two epochs.
type town struct {
	t       *testing.T
	archive *archive.Archive
	items   map[mesh.ItemID]content.Item
	holders map[mesh.ItemID][]catalog.Holder
	daemons []*daemon
	// schedule can be read without the archive's handle.
	schedule mesh.Schedule
	// fails, unless nil, says whether a connection from somebody to a daemon fails.
	fails atomic.Pointer[func(from string, to mesh.ProviderID) bool]
	stop  func()
	// inspector is the one that runs.
	inspector *Inspector
	// reported, unless nil, has the providers that every auditor says readers have reported. tests counts the tests that this has started.
	reported atomic.Pointer[[]mesh.ProviderID]
	tests    atomic.Int64
	// signing guards the archive's handle.
	signing sync.Mutex
}

type daemon struct {
	*provider.Server
	address             string
	dial, dialAsService func(context.Context, string, string) (net.Conn, error)
	// front, unless nil, reports whether it has dealt with a request in the daemon's place.
	front atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

func inTown(t *testing.T, test func(*town)) {
	bubble.Test(t, func(t *testing.T) {
		w := &town{t: t, items: map[mesh.ItemID]content.Item{}, holders: map[mesh.ItemID][]catalog.Holder{}}
		w.archive = must(archive.Init(t.TempDir(), "", archivetest.AuditorRecords(4)...))
		defer w.archive.Close()
		for i := range townDaemons {
			d := &daemon{address: fmt.Sprintf("192.0.2.%d:80", i+1)}
			must(0, w.archive.Add(archive.Record{Role: archive.RoleProvider, Name: fmt.Sprint("p", i), URL: "http://" + d.address, Keys: meshtest.Key(d.address).Public()}))
			w.daemons = append(w.daemons, d)
		}
		w.listItems()
		genesis := must(founding.Found(w.archive, founding.Founding{Name: "m"}))
		w.schedule = genesis.Schedule
		must(0, errors.Join(w.archive.Reload(), w.archive.Close()))
		for _, d := range w.daemons {
			w.serve(d, genesis)
		}
		time.Sleep(time.Until(genesis.Schedule.Start(1)))
		w.start()
		defer func() { w.stop() }()
		test(w)
	})
}

// listItems gives each item to three providers in a row.
func (w *town) listItems() {
	var listed []catalog.Item
	for i := range townItems {
		data := make([]byte, 40_000)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data)
		id, item := content.InMemory(data)
		for p := range mesh.ProviderID(townDaemons) {
			if (int(p)+i)%townDaemons < 3 {
				w.holders[id] = append(w.holders[id], catalog.Holder{Provider: p})
			}
		}
		w.items[id], listed = item, append(listed, catalog.Item{ID: id, Size: item.Size, Holders: w.holders[id]})
	}
	must(0, errors.Join(w.archive.Begin(), w.archive.Commit(catalog.Draft{Items: catalog.Sorted(listed...)})))
}

func (w *town) serve(d *daemon, genesis *mesh.Genesis) {
	open := func(id mesh.ItemID) (content.Item, error) {
		if item, found := w.items[id]; found {
			return item, nil
		}
		return content.Item{}, fs.ErrNotExist
	}
	d.Server = provider.NewServer(provider.Config{
		Store: storage.Lent(open), Secret: meshtest.Key(d.address), Authority: provider.NewAuthority(genesis),
		Fetch: new(w.network(d.address)), Log: slog.New(slog.DiscardHandler),
	})
	w.t.Cleanup(d.Close)
	handle := func(rw http.ResponseWriter, r *http.Request) {
		if front := d.front.Load(); front == nil || !(*front)(rw, r) {
			d.ServeHTTP(rw, r)
		}
	}
	d.dial = bubble.Serve(w.t, handle)
	d.dialAsService = bubble.Serve(w.t, func(rw http.ResponseWriter, r *http.Request) {
		r.Header.Set("From", service)
		handle(rw, r)
	})
}

func (w *town) network(from string) fetch.Config {
	return fetch.Config{Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		for p, d := range w.daemons {
			if fails := w.fails.Load(); d.address == address && wait.For(ctx, 50*time.Millisecond) && (fails == nil || !(*fails)(from, mesh.ProviderID(p))) {
				if from == service {
					return d.dialAsService(ctx, network, address)
				}
				return d.dial(ctx, network, address)
			}
		}
		return nil, errors.New("no route")
	}}
}

// start runs an inspector until stop, and shows it the catalog and a verdict every ten seconds.
func (w *town) start() {
	ctx, cancel := context.WithCancel(w.t.Context())
	in := New(Config{
		Archive: must(archive.Open(w.archive.Dir, "")), Fetcher: fetch.New(w.network(service)), Log: slog.New(slog.DiscardHandler),
		Count: func(o rule.Observation) {
			if o.Test == rule.Witness && o.Foreseen {
				w.tests.Add(1)
			}
		},
		Complaints: func(context.Context, mesh.Auditor) ([]mesh.ProviderID, error) {
			if reported := w.reported.Load(); reported != nil {
				return *reported, nil
			}
			return nil, errors.New("no answer")
		},
		Sign: func(_ context.Context, penalties []Penalty) ([]Penalty, error) { return w.impose(penalties...) },
	})
	w.inspector = in
	var running sync.WaitGroup
	running.Go(func() { in.Run(ctx) })
	running.Go(func() {
		for ok := true; ok; ok = wait.For(ctx, 10*time.Second) {
			in.Show(w.look())
		}
	})
	w.stop = func() { cancel(); running.Wait() }
}

func (w *town) look() (*catalog.Version, *health.Health) {
	w.signing.Lock()
	defer w.signing.Unlock()
	must(0, w.archive.HoldNewest())
	schedule := w.archive.Genesis.Schedule
	running, _, _ := schedule.At(time.Now().Add(-schedule.Grace()))
	h := &health.Health{Epoch: max(running, 1) - 1}
	for range townDaemons {
		h.Providers = append(h.Providers, verdict.ProviderRow{Standing: verdict.Passing})
	}
	return w.archive.Version, h
}

func (w *town) impose(penalties ...Penalty) ([]Penalty, error) {
	w.signing.Lock()
	defer w.signing.Unlock()
	defer w.archive.Close()
	return Impose(w.archive, Verdicts{}, penalties)
}

// sanctions returns all that the catalog holds against providers.
func (w *town) sanctions() map[mesh.ProviderID]Sanction {
	v, _ := w.look()
	all := map[mesh.ProviderID]Sanction{}
	for _, p := range v.Providers() {
		if s := SanctionOf(&p); s != (Sanction{}) {
			all[p.ID] = s
		}
	}
	return all
}

func (w *town) grounds(p mesh.ProviderID) []grounds.Test {
	v, _ := w.look()
	return grounds.Decode(must(v.Record(grounds.Key(p))))
}

func (w *town) behave(p mesh.ProviderID, front func(http.ResponseWriter, *http.Request) bool) {
	w.daemons[p].front.Store(&front)
}

// borrow has a provider pass each read on to another holder.
func (w *town) borrow(p mesh.ProviderID) {
	w.behave(p, func(rw http.ResponseWriter, r *http.Request) bool {
		var id mesh.ItemID
		if id.UnmarshalText([]byte(strings.TrimPrefix(r.URL.Path, content.SlicePrefix))) != nil {
			return false
		}
		for _, h := range w.holders[id] {
			if h.Provider != p {
				w.daemons[h.Provider].ServeHTTP(rw, r)
				return true
			}
		}
		return false
	})
}

// refuse has a provider refuse every read that is longer than a challenge can be.
func (w *town) refuse(p mesh.ProviderID) { w.behave(p, refuseLong) }

// refuseService is refuse for the service's reads alone.
func (w *town) refuseService(p mesh.ProviderID) {
	w.behave(p, func(rw http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get("From") == service && refuseLong(rw, r)
	})
}

func refuseLong(rw http.ResponseWriter, r *http.Request) bool {
	length, _ := strconv.Atoi(r.URL.Query().Get("length"))
	if length > 4<<10 {
		http.Error(rw, "no", http.StatusForbidden)
	}
	return length > 4<<10
}
