package relay

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// startDishonest runs a relay that hosts tunnels properly, and lets meddle handle readers' requests.
func startDishonest(t *testing.T, meddle func(w http.ResponseWriter, r *http.Request, honest http.Handler)) (host string) {
	inner := listen()
	honest := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: inner.Addr().String()})
	honest.ErrorLog = quiet
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != "" {
			honest.ServeHTTP(w, r)
		} else {
			meddle(w, r, honest)
		}
	}))
	t.Cleanup(front.Close)
	return startRelay(t, inner, Config{Address: front.Listener.Addr().String()}).config.Address
}

func listing(hosts ...string) string { return relayed.Address{Key: daemonKey, Relays: hosts}.String() }

func TestARelayCannotAnswerCallsForTheDaemon(t *testing.T) {
	for name, meddle := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"it reports success": func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			if w.Header().Set(assign.Header, "1"); r.Method == http.MethodPut {
				w.WriteHeader(http.StatusNoContent)
			}
			_, _ = io.WriteString(w, `{"state":"done"}`)
		},
		"it changes a header": func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			r.Header.Set(upload.CapacityHeader, "1")
			honest.ServeHTTP(w, r)
		},
		"it changes the body": func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			r.Body = io.NopCloser(strings.NewReader(strings.Repeat("x", int(r.ContentLength))))
			honest.ServeHTTP(w, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, hosts := startRelays(t, 1)
			config := suggesting(hosts)
			config.Listed = listing(startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if r.Method == http.MethodGet {
					honest.ServeHTTP(w, r)
				} else {
					meddle(w, r, honest)
				}
			}))
			_, daemon := startDaemon(t, folder(t.TempDir()), config)
			orders := assign.Client{HTTP: reader.HTTPClient(), Secret: archiveSecret}
			if status, err := orders.Status(t.Context(), assign.Target{URL: daemon.URL, Key: daemonKey}, mesh.ItemID{1}); err != nil || status.State != assign.Unknown {
				t.Errorf("an order gave %+v, %v", status, err)
			}
			client, data := reader.HTTPClient(), randomBytes(200_000)
			if send(t.Context(), client, daemon, data) != nil { // its body may be used up, and the next try then goes the other way
				if err := send(t.Context(), client, daemon, data); err != nil {
					t.Fatal(err)
				}
			}
			if err := download(t.Context(), daemon, data); err != nil {
				t.Errorf("an upload succeeded, and then: %v", err)
			}
		})
	}
}

func TestADaemonReplacesARelayThatStopsForwarding(t *testing.T) {
	var broken atomic.Bool
	bad := startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if broken.Load() {
			_, _ = io.WriteString(w, "ok\n")
		} else {
			honest.ServeHTTP(w, r)
		}
	})
	relays, good := startRelays(t, 3)
	config := suggesting(append(good[:3:3], bad, "not a host"))
	config.Listed, config.Patience = listing(bad, good[0], good[1]), 600*time.Millisecond
	l, daemon := startDaemon(t, folder(t.TempDir()), config)
	if daemon.URL != config.Listed {
		t.Fatalf("a restart changed the URL to %s", daemon.URL)
	}
	broken.Store(true)
	replaced := next(t, l, daemon.URL)
	if !slices.Equal(relayed.Relays(replaced), good) {
		t.Fatalf("the new URL is %s", replaced)
	}
	broken.Store(false)
	if status, _ := get(daemon.URL + "/healthz"); status != http.StatusOK {
		t.Errorf("the former relay, which the catalog still lists, gives status %d", status)
	}
	relays[0].stop()
	for url := replaced; url != listing(good[1], good[2], bad); {
		url = next(t, l, url) // which fails if the URL stops changing
	}
}

func TestADaemonOpensABrokenTunnelAgain(t *testing.T) {
	relays, hosts := startRelays(t, 1)
	config := suggesting(hosts)
	config.Patience = time.Second
	_, daemon := startDaemon(t, folder(t.TempDir()), config)
	relays[0].tenants.closeAll()
	eventually(t, "the daemon answers", func() bool {
		status, _ := get(daemon.URL + "/healthz")
		return status == http.StatusOK
	})
}

// The archive lists a new relay only if it answers, so this one would hold up a join or a new address for good.
func TestADaemonDropsARelayThatClosedBeforeItWasListed(t *testing.T) {
	relays, hosts := startRelays(t, 2)
	config := suggesting(hosts)
	config.Patience, config.Granted = 300*time.Millisecond, func() string { return "" }
	l, daemon := startDaemon(t, folder(t.TempDir()), config)
	relays[1].stop()
	for url := daemon.URL; url != listing(hosts[0]); {
		url = next(t, l, url) // which fails if the URL stops changing
	}
}
