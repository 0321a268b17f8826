package route

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// samplesFirst makes every challenge of a site's first slot a sample, as all have been once a mesh has run for a while.
type samplesFirst struct {
	*site
	rand.Source
}

func (s samplesFirst) Uint64() uint64 {
	if s.now() < siteSlot {
		return uint64(sampling)
	}
	return s.Source.Uint64()
}

func TestLosingUDPFailsNoReadOfAProviderThatAnswersInTime(t *testing.T) {
	version := siteCatalog(t)
	for _, lag := range []time.Duration{1300 * time.Millisecond, 2 * time.Second, 3 * time.Second, 4 * time.Second, 4800 * time.Millisecond} {
		for _, answerLag := range []time.Duration{0, lag} {
			t.Run(fmt.Sprintf("connections take %v, datagrams %v", lag, answerLag), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					s := newSite(t, version, 0.02) // its queues must fit in the 200 ms that the longest lag leaves
					s.suspicion.random = rand.New(samplesFirst{s, rand.NewPCG(1, 2)})
					s.loses, s.lag, s.answerLag = between(siteEpoch+stallAt, forever), lag, answerLag
					s.run(t, 3)
					s.allPass(t, 0, forever)
				})
			})
		}
	}
}

// stallBehindAnUplink stalls a machine for 3 s. Its plan keeps its uplink 78% busy, which has a queue of 2 s.
func stallBehindAnUplink(t *testing.T, version *catalog.Version) *site {
	s := newSite(t, version, 0.02)
	s.room, s.sending, s.uplinkRoom = 1000, siteTick*78/100, 2*time.Second
	s.stalled = between(stallAt, stallAt+3*time.Second)
	s.run(t, 1)
	return s
}

func TestAStallOfThreeSecondsBehindABusyUplinkFailsNoRead(t *testing.T) {
	providers, m := catalogtest.Providers(1), foundWith(4, 3)
	providers[0].URL, m.Genesis.Charter.Params.MinRuns = "http://192.0.2.1/0", 4*siteProviders
	version := catalogtest.Found(t, m, providers, catalogtest.Items(1, 1, 1)).Version
	bubble.Test(t, func(t *testing.T) { stallBehindAnUplink(t, version).allPass(t, 0, forever) })
}
