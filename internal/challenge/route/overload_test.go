package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	stallAt = 2 * time.Second
	// resendAfter is when TCP sends again what a full queue has dropped.
	resendAfter = time.Second
	// calmFrom is when any overload is over, so that little more than the plan arrives.
	calmFrom = 100 * time.Second
)

// busyMachine serves one read at a time, wanted or not, and stalls once. Its plan keeps it so busy.
// It drops what would have more work than room ahead of it.
type busyMachine struct {
	busy        float64
	stall, room time.Duration
}

// run makes a site's planned reads for a time, and a make-up beside each while extras says so.
// It returns when the last planned read that did not pass began, and whether there was one.
func (m busyMachine) run(t *testing.T, length time.Duration, extras func(at time.Duration) bool) (last time.Duration, failed bool) {
	withSite(t, func(t *testing.T, s *site) {
		began, free := time.Now(), time.Duration(0)
		arrived, lateArrivals, lateReads := 0, 0, 0
		s.conduct = func(uint64) (time.Duration, string) {
			now := time.Since(began)
			if arrived++; now >= calmFrom {
				lateArrivals++
			}
			start := max(free, now)
			if start >= stallAt {
				start = max(start, stallAt+m.stall)
			}
			if work := start - max(now, stallAt+m.stall); now >= stallAt && work > m.room {
				return resendAfter, dropped
			}
			free = start + time.Duration(m.busy*float64(siteTick))
			return free - now, ""
		}
		var planned []time.Duration // by half of the read's ID
		for open := 0; time.Since(began) < length || open > 0; {
			if at := time.Since(began); at < length {
				reads := []audit.Read{s.readOf(2*len(planned), audit.Planned)}
				if extras(at) {
					reads = append(reads, s.readOf(2*len(planned)+1, audit.MakeUp))
				}
				planned, open = append(planned, at), open+len(reads)
				if s.Begin(t.Context(), reads); at >= calmFrom {
					lateReads++
				}
			}
			s.Wait(t.Context(), siteTick, func(id audit.ReadID, outcome mesh.Outcome, _ []byte, _ audit.Ways) {
				if outcome != mesh.Pass && outcome != mesh.NoAnswer {
					t.Fatalf("read %d ended as %v", id, outcome)
				}
				if open--; id%2 == 0 && outcome != mesh.Pass {
					last, failed = max(last, planned[id/2]), true
				}
			})
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if arrived < len(planned) || 4*lateArrivals > 5*lateReads {
			t.Errorf("%d requests arrived for %d planned reads, and %d for the last %d", arrived, len(planned), lateArrivals, lateReads)
		}
	})
	return last, failed
}

func noExtras(time.Duration) bool { return false }

func eachRoom(t *testing.T, test func(t *testing.T, room time.Duration)) {
	for _, room := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint("room for ", room), func(t *testing.T) { test(t, room) })
	}
}

func TestAShortStallOfABusyMachineFailsNoRead(t *testing.T) {
	eachRoom(t, func(t *testing.T, room time.Duration) {
		if at, failed := (busyMachine{0.65, 2 * time.Second, room}).run(t, 20*time.Second, noExtras); failed {
			t.Errorf("a read failed that began at %v", at)
		}
	})
}

func TestAStallOfThreeSecondsBehindABusyUplinkFailsNoRead(t *testing.T) {
	if at, failed := (busyMachine{0.78, 3 * time.Second, 2 * time.Second}).run(t, 20*time.Second, noExtras); failed {
		t.Errorf("a read failed that began at %v", at)
	}
}

func TestAnOverloadEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const slot, endsBy = 6 * time.Second, calmFrom
	for _, stall := range []time.Duration{4 * time.Second, 20 * time.Second} {
		eachRoom(t, func(t *testing.T, room time.Duration) {
			makeUps := func(at time.Duration) bool { return at >= stallAt+slot && at < stallAt+stall+slot }
			if at, failed := (busyMachine{0.75, stall, room}).run(t, endsBy+60*time.Second, makeUps); !failed && stall > sitePatience || at > endsBy {
				t.Errorf("with a stall of %v, reads failed: %v, the last at %v", stall, failed, at)
			}
		})
	}
}

func TestAMachineThatAnswersNothingIsOfferedLittleMoreThanItsReadsAndFailsEveryOne(t *testing.T) {
	for _, kind := range []audit.Kind{audit.Planned, audit.MakeUp} {
		withSite(t, func(t *testing.T, s *site) {
			arrived := 0
			s.conduct = func(uint64) (time.Duration, string) { arrived++; return time.Hour, "" }
			s.expect(t, kind, siteReads, all(mesh.NoAnswer))
			s.mu.Lock()
			defer s.mu.Unlock()
			if 4*arrived > 5*siteReads {
				t.Errorf("%d requests arrived for %d reads", arrived, siteReads)
			}
		})
	}
}

// Unlike above, the auditor has connections to the machine, and the silence lasts 100 s.
func TestAMachineThatFallsSilentIsOfferedLittleMoreThanItsReadsAndFailsEveryOne(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		arrived, delay := 0, time.Duration(0)
		s.conduct = func(uint64) (time.Duration, string) { arrived++; return delay, "" }
		s.expect(t, audit.Planned, siteReads, all(mesh.Pass))
		for round, began := 0, time.Now(); time.Since(began) < calmFrom; round++ {
			s.mu.Lock()
			arrived, delay = 0, time.Hour
			s.mu.Unlock()
			s.expect(t, []audit.Kind{audit.Planned, audit.MakeUp}[round%2], siteReads, all(mesh.NoAnswer))
			s.mu.Lock()
			if 4*arrived > 5*siteReads {
				t.Errorf("in round %d, %d requests arrived for %d reads", round, arrived, siteReads)
			}
			s.mu.Unlock()
		}
	})
}
