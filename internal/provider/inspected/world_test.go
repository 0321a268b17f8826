package inspected_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const answerTime = 5 * time.Second

// blob is an item with its bytes.
type blob struct {
	content.Item
	id   mesh.ItemID
	data []byte
}

func newBlob(seed byte, size int) *blob {
	b := &blob{data: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b.data)
	b.id, b.Item = content.InMemory(b.data)
	return b
}

var film, other = newBlob(1, 2<<20+777), newBlob(2, 100_000)

// world has real daemons in virtual time, which reach each other through pipes.
type world struct {
	*meshtest.Mesh
	t      *testing.T
	tester *inspect.Tester
	client *fetch.Fetcher
	hosts  sync.Map // of dialers, by address
	count  int
}

type dialer = func(context.Context, string, string) (net.Conn, error)

func withWorld(t *testing.T, test func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{Mesh: meshtest.New(4), t: t}
		w.Genesis.Schedule = mesh.NewSchedule(time.Now(), time.Hour)
		w.client = fetch.New(w.network("client"))
		w.tester = &inspect.Tester{Mesh: w.Genesis.ID(), Secret: w.Archive, Fetcher: fetch.New(w.network("archive")), Answer: answerTime}
		test(w)
	})
}

// network returns the settings of a reader whose name providers can see, as they would its address.
func (w *world) network(name string) fetch.Config {
	return fetch.Config{Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dial, ok := w.hosts.Load(address)
		if !ok {
			return nil, errors.New("no route")
		}
		return dial.(dialer)(context.WithValue(ctx, readerKey{}, name), network, address)
	}, Resolve: func(context.Context, string) ([]netip.Addr, error) { return nil, errors.New("no such host") }}
}

type readerKey struct{}

// host is one daemon. Its fields may be set before it is first asked.
type host struct {
	*provider.Server
	secret *keys.Secret
	at     fetch.Source
	// disk, if not nil, is called before each read of an item's bytes.
	disk func(id mesh.ItemID, offset int64, length int) error
	// front, if not nil, stands before the daemon, and reports whether it has dealt with a request.
	front func(w http.ResponseWriter, r *http.Request) bool
	// admits, if not nil, says whose connections it takes.
	admits func(reader string) bool
	// wrap, if not nil, wraps its side of each answer.
	wrap  func(http.ResponseWriter) http.ResponseWriter
	trip  time.Duration // for a connection, and for each request
	lacks mesh.ItemID
	// shards are what it holds beside film and other.
	shards []*blob
}

func (w *world) host(changes ...func(*provider.Config)) *host {
	w.count++
	address := fmt.Sprintf("192.0.2.%d:80", w.count)
	h := &host{secret: meshtest.Key(address)}
	h.at = fetch.Source{URL: "http://" + address, Key: h.secret.Public().Sign}
	config := provider.Config{
		Store: storage.Lent(h.open), Secret: h.secret, Authority: provider.NewAuthority(w.Genesis),
		Fetch: new(w.network(address)), Log: slog.New(slog.DiscardHandler),
	}
	for _, change := range changes {
		change(&config)
	}
	h.Server = provider.NewServer(config)
	w.t.Cleanup(h.Close)
	dial := bubble.Serve(w.t, h.serve)
	w.hosts.Store(address, func(ctx context.Context, network, address string) (net.Conn, error) {
		if h.admits != nil && !h.admits(ctx.Value(readerKey{}).(string)) || !wait.For(ctx, h.trip) {
			return nil, errors.New("connection refused")
		}
		return dial(ctx, network, address)
	})
	return h
}

func (h *host) serve(w http.ResponseWriter, r *http.Request) {
	if h.wrap != nil {
		w = h.wrap(w)
	}
	if time.Sleep(h.trip); h.front == nil || !h.front(w, r) {
		h.ServeHTTP(w, r)
	}
}

func (h *host) open(id mesh.ItemID) (content.Item, error) {
	for _, b := range append([]*blob{film, other}, h.shards...) {
		if b.id == id && id != h.lacks {
			return content.Item{Size: b.Size, Tree: b.Tree, Data: diskFile{h, b}}, nil
		}
	}
	return content.Item{}, fs.ErrNotExist
}

type diskFile struct {
	host *host
	blob *blob
}

func (f diskFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.host.disk != nil {
		if err := f.host.disk(f.blob.id, offset, len(p)); err != nil {
			return 0, err
		}
	}
	return bytes.NewReader(f.blob.data).ReadAt(p, offset)
}

func (h *host) copyOf(b *blob) inspect.Copy { return inspect.Copy{At: h.at, Item: b.id, Size: b.Size} }

// borrow makes a host fetch from a lender the blocks of which it keeps none.
func (w *world) borrow(h, lender *host, f *fetch.Fetcher, keeps func(offset int64) bool) {
	h.disk = func(id mesh.ItemID, offset int64, length int) error {
		if id != film.id || keeps != nil && keeps(offset) {
			return nil
		}
		_, err := f.Read(w.t.Context(), io.Discard, lender.at, id, film.Size, uint64(offset), min(uint64(length), film.Size-uint64(offset)))
		if err != nil {
			return errors.New(err.Error())
		}
		return nil
	}
}

// slowDisk serves one read at a time, and returns the longest that any has had to wait and be served.
func (h *host) slowDisk(each time.Duration) (longest func() time.Duration) {
	head, worst := make(chan struct{}, 1), time.Duration(0)
	h.disk = func(mesh.ItemID, int64, int) error {
		began := time.Now()
		head <- struct{}{}
		time.Sleep(each)
		worst = max(worst, time.Since(began))
		<-head
		return nil
	}
	return func() time.Duration { head <- struct{}{}; defer func() { <-head }(); return worst }
}

// pause tests one whole copy, with a control on another.
func (w *world) pause(subject *host, others ...*host) inspect.Result {
	p := inspect.Pause{Subjects: []inspect.Subject{{Copy: subject.copyOf(film), Control: subject.copyOf(other)}}, Need: 1}
	for _, h := range others {
		p.Others = append(p.Others, h.copyOf(film))
	}
	return w.tester.Pause(w.t.Context(), p)[0]
}

func (w *world) expect(got inspect.Result, want inspection.Outcome) {
	w.t.Helper()
	if got.Outcome != want {
		w.t.Errorf("got %+v, want the outcome %v", got, want)
	}
}

// order returns one for a host, signed by the archive.
func (w *world) order(h *host, kind inspection.Kind, b *blob, change func(*inspection.Order)) *inspection.Order {
	o := &inspection.Order{Kind: kind, Item: b.id, Size: b.Size, Length: content.ChunkSize, Issued: time.Now(), Lasts: 4 * answerTime}
	for i := range o.Nonce {
		o.Nonce[i] = byte(rand.Uint32())
	}
	if change != nil {
		change(o)
	}
	o.Sign(w.Archive, w.tester.Mesh, h.at.Key)
	return o
}

func (w *world) post(h *host, o *inspection.Order) (status int) {
	client := w.client.HTTPClient()
	defer client.CloseIdleConnections()
	resp, err := client.Post(h.at.URL+inspection.Path, "", bytes.NewReader(o.Encode()))
	if err != nil {
		w.t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

func (w *world) challenge(f *fetch.Fetcher, h *host, b *blob, offset uint64) error {
	_, _, err := f.Challenge(w.t.Context(), h.at, b.id, b.Size, offset, content.ChunkSize)
	return err
}

func isPaused(err error) bool { return errors.As(err, new(*fetch.Paused)) }

func isLong(r *http.Request) bool { return strings.Contains(r.URL.RawQuery, "group=16") }

func refuse(w http.ResponseWriter) bool { w.WriteHeader(http.StatusServiceUnavailable); return true }

// throttled sends so many bytes a second.
func throttled(rate int) func(http.ResponseWriter) http.ResponseWriter {
	return func(w http.ResponseWriter) http.ResponseWriter { return throttle{w, rate} }
}

type throttle struct {
	http.ResponseWriter
	rate int
}

func (t throttle) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(t.rate))
	return t.ResponseWriter.Write(p)
}

func (t throttle) Unwrap() http.ResponseWriter { return t.ResponseWriter }
