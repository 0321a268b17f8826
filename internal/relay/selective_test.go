package relay

import (
	"math"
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
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// keepsRelay reports whether a daemon keeps a relay that forwards only some requests, and no reader's.
func keepsRelay(t *testing.T, forChecks int32, forwards func(*http.Request) bool) bool {
	var checks atomic.Int32
	bad := startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if !forwards(r) {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		if honest.ServeHTTP(w, r); isHealthCheck(r) {
			checks.Add(1)
		}
	})
	_, good := startRelays(t, 3)
	config := suggesting(good)
	config.Listed, config.Patience = listing(bad, good[0], good[1]), 300*time.Millisecond
	l, _ := startDaemon(t, folder(t.TempDir()), config)
	if outcome := challenge(t.Context(), fetch.Source{URL: listing(bad), Key: daemonKey}, randomBytes(5)); outcome != mesh.NoAnswer {
		t.Fatalf("a read through that relay gives %v", outcome)
	}
	isListed := func() bool { return slices.Contains(relayed.Relays(next(t, l, "")), bad) }
	eventually(t, "the daemon replaces it, or checks it often enough", func() bool { return checks.Load() > forChecks || !isListed() })
	return isListed()
}

func isHealthCheck(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, relayed.HealthPath) }

func TestARelayThatForwardsOnlyHealthChecksIsReplaced(t *testing.T) {
	if keepsRelay(t, math.MaxInt32, isHealthCheck) {
		t.Error("the daemon still lists it")
	}
}

// See journal/limits/selective-relay.md.
//
// Limit (delay): A daemon never replaces a relay that tells the daemon's own reads from others', and forwards only those.
// That leaves the provider one way fewer.
// To avoid it: Name other relays with `--relay`.
func TestLimitARelayThatForwardsOnlyTheDaemonsOwnReadsIsKept(t *testing.T) {
	readers := content.ID(randomBytes(5)).String()
	kept := keepsRelay(t, 20, func(r *http.Request) bool { return !strings.Contains(r.URL.Path, readers) })
	knownbug.Expect(t, kept, "the daemon lists it after twice its patience")
}

func TestADaemonThatIsNotInServiceTakesRelaysThatRefuseItsReads(t *testing.T) {
	relays, hosts := startRelays(t, 2)
	relays[1].SetProviders(map[keys.SignKey]bool{})
	config := suggesting(hosts)
	config.Listed, config.InService = listing(hosts[0]), func() bool { return false }
	if _, daemon := startDaemon(t, folder(t.TempDir()), config); daemon.URL != listing(hosts...) {
		t.Errorf("the URL is %s", daemon.URL)
	}
}
