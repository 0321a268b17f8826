package remote

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestARosterVouchesByMoreThanFSignersBesideKeysThatAreProved(t *testing.T) {
	roster := func(ids ...mesh.AuditorID) (r mesh.Roster) {
		for _, id := range ids {
			a, _ := meshtest.Auditor(id)
			r = append(r, a)
		}
		return r
	}
	unproved := roster(0, 1, 7, 8)
	unproved[2].Keys.Possession = unproved[3].Keys.Possession
	for name, c := range map[string]struct {
		signers mesh.Roster // the first three sign
		want    bool
	}{
		"two of it":                {roster(0, 1, 7, 8), true},
		"one of it":                {roster(0, 7, 8, 1), false},
		"one of it, twice":         {roster(0, 0, 7, 8), false},
		"a key that is not proved": {unproved, false},
	} {
		found := &Found{
			Head: &verdict.Head{Certificate: verdict.Certificate{Signers: []byte{0b111}}},
			Path: &verdict.Path{Charters: []*mesh.Charter{{Roster: c.signers}}},
		}
		if found.vouchedBy(roster(0, 1, 2, 3)) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

// By today's roster, all of those founders could be lying. See journal/bugs/auditors/gap-hides-tied-history.md.
//
// Known issue (delay): Earlier releases deleted a verdict's header with it. Once about half of the roster has been replaced, or it has doubled,
// a copy of a verdict from before such a gap is refused.
// To avoid it: Keep a mirror with no gap.
func TestKnownBugARosterThatHasGrownDoesNotVouchForItsFounders(t *testing.T) {
	grown := meshtest.New(13).Genesis.Charter.Roster
	found := &Found{
		Head: &verdict.Head{Certificate: verdict.Certificate{Signers: []byte{0b1111}}},
		Path: &verdict.Path{Charters: []*mesh.Charter{{Roster: grown[:4]}}},
	}
	if found.vouchedBy(grown) || !found.vouchedBy(grown[:7]) {
		t.Fatal("the bug did not show")
	}
	t.Skip("their verdicts need every head up to a later one")
}
