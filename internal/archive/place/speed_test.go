package place

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/storeid"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

var fullRepair = flag.Bool("full-repair", false, "run TestRepairOf144GB")

// Rates are in bytes a second.
const (
	mbit         = 1e6 / 8
	homeUplink   = 20 * mbit
	homeDownlink = 100 * mbit
	roundTrip    = 100 * time.Millisecond
	// What TCP adds to a connection, and to a short message.
	connectionCost, messageCost = 240, 120
)

// A wire is one direction of a line. It carries bytes in order of arrival, and loses none.
type wire struct {
	rate float64

	mu      sync.Mutex
	free    time.Time
	carried uint64
}

// queue returns how long from now until n more bytes have passed.
func (w *wire) queue(n int) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	wait := max(time.Until(w.free), 0) + time.Duration(float64(n)/w.rate*float64(time.Second))
	w.free, w.carried = time.Now().Add(wait), w.carried+uint64(n)
	return wait
}

type home struct {
	up, down wire
	readers  atomic.Int64
}

// A simulatedFleet stands for the providers' daemons and all the lines, in virtual time. A daemon reads
// from its assignment's preferred holders side by side. Unlike a real one, it has no disk and races no holders.
type simulatedFleet struct {
	ctx     context.Context
	archive home
	homes   map[string]*home // by URL
	running sync.WaitGroup

	mu          sync.Mutex
	fetches     map[string]*simulatedFetch // by URL and item
	mostReaders int64                      // of one holder at once
}

type simulatedFetch struct {
	size uint64
	left atomic.Int64 // the bytes that no holder has been asked for
	got  atomic.Uint64
	stop func()
}

// read takes pieces from one holder, on a new connection each, until none is left.
func (one *simulatedFetch) read(ctx context.Context, from, to *home) {
	const piece, burst = 4 << 20, 256 << 10
	for ctx.Err() == nil {
		size := min(one.left.Add(-piece)+piece, piece)
		if size <= 0 {
			return
		}
		for time.Sleep(2 * roundTrip); size > 0; size -= burst {
			n := int(min(size, burst))
			time.Sleep(max(from.up.queue(n), to.down.queue(n)))
			one.got.Add(uint64(n))
		}
	}
}

func (f *simulatedFleet) dial(ctx context.Context, _, address string) (net.Conn, error) {
	time.Sleep(roundTrip + max(f.archive.up.queue(connectionCost), f.archive.down.queue(connectionCost)))
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	f.running.Go(func() { f.serve(far, "http://"+address) })
	return near, nil
}

func (f *simulatedFleet) serve(conn net.Conn, url string) {
	defer context.AfterFunc(f.ctx, func() { conn.Close() })()
	requests := bufio.NewReader(io.TeeReader(conn, transfer.OnWrite(func(n int) { time.Sleep(f.archive.up.queue(n + messageCost)) })))
	for {
		request, err := http.ReadRequest(requests)
		if err != nil {
			return
		}
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		status := storage.IdentityWithID(url).Encode()
		if request.URL.Path != storeid.Path {
			status = must(json.Marshal(f.obey(url, must(assign.Decode(body)))))
		}
		answer := fmt.Appendf(nil, "HTTP/1.1 200 OK\r\n%s: 1\r\nContent-Type: application/json\r\nDate: %s\r\nContent-Length: %d\r\n\r\n%s",
			assign.Header, time.Now().Format(http.TimeFormat), len(status), status)
		time.Sleep(roundTrip + f.archive.down.queue(len(answer)+messageCost))
		if _, err := conn.Write(answer); err != nil {
			return
		}
	}
}

func (f *simulatedFleet) obey(url string, o assign.Order) assign.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := url + o.Item.String()
	one := f.fetches[key]
	if one == nil {
		ctx, stop := context.WithCancel(f.ctx)
		one = &simulatedFetch{size: o.Size, stop: stop}
		f.fetches[key] = one
		one.left.Store(int64(o.Size))
		for _, from := range o.Sources {
			if from.Tier == download.Preferred {
				holder := f.homes[from.URL]
				f.mostReaders = max(f.mostReaders, holder.readers.Add(1))
				f.running.Go(func() { one.read(ctx, holder, f.homes[url]); holder.readers.Add(-1) })
			}
		}
	}
	status := assign.Status{State: assign.Fetching, Bytes: one.got.Load(), Size: one.size}
	if status.Bytes == status.Size {
		status.State = assign.Done
	} else if o.Verb == assign.Cancel {
		one.stop()
		delete(f.fetches, key)
	}
	return status
}

// A loss is that of one provider, whose items each have three other holders.
type loss struct {
	providers   int
	bytes       uint64
	size        func(*rand.Rand) uint64
	archiveLine float64
}

func allOf(size uint64) func(*rand.Rand) uint64 { return func(*rand.Rand) uint64 { return size } }

// unevenSize is log-normal, with a median of 54 MB and a mean of 167 MB, which is 2 PB in 12 million items.
func unevenSize(r *rand.Rand) uint64 { return uint64(54e6 * math.Exp(1.5*r.NormFloat64())) }

// list gives every provider some items, and returns those of provider 0.
func (l loss) list(t *testing.T, a *archive.Archive) (lost []mesh.ItemID, largest uint64) {
	r, providers := rand.New(rand.NewPCG(1, 2)), catalogtest.WithJobs(catalogtest.Providers(l.providers))
	var items []catalog.Item
	add := func(size uint64, first int) {
		it := catalog.Item{ID: content.ID(fmt.Append(nil, len(items))), Size: size, Holders: []catalog.Holder{{Provider: mesh.ProviderID(first)}}}
		for len(it.Holders) < 4 {
			if h := (catalog.Holder{Provider: mesh.ProviderID(1 + r.IntN(l.providers-1))}); !slices.Contains(it.Holders, h) {
				it.Holders = append(it.Holders, h)
			}
		}
		items = append(items, it)
	}
	for left := l.bytes; left > 0; {
		size := min(l.size(r), left)
		add(size, 0)
		lost, left, largest = append(lost, items[len(items)-1].ID), left-size, max(largest, size)
	}
	for i := range providers {
		if providers[i].URL = fmt.Sprintf("http://127.%d.%d.1:7500", i>>8, i&255); i > 0 {
			add(1000, i)
		}
	}
	check(t, a.Commit(catalog.Draft{Providers: providers, Items: catalog.Sorted(items...)}))
	return lost, largest
}

// repair runs a round of the service in virtual time, until its last copy is listed.
func (l loss) repair(t *testing.T) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		a := must(archive.Init(t.TempDir(), "", archivetest.AuditorRecords(4)...))
		defer a.Close()
		lost, largest := l.list(t, a)
		ctx, stop := context.WithCancel(t.Context())
		f := &simulatedFleet{ctx: ctx, archive: home{up: wire{rate: l.archiveLine}, down: wire{rate: l.archiveLine}}, homes: map[string]*home{}, fetches: map[string]*simulatedFetch{}}
		for _, p := range a.Version.Providers() {
			f.homes[p.URL] = &home{up: wire{rate: homeUplink}, down: wire{rate: homeDownlink}}
		}
		h := archivetest.NewHealth(append([]uint32{72}, make([]uint32, l.providers-1)...)...)
		h.PassedEpochs = slices.Repeat([]uint64{999}, l.providers)
		how := transfer.Copying{
			Fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback, Dial: f.dial}), Verdict: func() *health.Health { return h }, SignEvery: time.Minute,
		}
		began := time.Now()
		got := must(RepairSome(ctx, a, Round{Policy: health.Policy{Copies: 4}, Items: lost}, how))
		took = time.Since(began)
		stop()
		f.running.Wait()
		time.Sleep(time.Hour) // for the dials that were abandoned
		t.Logf("%d items of up to %d MB took %v, and the archive's line carried %.3f%% as much",
			len(lost), largest/1e6, took.Round(time.Second), 100*float64(f.archive.up.carried+f.archive.down.carried)/float64(l.bytes))
		if f.mostReaders > servedEach {
			t.Errorf("a holder served %d fetches at once", f.mostReaders)
		}
		if got.Bytes != l.bytes || got.Failed.Count+got.StruckOut.Count > 0 {
			t.Errorf("%d of %d bytes were repaired; %d items failed, and %d providers were given up on", got.Bytes, l.bytes, got.Failed.Count, got.StruckOut.Count)
		}
	})
	return took
}

// It gives the figures of journal/decisions/repair-speed.md.
func TestRepairOf144GB(t *testing.T) {
	if !*fullRepair {
		t.Skip("it takes minutes, and needs -full-repair")
	}
	for _, c := range []struct {
		name string
		loss
	}{
		{"160MB,100", loss{100, 144e9, allOf(160e6), homeUplink}},
		{"160MB,1000", loss{1000, 144e9, allOf(160e6), homeUplink}},
		{"160MB,40000", loss{40_000, 144e9, allOf(160e6), homeUplink}},
		{"uneven,40000", loss{40_000, 144e9, unevenSize, homeUplink}},
		{"uneven,40000,thin", loss{40_000, 144e9, unevenSize, mbit}},
		{"2MB,40000", loss{40_000, 144e9, allOf(2e6), homeUplink}},
		{"2MB,40000,thin", loss{40_000, 144e9, allOf(2e6), mbit}},
	} {
		t.Run(c.name, func(t *testing.T) { c.repair(t) })
	}
}

func TestALargeItemIsRepairedOverTheUplinksOfAllItsHolders(t *testing.T) {
	t.Parallel()
	const size = 1e9
	fromOne := time.Duration(size/homeUplink) * time.Second
	if took := (loss{10, size, allOf(size), mbit}).repair(t); took > fromOne/2 {
		t.Errorf("three holders took %v, and one would take %v", took, fromOne)
	}
}

func TestRepairGetsFasterWithMoreProviders(t *testing.T) {
	t.Parallel()
	few, many := loss{10, 2e9, allOf(20e6), mbit}.repair(t), loss{100, 2e9, allOf(20e6), mbit}.repair(t)
	if many > few/3 {
		t.Errorf("10 providers took %v, and 100 took %v", few, many)
	}
}
