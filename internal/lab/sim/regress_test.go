package sim

import (
	"testing"
	"time"
)

// Runs that once showed a fault. Each must keep every promise, and recover
// promptly even with its liars. They are written out, so that a change to Draw
// does not change them. Signatures steer a run, so simcheck runs them with its
// stand-ins as well.
var onceFailed = map[string]Scenario{
	"uneven timeouts after delays": {
		Seed: 8204, Auditors: 5, Liars: []string{"censor"},
		Storm: 8670748939, Faults: 1, Loss: 0.3, Delay: 2 * time.Second,
	},
	"uneven timeouts after blackouts": {
		Seed: 1206, Auditors: 7, Liars: []string{"censor", "censor"},
		Storm: 9482720217, Blackouts: 2, CrashOnWrite: 0.01, Loss: 0.3,
	},
	"an amendment taken for late": {
		Seed: 7893, Auditors: 4, Liars: []string{"mute"}, Chains: OneChain,
		Storm: 5266588858, Blackouts: 2, CrashOnWrite: 0.05, Loss: 0.02, Delay: 2 * time.Second, Skew: 400 * time.Millisecond,
	},
}

// A change to the protocol moves every random draw, and one seed can then stop
// showing its fault. About one in sixteen shows it, so the next ones run too.
const neighbours = 24

func TestRunsThatOnceFailed(t *testing.T) {
	for fault, s := range onceFailed {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for last := s.Seed + neighbours; s.Seed <= last; s.Seed++ {
				result, err := Run(s, nil)
				if err != nil {
					t.Fatal(err)
				}
				if result.Recovery > promptLimit {
					t.Errorf("seed %d: the overdue verdicts took %v after the storm", s.Seed, result.Recovery)
				}
			}
		})
	}
}
