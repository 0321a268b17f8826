package repack_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A moment is what the verdict and the bulletin say at one time. Every provider serves all the while.
type moment struct {
	late, unaudited   bool
	failed, suspended [5]bool
}

func randomMoment(random *rand.Rand) *moment {
	m := &moment{late: random.IntN(6) == 0, unaudited: random.IntN(6) == 0}
	for p := range m.failed {
		m.failed[p], m.suspended[p] = random.IntN(5) == 0, random.IntN(6) == 0
	}
	return m
}

// settles is the test for a stripe of 2-of-4, said plainly.
func (m *moment) settles(holders []mesh.ProviderID) bool {
	good := 0
	for _, p := range holders {
		if !m.failed[p] && !m.suspended[p] {
			good++
		}
	}
	return !m.late && !m.unaudited && good >= 3
}

func (m *moment) amend(h *health.Health) *health.Health {
	if h.Late, h.News = m.late, map[mesh.ProviderID]health.News{}; m.unaudited {
		h.Audits = nil
	}
	for p, failed := range m.failed {
		if failed {
			h.Providers[p] = archivetest.NewHealth(1).Providers[0]
		}
		h.News[mesh.ProviderID(p)] = health.News{Suspended: m.suspended[p], Answering: !m.suspended[p]} // the bulletin speaks for the failed ones
	}
	return h
}

// Each seed has whole copies or an old stripe that wait for a new stripe. In each round the verdict changes while that is being read.
func TestNothingGoesUnlessItsNewStripeIsSettledAtTheMomentOfSigning(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 4))
			var id mesh.ItemID
			if seed%2 == 0 {
				id = w.convert(5000)[0]
			} else {
				ids := w.Add("data", 5000, 6000)
				w.Place(packertest.Coded())
				w.drop(true, ids[1])
				id = ids[0]
			}
			old := w.Stripes()
			w.tidy()
			var holders []mesh.ProviderID
			for key, s := range w.Stripes() {
				for _, shard := range s.Shards {
					if _, isOld := old[key]; seed%2 == 0 || !isOld {
						holders = append(holders, w.Item(shard).Holders[0].Provider)
					}
				}
			}
			w.audit()
			var now atomic.Pointer[moment]
			w.How.Verdict = func() *health.Health { return now.Load().amend(w.verdict()) }
			for round, gone := 0, false; !gone; round++ {
				before, atSigning := new(moment), randomMoment(random)
				for round < 3 && atSigning.settles(holders) {
					atSigning = randomMoment(random)
				}
				if round%2 == 1 {
					before = randomMoment(random)
				}
				now.Store(before)
				w.Intercept(func(mesh.ProviderID, http.ResponseWriter, *http.Request) bool { now.Store(atSigning); return false })
				w.tidy()
				w.Check(w.Reload())
				gone = len(w.Item(id).Holders)+len(w.Layouts(id)) == 1
				if want := before.settles(holders) && atSigning.settles(holders); gone != want {
					t.Fatalf("round %d, with %+v and then %+v, for the holders %v: it has gone: %t", round, before, atSigning, holders, gone)
				}
			}
		})
	}
}
