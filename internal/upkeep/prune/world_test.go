package prune

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

const keepEpochs = 4

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// world is a published mesh with real daemons. Provider 0 is the one that prunes.
type world struct {
	*publishtest.Mesh
	t        testing.TB
	stores   []*folderstore.Folder
	listed   []catalog.Provider
	state    string
	mirrors  []string
	keeper   *Keeper
	skew     atomic.Int64  // of provider 0's clock
	gone     atomic.Uint64 // an epoch whose verdict the auditors lack
	received atomic.Int64  // bytes that the auditors have sent
}

type countingWriter struct {
	http.ResponseWriter
	count *atomic.Int64
}

func (c countingWriter) Write(data []byte) (int, error) {
	c.count.Add(int64(len(data)))
	return c.ResponseWriter.Write(data)
}

func (w *world) serve(h http.Handler) string {
	server := httptest.NewServer(h)
	w.t.Cleanup(server.Close)
	return server.URL
}

func (w *world) daemonFor(store *folderstore.Folder) string {
	daemon := provider.NewServer(provider.Config{Store: store, Log: quiet})
	w.t.Cleanup(daemon.Close)
	return w.serve(daemon)
}

func data(n int) []byte { return []byte(strings.Repeat(fmt.Sprintln("item", n), 100)) }

func id(n int) mesh.ItemID { return content.ID(data(n)) }

func item(n int, holders ...mesh.ProviderID) catalog.Item {
	it := catalog.Item{ID: id(n), Size: uint64(len(data(n)))}
	for _, p := range holders {
		it.Holders = append(it.Holders, catalog.Holder{Provider: p})
	}
	return it
}

// newWorld places item 0 on all three providers. The others are listed, and not stored.
func newWorld(t testing.TB, others ...catalog.Item) *world {
	w := &world{t: t, state: t.TempDir(), listed: catalogtest.WithJobs(catalogtest.Providers(3))}
	founders := meshtest.New(4)
	founders.Genesis.Charter.Params.MinRuns = 8
	var auditor http.Handler
	for i := range 4 {
		founders.Genesis.Charter.Roster[i].URL = w.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/"+layout.Epoch(mesh.Epoch(w.gone.Load()))+"/") {
				http.NotFound(out, r)
				return
			}
			auditor.ServeHTTP(countingWriter{out, &w.received}, r)
		}))
	}
	for p := range w.listed {
		w.stores = append(w.stores, must(folderstore.Open(t.TempDir())))
		w.listed[p].URL = w.daemonFor(w.stores[p])
		w.upload(0, p)
		must(0, w.stores[p].Enter(folderstore.KeyUser(w.listed[p].Key)))
	}
	w.Mesh = publishtest.New(t, catalogtest.Found(t, founders, w.listed, slices.Collect(catalog.Sorted(append(slices.Clip(others), item(0, 0, 1, 2))...))))
	auditor = w.Handler()
	w.restart()
	return w
}

func (w *world) upload(n int, to ...int) {
	for _, p := range to {
		must(0, storage.Put(w.t.Context(), w.stores[p], id(n), uint64(len(data(n))), bytes.NewReader(data(n))))
	}
}

func (w *world) place(n int, holders ...mesh.ProviderID) {
	w.Change(w.t, catalog.Draft{Items: catalog.Sorted(item(n, holders...))})
}

func (w *world) path(n int) string {
	return folderstore.CopyPath(w.stores[0].String(), id(n))
}

func (w *world) holds(n int) bool {
	_, err := os.Lstat(w.path(n))
	return err == nil
}

// restart gives provider 0 a keeper and a client that know only what is on the disk.
func (w *world) restart() {
	now := func() time.Time {
		return w.Genesis.Schedule.Cutoff(w.Published.Latest().Epoch).Add(time.Second + time.Duration(w.skew.Load()))
	}
	c := must(client.New(w.Genesis, client.Options{StateDir: w.state, Servers: w.mirrors, Now: now}))
	w.t.Cleanup(c.Close)
	w.keeper = NewKeeper(KeeperConfig{
		Config: Config{Client: c, Store: w.stores[0], Fetcher: fetch.New(fetch.Config{Allow: c.Allowed()})},
		Key:    w.listed[0].Key, Keep: keepEpochs * w.Genesis.Schedule.EpochLength(), Notes: w.state, Now: now, Log: quiet,
		Identify: func(context.Context) error { return nil },
	})
}

// look is what the daemon does when it learns of a verdict.
func (w *world) look() error {
	ctx := w.t.Context()
	v, err := w.keeper.Client.Latest(ctx)
	if err != nil {
		return err
	}
	var listing *Listing
	if must(v.Provider(ctx, 0)).Standing != client.Retired {
		listing = &Listing{Epoch: v.Epoch}
		must(0, v.Placements(ctx, 0, func(p client.Placement) error { listing.Placements = append(listing.Placements, p); return nil }))
	}
	return w.keeper.Look(ctx, v, listing)
}

// epochs closes some, and lets provider 0 look at each.
func (w *world) epochs(n int) {
	w.t.Helper()
	for range n {
		if w.Close(publishtest.Epoch{}); w.keeper != nil {
			_ = w.look() // Progress has the error
		}
	}
}
