package place

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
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

func TestAnUploadThatARelaySpoilsGoesThroughTheNext(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]http.HandlerFunc{
		"it reports success": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
		"it hangs up":        func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"it stalls":          func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := archivetest.NewFixture(t, 1)
			f.How.Stall = 5 * time.Second
			relayThrough(f, spoil, nil)
			ids := f.ImportFiles(1)
			must(Place(t.Context(), f.Archive, 1, f.How))
			f.WantCopies(1, ids...)
		})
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
