package route

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// knownBug skips a test if the site that run returns has failed a read since the given time.
func knownBug(t *testing.T, from time.Duration, what string, run func(*testing.T, *catalog.Version) *site) {
	version, failed := siteCatalog(t), 0
	bubble.Test(t, func(t *testing.T) { failed = run(t, version).count(from, forever)[mesh.NoAnswer] })
	if failed == 0 {
		t.Fatal("every read passes: make this a test, and remove the known issue")
	}
	t.Skipf("known bug: %d reads fail %s", failed, what)
}

func TestKnownBugASuspectThatCannotServeItsPlanOverConnectionsKeepsFailing(t *testing.T) {
	knownBug(t, 2*siteEpoch, "in the third epoch", func(t *testing.T, version *catalog.Version) *site {
		s := newSite(t, version, 0.5)
		s.suspicion.failed = map[mesh.ProviderID]bool{}
		for p := range mesh.ProviderID(siteProviders) {
			s.suspicion.failed[p] = true
		}
		s.run(t, 3)
		return s
	})
}

func TestKnownBugLosingUDPFailsReadsBeforeASlowConnectionHasBeenTimed(t *testing.T) {
	knownBug(t, 0, "that connections would pass", func(t *testing.T, version *catalog.Version) *site {
		s := newSite(t, version, 0.02)
		s.loses, s.lag = between(stallAt, forever), 4*time.Second
		s.run(t, 1)
		return s
	})
}

func TestKnownBugLosingAQuarterOfDatagramsFailsReadsOfASlowDaemon(t *testing.T) {
	knownBug(t, siteEpoch, "that connections would pass", func(t *testing.T, version *catalog.Version) *site {
		s, random := newSite(t, version, 0.02), rand.New(rand.NewPCG(1, 2))
		var mu sync.Mutex
		s.lag = 2 * time.Second
		s.loses = func(time.Duration) bool {
			mu.Lock()
			defer mu.Unlock()
			return random.IntN(4) == 0
		}
		s.run(t, 2)
		return s
	})
}

// An auditor with one run hears of the queue only in the next slot.
func TestKnownBugAStallBehindABusyUplinkFailsReadsOfProvidersWithOneRun(t *testing.T) {
	knownBug(t, 0, "after a stall of 3 s", stallBehindAnUplink)
}

func TestKnownBugRefusingConnectionsIsHiddenUntilAProviderIsSuspect(t *testing.T) {
	s, failed := newSuspicion(every(time.Minute), rand.New(rand.NewPCG(1, 2))), 0
	s.open(0, must(challenge.NewPlan(fullScale(t, 3), 1)), noneFailed)
	for read := range 3000 { // an epoch's, of which it would refuse 15% as connections
		if s.choose(0) != cheap && read%100 < 15 {
			failed++
		}
	}
	if failed >= 300 {
		t.Fatal("a tenth of its reads fail: make this a test, and remove the known issue")
	}
	t.Skipf("known bug: only %d of 3,000 reads fail", failed)
}
