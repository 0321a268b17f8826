package relay

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A daemon signs no answer to a read, so a relay can forge a refusal.
//
// Known issue (harm): All of a provider's relays together can fail it, and get its intact copies marked lost and
// released. Any one of them sees readers' addresses and jobs' output.
// To avoid it: Use relays of different owners, or open a port.
func TestKnownBugAllRelaysTogetherCanCallAnIntactCopyMissing(t *testing.T) {
	data := randomBytes(2000)
	var liars atomic.Int32
	var hosts []string
	for i := range int32(2) {
		hosts = append(hosts, startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if i >= liars.Load() || strings.HasSuffix(r.URL.Path, relayed.HealthPath) {
				honest.ServeHTTP(w, r)
				return
			}
			w.Header().Set(content.MissingHeader, content.ID(data).String())
			w.WriteHeader(http.StatusNotFound)
		}))
	}
	config := suggesting(hosts)
	config.Listed = listing(hosts...)
	store := folder(t.TempDir())
	must(0, storage.Put(t.Context(), store, content.ID(data), uint64(len(data)), bytes.NewReader(data)))
	_, daemon := startDaemon(t, store, config)
	liars.Store(1)
	if outcome := challenge(t.Context(), daemon, data); outcome != mesh.Pass {
		t.Fatalf("with one honest relay, a challenge gives %v", outcome)
	}
	liars.Store(2)
	outcome := challenge(t.Context(), daemon, data)
	knownbug.Expect(t, outcome == mesh.BadData, "a challenge of an intact copy gives %v", outcome)
}

// Known issue (delay): A daemon never replaces a relay that forwards only its health checks, which leaves the provider
// one way fewer. A relay can also slow an upload or a job's reply to a drip.
// To avoid it: Name other relays with `--relay`.
func TestKnownBugARelayThatForwardsOnlyHealthChecksIsKept(t *testing.T) {
	var checks atomic.Int32
	bad := startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if !strings.HasSuffix(r.URL.Path, relayed.HealthPath) {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		honest.ServeHTTP(w, r)
		checks.Add(1)
	})
	_, good := startRelays(t, 3)
	config := suggesting(good)
	config.Listed, config.Patience = listing(bad, good[0], good[1]), 300*time.Millisecond
	l, _ := startDaemon(t, folder(t.TempDir()), config)
	if outcome := challenge(t.Context(), fetch.Source{URL: listing(bad), Key: daemonKey}, randomBytes(5)); outcome != mesh.NoAnswer {
		t.Fatalf("a read through that relay gives %v", outcome)
	}
	isListed := func() bool { return slices.Contains(relayed.Relays(next(t, l, "")), bad) }
	eventually(t, "the daemon checks it for twice its patience", func() bool { return checks.Load() > 20 || !isListed() })
	knownbug.Expect(t, isListed(), "the daemon lists it after %d checks", checks.Load())
}
