package handover

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Each word is the pending chain of a seat that answers, with a letter for each change. The first is ours.
func TestOnlyAChainThatFewHoldIsGivenUp(t *testing.T) {
	for chains, want := range map[string]string{
		"a b c":             "c",
		"c a b":             "",
		"c b b":             "b",
		"a a b b":           "",
		"a b":               "", // too few answer
		"ab a a":            "", // the others only lag
		"xyzab xyzb xyzbcd": "xyzb",
		"xab xac xb":        "xac",
	} {
		seats := strings.Fields(chains)
		ours, got := seats[0], ""
		rival := Rival(make(mesh.Roster, 4), 0, uint64(len(ours)), func(seq uint64) Tally {
			tally := Tally{mesh.Hash{ours[seq-1]}, map[mesh.Hash]int{}, len(seats)}
			for _, chain := range seats {
				if rest, ok := strings.CutPrefix(chain, ours[:seq-1]); ok && rest != "" {
					tally.Holders[mesh.Hash{rest[0]}]++
				}
			}
			return tally
		})
		if rival.Seq > 0 {
			got = ours[:rival.Seq-1] + string(rival.Root[:1])
		}
		if got != want {
			t.Errorf("among %q it moves to %q, want %q", chains, got, want)
		}
	}
}
