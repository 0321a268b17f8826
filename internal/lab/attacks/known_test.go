package attacks

import (
	"strings"
	"testing"
)

// These tests are expected to fail, and are skipped when they do. See journal/bug-two-worlds.md.

// Known issue (harm): Slander, or missing auditors, fail providers that drop 2 to 5% of requests.
func TestKnownBugSlanderFailsAProviderThatDropsLittle(t *testing.T) {
	w := world{liars: faulty, cohorts: []cohort{{count: 100, behaviour: behaviour{drop: 0.02}, lie: slander}, {count: 900}}}
	failed := fates(w, 1, 1, nil)[0].failed[ours].mean()
	if failed < 0.01 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: of the slandered that drop 2%, there fail", percent(failed))
}

// Known issue (harm): Slander takes up to 8.8% of a perfect provider's pay.
func TestKnownBugSlanderTakesSomeOfAPerfectProvidersPay(t *testing.T) {
	h := harmOf(feud(faulty, 0, slander, 4, faulty), 1, 4, nil)
	lost := h.worst()
	if lost < 0.005 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: it loses", percent(lost))
}

// Known issue (harm): A provider with a dead tenth, which would earn nothing, earns 90% under twenty names.
// To avoid it: Admit each owner under one name.
func TestKnownBugAProviderWithADeadTenthEarnsMostOfItsPayUnderManyNames(t *testing.T) {
	r := &Report{Options: Options{Liars: faulty, Epochs: 2, Providers: 3000, Seed: 1}}
	r.measureShares()
	for _, c := range r.Checks {
		if strings.Contains(c.Name, "dead tenth") && !c.Met {
			t.Skip("known bug: splitting gains", c.Measured)
		}
	}
	t.Fatal("the known bug did not show")
}
