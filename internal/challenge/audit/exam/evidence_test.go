package exam

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestFalseMarkIsTheChanceThatVotesMakeAClaimStand(t *testing.T) {
	const trials, unlucky = 100_000, 0.15
	random := rand.New(rand.NewPCG(1, 0))
	for _, auditors := range []int{1, 4, 7, 31, 300} {
		stood := 0
		for range trials {
			yes, no := mesh.Faulty(auditors), 0
			for yes < docket.DecisiveVotes(auditors) && no <= mesh.Faulty(auditors) {
				if random.Float64() < unlucky {
					yes++
				} else {
					no++
				}
			}
			if no <= mesh.Faulty(auditors) {
				stood++
			}
		}
		if got, want := falseMark(auditors, unlucky), float64(stood)/trials; got < want-0.005 || got > want+0.005 {
			t.Errorf("%d auditors: calculated %.4f, and counted %.4f", auditors, got, want)
		}
	}
}

func TestEveryRosterKeepsFalseMarksRare(t *testing.T) {
	for auditors := 1; auditors <= 1000; auditors += 1 + auditors/20 {
		if odds := recheckOdds(auditors); odds <= 0 || falseMark(auditors, odds) > falseMarkOdds || falseMark(auditors, 1.1*odds) < falseMarkOdds {
			t.Errorf("%d auditors: a recheck may rest on luck of %v", auditors, odds)
		}
	}
}
