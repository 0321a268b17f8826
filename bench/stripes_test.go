//go:build e2e && linux

package bench

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

var (
	stripeReads = flag.Int("stripe-reads", 3, "how often TestStripeReads reads from homes")
	kernelRates = flag.Bool("kernel-rates", false, "in TestStripeReads, leave the homes' rates to tc; home N is at 127.0.1.N")
)

var wideCode = stripe.Code{K: 32, N: 80}

// stripeMesh is a published mesh with one stripe, whose shards 80 daemons serve from memory.
type stripeMesh struct {
	Genesis []byte
	Control string // GET with ?homes=SEED reshapes the lines; it answers with the bytes sent so far
	Large   mesh.ItemID
	Size    uint64
	Small   []mesh.ItemID
}

// TestStripeReads times the client's reads from a stripe of 32 of 80. Each begins with a new client, so it includes the proofs.
func TestStripeReads(t *testing.T) {
	if isHelper() {
		serveStripe(t)
		return
	}
	var m stripeMesh
	startHelper(t, &m)
	genesis := must(client.ParseGenesis(m.Genesis))
	open := func() *client.Client {
		c := must(client.New(genesis, client.Options{StateDir: t.TempDir()}))
		t.Cleanup(c.Close)
		return c
	}
	control := func(query string) float64 {
		answer, err := http.Get(m.Control + query)
		must(0, err)
		defer answer.Body.Close()
		return must(strconv.ParseFloat(string(must(io.ReadAll(answer.Body))), 64))
	}
	read := func() (took time.Duration, cpu time.Duration, sent float64) {
		began, used, before := time.Now(), ownUsage(), control("")
		must(open().Get(t.Context(), m.Large, io.Discard))
		return time.Since(began), ownUsage().since(used).cpu, (control("") - before) / float64(m.Size)
	}
	t.Run("loopback", func(*testing.T) {
		var times, cpus []time.Duration
		for range 9 {
			took, cpu, _ := read()
			times, cpus = append(times, took), append(cpus, cpu)
		}
		slices.Sort(times)
		slices.Sort(cpus)
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		row("a stripe on loopback", "%.0f MB/s, %.0f MB/s a core, heap %d MB", float64(m.Size)/1e6/times[4].Seconds(), float64(m.Size)/1e6/cpus[4].Seconds(), memory.HeapSys/1e6)
	})
	t.Run("small", func(t *testing.T) {
		c, began, used := open(), time.Now(), ownUsage()
		var readers errgroup.Group
		readers.SetLimit(16)
		for _, id := range m.Small {
			readers.Go(func() error { _, err := c.Get(t.Context(), id, io.Discard); return err })
		}
		must(0, readers.Wait())
		n := len(m.Small)
		row("small items of one stripe", "%.0f a second, CPU %v each", float64(n)/time.Since(began).Seconds(), rounded(ownUsage().since(used).cpu/time.Duration(n)))
	})
	t.Run("homes", func(*testing.T) {
		var times []time.Duration
		var most float64
		for i := range *stripeReads {
			control(fmt.Sprintf("?homes=%d&kernel=%t", *seed+uint64(i), *kernelRates))
			took, _, sent := read()
			times, most = append(times, took), max(most, sent)
		}
		slices.Sort(times)
		n := len(times)
		row(fmt.Sprintf("%d MB from homes, %d times", m.Size/1e6, n), "median %v, 99%% %v, worst %v; at most %.2f times its size",
			rounded(times[n/2]), rounded(times[(n*99-1)/100]), rounded(times[n-1]), most)
	})
}

// serveStripe plays the auditors and the daemons.
func serveStripe(t *testing.T) {
	items := [][]byte{stripetest.Bytes(0, 160e6)}
	for i := range uint64(4000) {
		items = append(items, stripetest.Bytes(1+i, 4000))
	}
	coded := stripetest.Pack(t, wideCode, items...)
	var d catalog.Draft
	var listed []catalog.Item
	var m stripeMesh
	for i, data := range items {
		listed, m.Small = append(listed, catalog.Item{ID: content.ID(data), Size: uint64(len(data))}), append(m.Small, content.ID(data))
		stripe.PutLayout(&d, listed[i].ID, coded.Layout(i))
	}
	m.Large, m.Size, m.Small = listed[0].ID, listed[0].Size, m.Small[1:]

	homes, providers := make([]shardHome, wideCode.N), catalogtest.Providers(wideCode.N)
	for i := range homes {
		providers[i].URL = homes[i].start(i+1, coded.Bytes[i])
		listed = append(listed, catalog.Item{ID: coded.Shards[i], Size: coded.ShardSize(), Holders: []catalog.Holder{{Provider: mesh.ProviderID(i)}}})
	}
	stripe.Put(&d, coded.Stripe)
	d.Items = catalog.Sorted(listed...)

	const epochs = 3
	founders, auditors := meshtest.New(4), httptest.NewUnstartedServer(nil)
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-epochs*time.Hour - 10*time.Minute).UnixMilli()
	for i := range founders.Genesis.Charter.Roster {
		founders.Genesis.Charter.Roster[i].URL = fmt.Sprintf("http://%s/%d", auditors.Listener.Addr(), i)
	}
	published := publishtest.New(t, catalogtest.Found(t, founders, providers, nil))
	published.Change(t, d)
	for range epochs {
		published.Close(publishtest.Epoch{})
	}
	routes := http.NewServeMux()
	for i := range 4 {
		routes.Handle(fmt.Sprintf("/%d/", i), http.StripPrefix(fmt.Sprint("/", i), published.Handler()))
	}
	routes.HandleFunc("/control", func(w http.ResponseWriter, r *http.Request) {
		seed, notGiven := strconv.ParseUint(r.FormValue("homes"), 10, 64)
		random, total := rand.New(rand.NewPCG(seed, 0)), int64(0)
		for i := range homes {
			if notGiven == nil {
				homes[i].reshape(random, r.FormValue("kernel") == "true")
			}
			sent, _ := homes[i].line.Traffic()
			total += sent
		}
		fmt.Fprint(w, total)
	})
	auditors.Config.Handler = routes
	auditors.Start()
	m.Genesis, m.Control = published.Genesis.Encode(), auditors.URL+"/control"
	must(0, json.NewEncoder(os.Stdout).Encode(m))
	awaitParent()
}

// A shardHome is a daemon with one shard, behind a line.
type shardHome struct {
	line *homeline.Line
	away atomic.Bool
}

func (h *shardHome) start(number int, shard []byte) (url string) {
	_, tree := content.TreeOf(shard)
	item := content.Item{Size: uint64(len(shard)), Data: bytes.NewReader(shard), Tree: bytes.NewReader(tree)}
	daemon := provider.NewServer(provider.Config{Store: storage.Lent(func(mesh.ItemID) (content.Item, error) { return item, nil }), DownloadRate: 1 << 40, Log: slog.New(slog.DiscardHandler)})
	h.line = homeline.New(homeline.Shape{})
	listener := h.line.Listen(must(net.Listen("tcp", fmt.Sprintf("127.0.1.%d:0", number))))
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the process
		if h.away.Load() {
			<-r.Context().Done()
			return
		}
		daemon.ServeHTTP(w, r)
	}))
	return "http://" + listener.Addr().String()
}

// reshape gives the home an uplink of 2 to 20 Mbit/s, and a round trip of 30 to 200 ms. With a chance of 18% it
// falls silent, which the verdict does not know.
func (h *shardHome) reshape(random *rand.Rand, kernelRates bool) {
	shape := homeline.Shape{Up: 2 * homeline.Mbit * math.Pow(10, random.Float64()), RoundTrip: time.Duration(30+random.IntN(170)) * time.Millisecond}
	if kernelRates {
		shape.Up = 0
	}
	h.line.Reshape(shape)
	h.away.Store(random.Float64() < 0.18)
}
