package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	must(rand.NewChaCha8([32]byte{byte(n)}).Read(data))
	return data
}

var errOutage = errors.New("no server answers")

// A fakeSource is an archive in memory.
type fakeSource struct {
	fetched atomic.Int64 // bytes that were asked for

	mu    sync.Mutex
	epoch client.Epoch
	names map[string]client.Name
	gone  map[string]bool // the paths that were withdrawn
	items map[client.ItemID][]byte
	fault func() error // is asked before each call, and each piece of a read
}

func newSource() *fakeSource {
	return &fakeSource{epoch: 1, names: map[string]client.Name{}, gone: map[string]bool{}, items: map[client.ItemID][]byte{}, fault: func() error { return nil }}
}

func (s *fakeSource) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epoch++
	edit()
}

func (s *fakeSource) publish(path string, data []byte) client.ItemID {
	id := content.ID(data)
	s.change(func() {
		s.items[id], s.names[path] = data, client.Name{Path: path, ID: id, Size: uint64(len(data)), Modified: time.Unix(1e9, 0)}
	})
	return id
}

func (s *fakeSource) withdraw(path string) {
	s.change(func() {
		delete(s.names, path)
		s.gone[path] = true
	})
}

// date gives a published file another time.
func (s *fakeSource) date(path string, modified time.Time) {
	s.change(func() {
		name := s.names[path]
		name.Modified = modified
		s.names[path] = name
	})
}

func (s *fakeSource) item(id client.ItemID) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if data, listed := s.items[id]; listed {
		return data, s.fault()
	}
	return nil, client.ErrNotFound
}

func (s *fakeSource) Size(_ context.Context, id client.ItemID) (int64, error) {
	data, err := s.item(id)
	return int64(len(data)), err
}

func (s *fakeSource) Open(_ context.Context, id client.ItemID) (Item, error) {
	data, err := s.item(id)
	return fakeItem{s, data}, err
}

type fakeItem struct {
	source *fakeSource
	data   []byte
}

func (f fakeItem) GetRange(ctx context.Context, offset, length uint64, w io.Writer) (*client.Transfer, error) {
	const piece = 100_000
	f.source.fetched.Add(int64(length))
	for end := offset + length; offset < end; offset += piece {
		_, err := f.source.Current(ctx) // for its fault
		if err == nil {
			_, err = w.Write(f.data[offset:min(end, offset+piece)])
		}
		if err != nil {
			return nil, err
		}
	}
	return new(client.Transfer), nil
}

func (s *fakeSource) Lookup(_ context.Context, path string) (*client.Name, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if name, published := s.names[path]; published {
		return &name, s.fault()
	} else if s.gone[path] {
		return nil, errors.Join(client.ErrNotFound, client.ErrWithdrawn)
	}
	return nil, client.ErrNotFound
}

func (s *fakeSource) List(_ context.Context, o client.ListOptions) (*client.Page, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	page := &client.Page{Epoch: s.epoch}
	for _, path := range grouped(slices.Collect(maps.Keys(s.names)), o.Prefix, cmp.Or(o.Delimiter, "/"), o.After, o.Recursive) {
		if len(page.Names) == cmp.Or(o.Limit, client.DefaultListLimit) {
			page.Next = page.Names[len(page.Names)-1].Path
			break
		}
		name := s.names[path]
		if !o.Recursive && strings.HasSuffix(path[len(o.Prefix):], cmp.Or(o.Delimiter, "/")) {
			name = client.Name{Path: path}
		}
		page.Names = append(page.Names, name)
	}
	return page, s.fault()
}

// grouped is the slow, obvious listing.
func grouped(paths []string, prefix, delimiter, after string, recursive bool) (listed []string) {
	for _, path := range paths {
		rest, inside := strings.CutPrefix(path, prefix)
		if !recursive {
			rest = strings.SplitAfter(rest, delimiter)[0]
		}
		if inside && prefix+rest > after {
			listed = append(listed, prefix+rest)
		}
	}
	slices.Sort(listed)
	return slices.Compact(listed)
}

func (s *fakeSource) Current(context.Context) (client.Summary, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return client.Summary{Epoch: s.epoch}, s.fault()
}

func newGateway(source Source, cacheBytes int64) *Gateway {
	return New(Config{Source: source, CacheBytes: cacheBytes, Hosts: []string{"data.example.org"}, Log: slog.New(slog.DiscardHandler)})
}

// A rig is a gateway on real sockets, in front of a fakeSource.
type rig struct {
	*fakeSource
	gateway          *Gateway
	plain, s3, admin string
}

func newRig(t *testing.T, cacheBytes int64) *rig {
	r := &rig{fakeSource: newSource()}
	r.gateway = newGateway(r.fakeSource, cacheBytes)
	serve := func(h http.Handler) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.URL
	}
	r.plain, r.s3, r.admin = serve(r.gateway.HTTP()), serve(r.gateway.S3()), serve(r.gateway.Admin())
	return r
}

type reply struct {
	status int
	header http.Header
	body   string
	broken bool
}

// ask makes a request with pairs of header names and values. It follows no redirect.
func ask(method, url string, headers ...string) reply {
	request := must(http.NewRequest(method, url, nil))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil { // it broke off with its start still in the server's buffer
		return reply{broken: true}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header, string(body), err != nil}
}

func get(url string, headers ...string) reply { return ask(http.MethodGet, url, headers...) }
