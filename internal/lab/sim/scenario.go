package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Scenario says how rough a run is. The seed decides the details.
type Scenario struct {
	Seed     uint64
	Auditors int
	// Liars names an adversary for each lying auditor.
	Liars []string
	// Forgetters may come back with an old, empty or damaged disk. With the
	// liars they are at most f.
	Forgetters int
	// RosterChange has the archive replace auditor 0 while the storm lasts.
	RosterChange bool
	// Chains, without RosterChange, gives the auditors differing changes.
	Chains Chains
	// Restores, with RosterChange, replaces the whole roster and then brings the founders back from backups.
	Restores Restores
	// Disasters spoil more than f disks of the roster in office.
	Disasters bool

	Storm  time.Duration // how long the faults last
	Faults int           // crashes, power cuts, partitions, pauses and clock jumps
	// Blackouts each lose one kind of message on some links for a while, as an
	// enemy who owns the network would.
	Blackouts int
	// CrashOnWrite is the chance that a write is a process's last.
	CrashOnWrite float64
	Loss         float64       // share of messages lost; as many are repeated
	Delay        time.Duration // the longest extra delay of a message
	Skew         time.Duration // the largest standing error of a clock
}

// Size returns the roster size for a seed: mostly small ones, which are cheap
// and leave a quorum no slack. Up to seven if small is set.
func Size(seed uint64, small bool) int {
	switch {
	case small:
	case seed%500 == 100:
		return 100
	case seed%100 == 31:
		return 31
	case seed%20 == 10:
		return 10
	}
	return pick(rand.New(rand.NewPCG(seed, 2)), 4, 4, 4, 4, 4, 5, 6, 7)
}

// Draw returns the scenario of a seed. Each kind of fault is absent from some
// seeds and heavy in others, since a constant mix of all hides rare orderings.
func Draw(seed uint64, auditors int) Scenario {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := Scenario{
		Seed:         seed,
		Auditors:     auditors,
		RosterChange: rng.IntN(8) == 0,
		Storm:        epochLength + time.Duration(rng.Int64N(int64(2*epochLength))),
		Faults:       pick(rng, 0, 1, 2, 4, 8),
		CrashOnWrite: pick(rng, 0, 0, 0.01, 0.05),
		Loss:         pick(rng, 0, 0.02, 0.1, 0.3),
		Delay:        pick(rng, 0, 200*time.Millisecond, 2*time.Second),
		Skew:         pick(rng, 0, 50*time.Millisecond, 400*time.Millisecond),
	}
	names := slices.Sorted(maps.Keys(adversaries))
	gang, united := pick(rng, names...), rng.IntN(2) == 0
	for range mesh.Faulty(auditors) {
		switch roll := rng.IntN(10); {
		case roll < 2:
			s.Forgetters++
		case roll < 3:
		case united:
			s.Liars = append(s.Liars, gang)
		default:
			s.Liars = append(s.Liars, pick(rng, names...))
		}
	}
	s.Blackouts = pick(rng, 0, 0, 2, 12)
	if !s.RosterChange {
		s.Chains = pick(rng, NoChain, NoChain, NoChain, OneChain, TwoChains, WaitingRival)
	}
	return s
}

func (s Scenario) String() string {
	return fmt.Sprintf("seed %d (%d auditors, liars %v, %d forgetters, roster change %v, chains %d, restores %d, disasters %v, storm %.1fs)",
		s.Seed, s.Auditors, s.Liars, s.Forgetters, s.RosterChange, s.Chains, s.Restores, s.Disasters, s.Storm.Seconds())
}
