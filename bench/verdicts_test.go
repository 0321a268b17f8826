//go:build e2e

package bench

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

const (
	usualEpoch   = 2 // 70 jobs for each auditor; 1% of providers are dead, and 5% drop 2%
	damagedEpoch = 3 // 100 copies for each auditor are suspect as well
)

// history is three published epochs. Outcomes are generated; all else is real.
type history struct {
	*desk
	*publishtest.Mesh
	items  []catalog.Item // a sample of up to 200,000
	rows   []client.Provider
	server *httptest.Server // stands for every auditor
}

// TestVerdicts reads and checks the verdicts of a mesh.
func TestVerdicts(t *testing.T) {
	h := newHistory(t)
	h.serveProofs()
	h.fromMirror()
	h.catchUp()
	h.env = append(h.env, "GOMAXPROCS=1", "AUDITMESH_SERVER="+h.server.URL, "AUDITMESH_ONLY=true")
	h.lookUp()
	h.download()
	h.recompute()
}

func newHistory(t *testing.T) *history {
	mux := http.NewServeMux()
	h := &history{desk: newDesk(t), server: httptest.NewServer(mux)}
	t.Cleanup(h.server.Close)
	test, providers, items := meshtest.New(sized(10, 300)), catalogtest.Providers(sized(500, 40_000)), sized(20_000, 12_000_000)
	test.Genesis.Schedule = mesh.NewSchedule(time.Now().Add(-damagedEpoch*time.Hour-time.Minute), time.Hour)
	for i := range test.Genesis.Charter.Roster {
		a := &test.Genesis.Charter.Roster[i]
		a.URL, a.Peer = h.server.URL+"/auditors/"+a.Name, freeAddress()
	}
	for i := range providers {
		providers[i].URL = h.server.URL + "/" + providers[i].Name
	}
	sampled := func(yield func(catalog.Item) bool) {
		for it := range catalogtest.Uneven(items, len(providers), 3) {
			if h.rand.IntN(items) < 200_000 {
				h.items = append(h.items, catalog.Item{ID: it.ID, Size: it.Size, Holders: slices.Clone(it.Holders)})
			}
			if !yield(it) {
				return
			}
		}
	}
	h.Mesh = publishtest.New(t, must(catalogtest.Build(t.TempDir(), test, providers, sampled)))
	h.rand.Shuffle(len(h.items), func(i, j int) { h.items[i], h.items[j] = h.items[j], h.items[i] })
	for range damagedEpoch {
		h.Close(publishtest.Epoch{Results: h.outcomes(), Edit: h.addEvidence})
	}
	h.rows = must(h.Last.ProviderRows())
	published := h.Handler()
	mux.Handle("/v1/", published)
	mux.HandleFunc("/auditors/{name}/", func(w http.ResponseWriter, r *http.Request) {
		http.StripPrefix("/auditors/"+r.PathValue("name"), published).ServeHTTP(w, r)
	})
	must(0, os.WriteFile(h.path("genesis.json"), h.Genesis.Encode(), 0o600))
	row("a mesh of", "%d auditors, %d providers, %d items", len(test.Auditors), len(providers), items)
	return h
}

func (h *history) outcomes() func(mesh.AuditorID, mesh.Slot, int) []batch.Result {
	var results []batch.Result
	return func(_ mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		if slot == 0 {
			results = slices.Repeat([]batch.Result{batch.Passed}, runs)
		}
		for run, before := range results {
			if before != batch.Passed {
				results[run] = batch.Result{}
			} else if run%100 == 0 || run%20 == 1 && h.rand.IntN(50) == 0 {
				results[run] = batch.Result{End: mesh.NoAnswer}
			}
		}
		return results
	}
}

func (h *history) addEvidence(header *batch.Header, body *batch.Body) {
	program := job.NewProgram(h.Archive.Public().Sign, job.WordCount, h.Genesis.Charter.Params)
	for i := range 10 {
		item := h.items[(int(header.Author)*100+int(header.Slot)*10+i)%len(h.items)]
		if header.Epoch == damagedEpoch {
			body.Claims = append(body.Claims, batch.Claim{Kind: batch.Lost, Provider: item.Holders[0].Provider, Item: item.ID, Chunks: 1})
		}
		if i < 7 {
			record := job.Record{Job: program.On(header.Epoch, item.Holders[0].Provider, item.ID, 1)}
			must(0, record.Countersign(h.Archive, h.Last.Mesh, header.Epoch))
			body.Jobs = batch.NewJobList(append(body.Jobs.Records(), record)...)
		}
	}
}

func (h *history) anyItem() catalog.Item { return h.items[rand.N(len(h.items))] }

func sameItem(got *client.Item, want catalog.Item) bool {
	return got != nil && got.Size == want.Size &&
		slices.EqualFunc(got.Holders, want.Holders, func(a client.Holder, b catalog.Holder) bool { return a.Provider.ID == b.Provider })
}

// fromMirror proves items from static files, over a link with a round trip of 50 ms.
func (h *history) fromMirror() {
	var requests atomic.Int64
	published := h.Handler()
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if time.Sleep(50 * time.Millisecond); path.Base(r.URL.Path) == "proof" {
			http.NotFound(w, r)
		} else {
			published.ServeHTTP(w, r)
		}
	}))
	defer mirror.Close()
	v := must(must(client.New(h.Genesis, client.Options{StateDir: h.TempDir(), Servers: []string{mirror.URL}, OnlyServers: true})).At(h.Context(), usualEpoch))
	prove := func() cost {
		want, began := h.anyItem(), time.Now()
		h.expect(sameItem(must(v.Item(h.Context(), want.ID)), want), "the mirror's answer is wrong for %v", want.ID)
		return cost{wall: time.Since(began)}
	}
	requests.Store(0)
	row("item from a static mirror 50 ms away, the first", "%v, %d requests", rounded(prove().wall), requests.Swap(0))
	repeat("item from a static mirror 50 ms away, later ones", 20, prove)
	row("", "%d requests each", requests.Load()/20)
}

// catchUp starts an auditor on a disk that has only the catalog, and then on an empty one.
func (h *history) catchUp() {
	must(0, h.Auditors[0].Save(h.path("auditor.key")))
	start := func(name, dir string) {
		addr := freeAddress()
		p, listening := h.start(addr, "auditor", "--genesis", "genesis.json", "--key", "auditor.key", "--data-dir", dir,
			"--peer-listen", h.Genesis.Charter.Roster[0].Peer, "--allow", loopback)
		defer p.stop()
		took := h.await("catching up", func() bool {
			var status auditor.Status
			return ask("http://"+addr+"/"+auditor.StatusPath, &status) && status.Root == h.Last.Root() && status.Imported == status.Adopted
		})
		row(name, "%v (listening after %v)", rounded(listening+took), rounded(listening))
	}
	linkTree(h.Dir, filepath.Join(h.path("seeded"), auditor.CatalogDir))
	start("auditor, until it has the verdict: catalog on disk", "seeded")
	start("auditor, until it has the verdict: restart", "seeded")
	start("auditor, until it has the verdict: empty disk", "empty")
	must(0, os.RemoveAll(h.path("empty")))
}

// linkTree copies a folder of immutable files, as hard links.
func linkTree(from, to string) {
	must(0, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		return os.Link(filepath.Join(from, name), filepath.Join(to, name))
	}))
}

func (h *history) lookUp() {
	var summary client.Summary
	h.run(&summary, "verdict").print("verdict, from the genesis")
	h.expect(summary.Root == h.Last.Root(), "the verdict's root is %v", summary.Root)
	repeat("show item", 50, func() cost {
		var out bytes.Buffer
		want := h.items[hot(h.rand, len(h.items))]
		took := h.run(&out, "show", "item", want.ID, "--json")
		for _, holder := range want.Holders {
			h.expect(bytes.Contains(out.Bytes(), fmt.Appendf(nil, "%q", h.rows[holder.Provider].Name)), "%v lacks holder %d", want.ID, holder.Provider)
		}
		return took
	})
	repeat("explain PROVIDER", 5, func() cost {
		_, took := h.explain(client.ProviderID(hot(h.rand, len(h.rows))))
		return took
	})
	it := h.anyItem()
	_, took := h.explain(it.Holders[0].Provider, it.ID)
	took.print("explain PROVIDER ITEM, no catalog on disk")
	h.explainCopy("any provider", it)
	const largest = 7
	theirs := slices.DeleteFunc(slices.Clone(h.items), func(it catalog.Item) bool { return it.Holders[0].Provider != largest })
	for _, it := range theirs[:min(len(theirs), 8)] {
		h.explainCopy("the largest provider", it)
	}
}

func (h *history) explain(p client.ProviderID, more ...any) (x explanation, took cost) {
	took = h.run(&x, append([]any{"explain", h.rows[p].Name}, more...)...)
	h.expect(x.Provider.ID == p && x.Provider.Challenges == h.rows[p].Challenges, "provider %d is explained as %+v", p, x.Provider)
	return x, took
}

// explainCopy says how many epochs were searched for the copy's last check, since each adds to the time.
func (h *history) explainCopy(whose string, it catalog.Item) {
	x, took := h.explain(it.Holders[0].Provider, it.ID, "--catalog", h.Dir)
	h.expect(x.Copy.Item == it.ID && x.Copy.SearchedFrom > 0, "%v is explained as %+v", it.ID, x.Copy)
	took.print(fmt.Sprintf("explain ITEM at %s, %d epochs", whose, damagedEpoch+1-x.Copy.SearchedFrom))
}

type explanation struct {
	Provider struct {
		ID         client.ProviderID
		Challenges uint64
	}
	Copy struct {
		Item         mesh.ItemID
		SearchedFrom mesh.Epoch `json:"searched_from"`
	}
}

func (h *history) download() {
	var csv bytes.Buffer
	took := h.run(&csv, "export")
	took.print(fmt.Sprintf("export, a table of %.1f MB as CSV", float64(must(os.Stat(filepath.Join(h.Root, layout.Table(damagedEpoch)))).Size())/1e6))
	h.expect(bytes.Count(csv.Bytes(), []byte("\n")) == len(h.rows)+1, "the export lacks rows")
	h.run(nil, "export", "-o", "table.parquet").print("export, as Parquet")
	named := must(parquet.ReadFile[struct {
		Name string `parquet:"name"`
	}](h.path("table.parquet")))
	h.expect(len(named) == len(h.rows), "the Parquet file has %d rows", len(named))
	for i, got := range named {
		h.expect(got.Name == h.rows[i].Name, "Parquet row %d is of %q", i, got.Name)
	}
	h.rewards(damagedEpoch).print("rewards, 3 epochs")
}

func (h *history) rewards(epochs int) cost {
	var payout struct {
		Payments []struct {
			Amount int64 `json:",string"`
		}
		Unallocated int64 `json:",string"`
	}
	const budget = 1_000_000_007
	took := h.run(&payout, "rewards", "--budget", budget, "--from", 1, "--to", epochs)
	for _, p := range payout.Payments {
		payout.Unallocated += p.Amount
	}
	h.expect(payout.Unallocated == budget, "the rewards sum to %d", payout.Unallocated)
	return took
}

// recompute relies on verify's exit code, which says that the roots are equal.
func (h *history) recompute() {
	repeat("verify, catalog on disk", 5, func() cost { return h.run(nil, "verify", "--epoch", usualEpoch, "--catalog", h.Dir) })
	h.run(nil, "verify", "--epoch", usualEpoch, "--state", "outsider").print("verify, downloading the catalog")
}
