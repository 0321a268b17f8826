package route

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestReadsAndRerunsAgainstRealProviders(t *testing.T) {
	data := bytes.Repeat([]byte("two words\n"), 50_000)
	item := catalog.Item{Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	item.ID = must(content.Hash(bytes.NewReader(data), item.Size, nil))
	providers := catalogtest.Providers(2)
	var servers [2]*httptest.Server
	for p := range providers { // provider 1 has lost its copy
		store := must(folderstore.Open(t.TempDir()))
		held := [][]byte{data, []byte("another item")}[p] // an empty store may be an unmounted one
		if err := storage.Put(t.Context(), store, content.ID(held), uint64(len(held)), bytes.NewReader(held)); err != nil {
			t.Fatal(err)
		}
		server := httptest.NewServer(provider.NewServer(provider.Config{Store: store}))
		t.Cleanup(server.Close)
		providers[p].URL, servers[p] = server.URL, server
	}
	m := catalogtest.New(t, 4, providers, []catalog.Item{item})
	view, module := audit.View{Catalog: m.Version, Charter: m.Genesis.Charter}, job.WordCount
	n := &Network{
		Fetch:  fetch.Config{Allow: fetch.Loopback},
		Module: func(context.Context, mesh.Hash, uint64) ([]byte, error) { return module, nil },
		Inputs: cache.Open(t.TempDir(), func() uint64 { return 1 << 30 }),
	}

	challenge := func(view audit.View, c batch.Target) ([]byte, mesh.Outcome, error) {
		return n.Fetcher(view.Charter.Params.AnswerTime()).Challenge(t.Context(), source(&view, c.Provider), c.Item, c.Size, c.Offset, c.Length)
	}

	target := batch.Target{Item: item.ID, Size: item.Size}.Around(70_000, 3)
	if got, outcome, err := challenge(view, target); outcome != mesh.Pass || !bytes.Equal(got, data[target.Offset:][:target.Length]) {
		t.Fatalf("got %v, %v", outcome, err)
	}
	target.Provider = 1
	if _, outcome, err := challenge(view, target); outcome != mesh.NoAnswer || !errors.Is(err, fetch.ErrUnnamedMissing) {
		t.Fatalf("an absent copy gave %v, %v", outcome, err)
	}

	// A provider that is moving passes wherever it has the copy.
	closed := httptest.NewServer(nil)
	closed.Close()
	moving := view
	moving.Listings = func(mesh.ProviderID) []catalog.Provider { return []catalog.Provider{{URL: closed.URL}, providers[1]} }
	if _, outcome, err := challenge(moving, target); outcome != mesh.NoAnswer {
		t.Fatalf("a copy that may have gone to an address that is not open yet gave %v, %v", outcome, err)
	}
	moving.Listings = func(mesh.ProviderID) []catalog.Provider { return []catalog.Provider{providers[1], providers[1]} }
	if _, outcome, err := challenge(moving, target); outcome != mesh.NoAnswer || !fetch.Denied(err) {
		t.Fatalf("a copy that is absent at both addresses gave %v, %v", outcome, err)
	}
	moving.Listings = func(mesh.ProviderID) []catalog.Provider { return []catalog.Provider{{URL: closed.URL}, providers[0]} }
	if _, outcome, err := challenge(moving, target); outcome != mesh.Pass {
		t.Fatalf("a provider whose old address still takes connections gave %v, %v", outcome, err)
	}
	servers[1].Close()
	if _, outcome, err := challenge(moving, target); outcome != mesh.Pass {
		t.Fatalf("a provider that has closed its old address gave %v, %v", outcome, err)
	}

	params := m.Genesis.Charter.Params
	rec := job.Record{Job: job.NewProgram(m.Genesis.Charter.Archive, module, params).On(1, 0, item.ID, item.Size)}
	want := must(sandbox.New(sandbox.Native).Run(t.Context(), params, rec.Job, module, bytes.NewReader(data))).Digest()
	fromHolders := &rerun.Fetch{Holders: true, Turn: time.Minute}
	module = slices.Concat(module, []byte{0, 1, 0})
	if err := n.FetchInput(t.Context(), view, &rec, fromHolders).Err; err == nil || errors.Is(err, rerun.ErrRefused) {
		t.Fatalf("another module gave %v", err)
	}
	module = job.WordCount
	defer n.Jobs.Close()
	if _, err := n.Rerun(t.Context(), view, &rec); !errors.Is(err, rerun.ErrOwnTrouble) {
		t.Fatalf("a job whose input is not on disk gave %v", err)
	}
	if out := n.FetchInput(t.Context(), view, &rec, fromHolders); out.Err != nil {
		t.Fatal(out.Err)
	}
	if got, err := n.Rerun(t.Context(), view, &rec); err != nil || got != want {
		t.Fatalf("the re-run gave %x, %v; want %x", got, err, want)
	}

	// An input that breaks off must give no result, or it would accuse the provider.
	item.Holders, rec.Provider = item.Holders[1:], 1
	view.Catalog = m.Change(t, catalog.Draft{Items: slices.Values([]catalog.Item{item})})
	peer := httptest.NewServer(n.Inputs)
	defer peer.Close()
	n.Inputs, n.Auditors = cache.Open(t.TempDir(), func() uint64 { return 1 << 30 }), fetch.New(n.Fetch)
	if err := n.FetchInput(t.Context(), view, &rec, fromHolders).Err; !errors.Is(err, rerun.ErrRefused) {
		t.Fatalf("a job without its input gave %v", err)
	}

	// An auditor that has the input stands in for its holders, also beside one that sends other bytes.
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(make([]byte, len(data))))
	}))
	defer liar.Close()
	view.Charter.Roster[1].URL, view.Charter.Roster[2].URL = liar.URL, peer.URL
	if err := n.FetchInput(t.Context(), view, &rec, &rerun.Fetch{Peers: []mesh.AuditorID{1}, Turn: time.Minute}).Err; !errors.Is(err, rerun.ErrIncomplete) {
		t.Fatalf("a liar's bytes gave %v", err)
	}
	out := n.FetchInput(t.Context(), view, &rec, &rerun.Fetch{Peers: []mesh.AuditorID{1, 2}, Turn: time.Minute})
	if got, err := n.Rerun(t.Context(), view, &rec); err != nil || got != want || !slices.Equal(out.Givers, []mesh.AuditorID{2}) {
		t.Fatalf("the fetch from a peer gave %+v, and the re-run %x, %v", out, got, err)
	}
}
