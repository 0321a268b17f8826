package relay

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

var (
	daemonSecret, archiveSecret = meshtest.Key("attic"), meshtest.Key("archive")
	daemonKey                   = daemonSecret.Public().Sign
	silent                      = slog.New(slog.DiscardHandler)
	reader                      = fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: time.Minute})
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

// background runs work until the test ends, or the returned function is called.
func background(t testing.TB, work func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- work(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

type testRelay struct {
	*Relay
	stop func()
}

// startRelay runs a relay that knows the test's provider.
func startRelay(t testing.TB, l net.Listener, config Config) testRelay {
	if config.Log = silent; config.Address == "" {
		config.Address = l.Addr().String()
	}
	r := must(New(config))
	r.SetProviders(map[keys.SignKey]bool{daemonKey: true})
	return testRelay{r, background(t, func(ctx context.Context) error { return r.Serve(ctx, l, nil) })}
}

func startRelays(t testing.TB, n int) (relays []testRelay, hosts []string) {
	for range n {
		r := startRelay(t, listen(), Config{})
		relays, hosts = append(relays, r), append(hosts, r.config.Address)
	}
	return relays, hosts
}

func reachable(config reach.Config) *reach.Listener {
	config.Secret, config.Listener, config.Allow, config.Log = daemonSecret, listen(), fetch.Loopback, silent
	return reach.Start(config)
}

func folder(dir string) storage.Store { return must(folderstore.Open(dir)) }

func startDaemon(t testing.TB, store storage.Store, config reach.Config) (*reach.Listener, fetch.Source) {
	return startDaemonUnder(t, provider.ArchiveOnly(archiveSecret.Public().Sign), store, config)
}

func startDaemonUnder(t testing.TB, authority *provider.Authority, store storage.Store, config reach.Config) (*reach.Listener, fetch.Source) {
	server := provider.NewServer(provider.Config{
		Store: store, Secret: daemonSecret, Log: silent,
		Authority: authority, Fetch: &fetch.Config{Allow: fetch.Loopback},
	})
	t.Cleanup(server.Close)
	l := reachable(config)
	background(t, func(ctx context.Context) error { return server.Serve(ctx, l, nil) })
	return l, fetch.Source{URL: next(t, l, ""), Key: daemonKey}
}

// startHandler is startDaemon for any handler.
func startHandler(t testing.TB, hosts []string, handler http.HandlerFunc) (url string) {
	l, server := reachable(suggesting(hosts)), &http.Server{Handler: reach.Handler(daemonSecret, handler)}
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
	return next(t, l, "")
}

func suggesting(hosts []string) reach.Config {
	return reach.Config{Relays: func(context.Context) ([]string, error) { return hosts, nil }}
}

func next(t testing.TB, l *reach.Listener, last string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	url, err := l.Next(ctx, last)
	if err != nil {
		t.Fatal(err)
	}
	return url
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("never happened: ", what)
		}
	}
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func send(ctx context.Context, client *http.Client, to fetch.Source, data []byte) error {
	return upload.Uploader{HTTP: client, Secret: archiveSecret}.Upload(ctx, to.URL, to.Key, content.ID(data), uint64(len(data)), bytes.NewReader(data))
}

func download(ctx context.Context, from fetch.Source, data []byte) error {
	_, err := reader.Read(ctx, io.Discard, from, content.ID(data), uint64(len(data)), 0, uint64(len(data)))
	return err
}

func challenge(ctx context.Context, from fetch.Source, data []byte) mesh.Outcome {
	_, outcome, _ := reader.Challenge(ctx, from, content.ID(data), uint64(len(data)), 0, min(uint64(len(data)), 1024))
	return outcome
}

// get reads as curl does. The status is 0 if the answer broke off.
func get(url string) (status int, body string) {
	resp, err := http.Get(url)
	if err != nil {
		return 0, ""
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, string(data)
	}
	return resp.StatusCode, string(data)
}
