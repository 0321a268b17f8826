package route

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

const (
	stallAt = 20 * time.Second
	forever = 1000 * time.Hour
)

// eachMachine runs a test on machines that queue in different ways.
func eachMachine(t *testing.T, busy float64, test func(*testing.T, *site)) {
	version := siteCatalog(t)
	for _, connectionsFirst := range []bool{false, true} {
		for _, room := range []int{8, 16, 100} { // about 0.4 s, 0.7 s and 5 s of the plan
			t.Run(fmt.Sprintf("connections first %v, room for %d", connectionsFirst, room), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					s := newSite(t, version, busy)
					s.connectionsFirst, s.room = connectionsFirst, room
					test(t, s)
				})
			})
		}
	}
}

func (s *site) allPass(t *testing.T, from, to time.Duration) {
	t.Helper()
	if got := s.count(from, to); len(got) != 1 || got[mesh.Pass] == 0 {
		t.Errorf("the planned reads from %v ended as %v", from, got)
	}
}

// load returns the work that some slots offered, as a multiple of their planned datagrams.
func (s *site) load(from, to int) float64 {
	work := 0
	for slot := from; slot < to; slot++ {
		work += s.offered[slot]
	}
	return float64(work) / float64((to-from)*siteProviders)
}

// withinBound checks that some slots offered at most the plan and a quarter, the
// samples, and twelve datagrams more for each run.
func (s *site) withinBound(t *testing.T, from, to int) {
	t.Helper()
	if load, most := s.load(from, to), 1.25+5.0/sampleOdds+12/float64(to-from); load > most {
		t.Errorf("slots %d to %d offered %.2f times the plan, over %.2f", from, to, load, most)
	}
}

func TestAShortStallOfABusyMachineFailsNoRead(t *testing.T) {
	eachMachine(t, 0.65, func(t *testing.T, s *site) {
		s.stalled = between(stallAt, stallAt+2*time.Second)
		s.run(t, 1)
		s.allPass(t, 0, forever)
	})
}

func TestAnOverloadEnds(t *testing.T) {
	for _, stall := range []time.Duration{4 * time.Second, 20 * time.Second} {
		eachMachine(t, 0.75, func(t *testing.T, s *site) {
			s.stalled, s.extras = between(stallAt, stallAt+stall), between(stallAt+siteSlot, stallAt+stall+siteSlot)
			s.run(t, 3)
			if got := s.count(0, forever); got[mesh.NoAnswer] == 0 || got[mesh.NotAsked] > 0 {
				t.Errorf("with a stall of %v, the planned reads ended as %v", stall, got)
			}
			s.allPass(t, 2*siteEpoch, forever)
			if load := s.load(20, 30); load > 1.25 {
				t.Errorf("the third epoch offered %.2f times the plan", load)
			}
		})
	}
}

func TestAMachineThatAnswersNothingIsOfferedLittleMoreThanItsPlanAndFailsEveryRead(t *testing.T) {
	version := siteCatalog(t)
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t, version, 0.65)
		s.stalled, s.extras = between(stallAt, forever), between(stallAt+2*siteSlot, forever)
		s.run(t, 2)
		if got := s.count(stallAt+siteTick, forever); len(got) != 1 || got[mesh.NoAnswer] == 0 {
			t.Errorf("the planned reads ended as %v", got)
		}
		s.withinBound(t, 3, 20)
	})
}

// An uplink's queue comes after the daemon, which therefore serves every resend.
func TestResendsThatBringSurplusProofsStop(t *testing.T) {
	version := siteCatalog(t)
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t, version, 0.1)
		s.lag, s.answerLag = 2*time.Second, 2*time.Second
		s.run(t, 2)
		s.allPass(t, 0, forever)
		s.withinBound(t, 2, 20) // by when each daemon is expected
	})
}

func TestNoPathsTroubleCostsARead(t *testing.T) {
	losing := func(percent int) func(time.Duration) bool {
		random := rand.New(rand.NewPCG(3, 4))
		return func(time.Duration) bool { return random.IntN(100) < percent }
	}
	version := siteCatalog(t)
	for name, c := range map[string]struct {
		loses func(time.Duration) bool
		lag   time.Duration
		load  float64 // the most in the last epoch
	}{
		"UDP is blocked, and connections are slow": {between(0, forever), 4 * time.Second, 5.5},
		"UDP is cut off":                      {between(stallAt, forever), time.Second, 5.5},
		"UDP is cut off, and comes back":      {between(stallAt, 3*siteEpoch-siteSlot), time.Second, 1.25},
		"2% of packets are lost":              {losing(2), 4 * time.Second, 1.3},
		"5% of packets are lost":              {losing(5), 4 * time.Second, 1.4},
		"all are lost for 50 ms in every 2 s": {func(at time.Duration) bool { return at%(2*time.Second) < 50*time.Millisecond }, 4 * time.Second, 1.3},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSite(t, version, 0.1)
				s.loses, s.lag = c.loses, c.lag
				s.run(t, 4)
				s.allPass(t, 0, forever)
				if load := s.load(30, 40); load > c.load {
					t.Errorf("the last epoch offered %.2f times the plan", load)
				}
			})
		})
	}
}

// A read that begins as its slot ends cannot wait for a late connection.
func TestCuttingOffASlowProvidersUDPFailsTooFewRunsToCostItsStanding(t *testing.T) {
	version := siteCatalog(t)
	for _, lag := range []time.Duration{1300 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			s := newSite(t, version, 0.1)
			s.loses, s.lag = between(stallAt, forever), lag
			s.run(t, 4)
			for epoch := range time.Duration(4) {
				failed := map[mesh.ProviderID]bool{}
				for _, r := range s.outcomes {
					if r.at/siteEpoch == epoch && r.outcome != mesh.Pass {
						failed[r.read.Provider] = true
					}
				}
				if 3*len(failed) > siteProviders { // rule 1 could fail it from there on
					t.Errorf("connections take %v: %d runs failed in epoch %d", lag, len(failed), epoch+1)
				}
			}
		})
	}
}

func TestAProviderCannotHideBehindItsDebt(t *testing.T) {
	version := siteCatalog(t)
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t, version, 0.1)
		s.ignores = func(chunk uint64) bool { return chunk == 0 } // a tenth
		s.run(t, 3)
		for _, r := range s.outcomes {
			if want := map[bool]mesh.Outcome{true: mesh.NoAnswer, false: mesh.Pass}[r.read.Offset == 0]; r.outcome != want {
				t.Fatalf("the read of byte %d at %v ended as %v", r.read.Offset, r.at, r.outcome)
			}
		}
	})
}

// A read's view is part of all that the auditor knows about its epoch.
func TestExchangesThatWereResentHoldNoEpochInMemory(t *testing.T) {
	version := siteCatalog(t)
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t, version, 0.1)
		s.answerLag, s.loses = sitePatience/10, between(stallAt, forever)
		s.run(t, 2)
		if cap(s.spare) == 0 {
			t.Fatal("no exchange was ever reused")
		}
		for i, exchange := range s.spare[:cap(s.spare)] {
			if exchange != nil && exchange.Note.View != nil {
				t.Fatalf("place %d of the spare exchanges still leads to a read", i)
			}
		}
	})
}
