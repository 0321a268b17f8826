package place

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// relayThrough lists p0 behind one proxy for each handler. A handler, unless nil, answers uploads in the daemon's place.
func relayThrough(f *archivetest.Fixture, handlers ...http.HandlerFunc) {
	check(f.T, f.EditProvider("p0", func(p *catalog.Provider) {
		address, daemon := relayed.Address{Key: p.Key}, httputil.NewSingleHostReverseProxy(must(url.Parse(p.URL)))
		for _, handler := range handlers {
			relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if handler == nil || r.Method != http.MethodPut {
					daemon.ServeHTTP(w, r)
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				handler(w, r)
			}))
			f.T.Cleanup(relay.Close)
			address.Relays = append(address.Relays, relay.Listener.Addr().String())
		}
		p.URL = address.String()
	}))
}

// A relaying is what a relay does with an upload.
type relaying func(w http.ResponseWriter, r *http.Request, daemon http.Handler)

// placeThrough wants a file of some size to get a copy at a provider behind relays. It returns the virtual time that this took.
func placeThrough(t *testing.T, size int, stall time.Duration, relays ...relaying) (took time.Duration) {
	f := archivetest.NewFixture(t, 1)
	var hosts []string
	for i := range relays {
		hosts = append(hosts, fmt.Sprint("203.0.113.1:", 1+i))
	}
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = relayed.Address{Key: p.Key, Relays: hosts}.String() }))
	id := f.Write("film", make([]byte, size))
	f.ImportFiles(0)
	check(t, f.Close())
	bubble.Test(t, func(t *testing.T) {
		daemon := provider.NewServer(provider.Config{
			Store:  must(folderstore.Open(f.StoreDir(0))),
			Secret: meshtest.Key("p0"), Authority: f.Hosts[0].Authority, Log: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(daemon.Close)
		how, began := f.How, time.Now()
		how.Stall, how.Fetcher = stall, fetch.New(fetch.Config{Dial: bubble.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			if relay := relays[slices.Index(hosts, r.Host)]; relay != nil && r.Method == http.MethodPut {
				relay(w, r, daemon)
			} else {
				daemon.ServeHTTP(w, r)
			}
		})})
		a := must(archive.Open(f.Dir, ""))
		must(Place(t.Context(), a, 1, how))
		check(t, a.Close())
		took = time.Since(began)
	})
	check(t, f.Reload())
	f.WantCopies(1, id)
	return took
}

func TestAnUploadThatARelaySpoilsGoesThroughTheNext(t *testing.T) {
	for name, spoil := range map[string]http.HandlerFunc{
		"it reports success": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
		"it hangs up":        func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"it stalls":          func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			placeThrough(t, 40_000, 5*time.Second, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				_, _ = io.Copy(io.Discard, r.Body)
				spoil(w, r)
			}, nil)
		})
	}
}

func TestAnUploadLeavesARelayThatDripsUnlessAllAreSlow(t *testing.T) {
	at := func(bytesPerSecond int) relaying {
		return func(w http.ResponseWriter, r *http.Request, daemon http.Handler) {
			slowed := r.WithContext(r.Context())
			slowed.Body = io.NopCloser(io.TeeReader(r.Body, pacedWriter{httptest.NewRecorder(), bytesPerSecond}))
			daemon.ServeHTTP(w, slowed)
		}
	}
	const size, drip, thin = 4_000_000, 1000, 4000 // which take 4,000 and 1,000 seconds
	for name, c := range map[string]struct {
		relays []relaying
		within time.Duration
	}{
		"one drips":                  {[]relaying{at(drip), nil}, 100 * time.Second},
		"the line is thin":           {[]relaying{at(thin), at(thin)}, 1100 * time.Second},
		"both, and the last drips":   {[]relaying{at(thin), at(drip)}, 1200 * time.Second},
		"the line is as slow as any": {[]relaying{at(drip), at(drip)}, 4300 * time.Second},
	} {
		if took := placeThrough(t, size, DefaultStall, c.relays...); took > c.within {
			t.Errorf("%s: it took %v", name, took)
		}
	}
}

func TestAnUploadThatEveryRelaySpoilsIsGivenUp(t *testing.T) {
	t.Parallel()
	fake := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }
	f := archivetest.NewFixture(t, 1)
	relayThrough(f, fake, fake)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(0, ids...)
}
