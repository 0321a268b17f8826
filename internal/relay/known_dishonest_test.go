package relay

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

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
