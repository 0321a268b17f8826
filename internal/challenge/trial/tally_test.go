package trial

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestLeadsAgreesWithTryingEveryStretch(t *testing.T) {
	dice, seen := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 2000 {
		seats, share, places := 4+dice.IntN(100), 0.3+0.4*dice.Float64(), new(bitset.BitSet)
		for place := range uint(seats) {
			places.SetTo(place, dice.Float64() < share)
		}
		want := false
		for first := range seats {
			lead := 0
			for i := range seats {
				if lead--; places.Test(uint((first + i) % seats)) {
					lead += 2
				}
				want = want || lead >= decisiveLead
			}
		}
		if seen[want]++; leads(places, nil, seats) != want && (want || 2*int(places.Count()) <= seats) {
			t.Fatalf("%v of %d: want %v", places, seats, want)
		}
	}
	if min(seen[true], seen[false]) < 100 {
		t.Errorf("the cases were %v", seen)
	}
}

func (r *rig) denyAll(reason bulletin.Reason) {
	for from := range mesh.AuditorID(r.auditors) {
		r.Hear(from, []Alarm{{Reason: reason, Kind: Denial}})
	}
}

func TestDenialsCallOffAConfirmedTrial(t *testing.T) {
	r := newRig(1, 300, 1)
	r.confirm(bulletin.Down)
	r.denyAll(bulletin.Down)
	if r.run(time.Minute); len(r.reads) > 0 {
		t.Error("the auditor read the provider")
	}
}

func TestAFalseAlarmOfAReturnDoesNotDelayTheTrueOne(t *testing.T) {
	r := newRig(1, 300, 1)
	r.reply = silent
	r.list(bulletin.Down)
	r.until(t, bulletin.Down)
	r.alarm(299, 0, bulletin.Answering)
	r.denyAll(bulletin.Answering)
	r.run(time.Second)
	if took := r.comeBack(t); took > 75*time.Second {
		t.Errorf("it stayed accused for %v", took)
	}
}

func TestLiarsThatHoldTheFirstPlacesCannotBlockATrialForDropping(t *testing.T) {
	r := newRig(1, 300, 1)
	for from := 1; from < 300; from++ {
		if r.place(&r.providers[0], from) > panelSeats/2 {
			r.alarm(from, 0, bulletin.Flaky)
		}
	}
	if r.run(3 * time.Minute); len(r.reads) < readsPerDrop {
		t.Errorf("the auditor made %d reads", len(r.reads))
	}
}
