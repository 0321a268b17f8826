package route

import (
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
)

// Two daemons stand behind one proxy, and the first has its UDP port.
func TestANeighboursDatagramsSpeakNeitherForNorAgainstAProvider(t *testing.T) {
	const both, first, second = "both have it", "the first has it", "the second has it"
	for _, withKey := range []bool{true, false} {
		proxy, providers := http.NewServeMux(), catalogtest.WithJobs(catalogtest.Providers(2))
		var front *httptest.Server
		var socket *net.UDPConn
		for socket == nil { // until a port is free for both
			front = httptest.NewServer(proxy)
			t.Cleanup(front.Close)
			socket, _ = datagram.Listen(t.Context(), front.Listener.Addr().String())
		}
		for p, held := range [][]string{{both, first}, {both, second}} {
			config := provider.Config{Store: must(provider.OpenFolder(t.TempDir()))}
			if withKey {
				config.Secret = catalogtest.ProviderKey(mesh.ProviderID(p))
			}
			for _, text := range held {
				if err := provider.Put(t.Context(), config.Store, content.ID([]byte(text)), uint64(len(text)), strings.NewReader(text)); err != nil {
					t.Fatal(err)
				}
			}
			daemon, path := provider.NewServer(config), "/"+providers[p].Name
			proxy.Handle(path+"/", http.StripPrefix(path, daemon))
			if providers[p].URL = front.URL + path; p == 0 {
				go func() { _ = daemon.ServeDatagrams(t.Context(), socket) }()
			}
		}
		version := found(t, 4, 3, providers, []catalog.Item{{ID: content.ID([]byte(both)), Size: uint64(len(both)), Holders: []catalog.Holder{{}, {Provider: 1}}}})
		view := audit.View{Catalog: version, Charter: version.Charter()}
		r := New(Config{Network: &Network{Fetch: fetch.Config{Allow: fetch.Loopback}}, Schedule: every(time.Hour), Log: slog.New(slog.DiscardHandler)})
		t.Cleanup(r.Close)
		r.suspicion.schedule, r.suspicion.random = every(time.Second), rand.New(thrifty)
		r.Open(0, must(challenge.NewPlan(version, 1)), noneFailed)
		expect := func(p mesh.ProviderID, text string, want mesh.Outcome) {
			t.Helper()
			target := batch.Target{Provider: p, Item: content.ID([]byte(text)), Size: uint64(len(text))}.Around(0, 1)
			r.Begin(t.Context(), []audit.Read{{View: &view, Target: target, Patience: 8 * time.Second}})
			for ended := false; !ended; {
				r.Wait(t.Context(), time.Millisecond, func(_ audit.ReadID, got mesh.Outcome, _ []byte) {
					if ended = true; got != want {
						t.Errorf("with keys %v, provider %d gave %v for the item %q, want %v", withKey, p, got, text, want)
					}
				})
			}
		}
		if expect(0, both, mesh.Pass); r.daemons[0].proved != withKey {
			t.Errorf("with keys %v, the port's own daemon answered by datagram: %v", withKey, !withKey)
		}
		expect(1, first, mesh.BadData)
		expect(1, both, mesh.Pass)
		expect(1, second, mesh.Pass)
	}
}
