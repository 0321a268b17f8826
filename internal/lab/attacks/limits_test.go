package attacks

import (
	"slices"
	"strings"
	"testing"
)

// These tests show what the reports cannot tell apart at this load. docs/concepts/scoring.md gives the reasons.

// A slandered provider that drops 2% is reported as one that drops 10% is when liars cover for it.
//
// Limit (reports): Slander by `f` auditors fails most providers that drop only 2% of reads.
func TestLimitSlanderFailsProvidersThatDropTwoPercentAndNoneThatDropNothing(t *testing.T) {
	w := world{liars: faulty, cohorts: []cohort{{count: 100, behaviour: behaviour{drop: 0.02}, lie: slander}, {count: 100, lie: slander}, {count: 800}}}
	all := fates(w, 1, 1, nil)
	if flaky, perfect := all[0].failed[ours].mean(), all[1].failed[ours].mean(); flaky < 0.5 || perfect > 0 {
		t.Errorf("of the slandered, %s that drop 2%% fail, and %s that drop nothing", percent(flaky), percent(perfect))
	}
	t.Skip("most of the slightly flaky ones fail")
}

// The reports are those of a provider that shuts out f honest auditors, so both get the same score.
//
// Limit (reports): Slander by `f` auditors takes up to 9% of a perfect provider's pay.
func TestLimitSlanderTakesUnderNinePercentOfAPerfectProvidersPay(t *testing.T) {
	h := harmOf(feud(faulty, 0, slander, 4, faulty), 1, 4, nil)
	if lost := h.worst(); lost < 0.005 || lost > 0.09 {
		t.Errorf("it loses %s", percent(lost))
	}
	t.Skip("a perfect provider loses pay")
}

// One owner with twenty names looks like twenty owners, of whom two are dead.
//
// Limit (reports): A provider with a dead tenth earns nothing under one name, and most of its pay under twenty.
func TestLimitAProviderWithADeadTenthEarnsMostOfItsPayUnderManyNames(t *testing.T) {
	r := &Report{Options: Options{Liars: faulty, Epochs: 2, Providers: 3000, Seed: 1}}
	r.measureShares()
	if !slices.ContainsFunc(r.Checks, func(c Check) bool { return strings.Contains(c.Name, "dead tenth") && !c.Met }) {
		t.Errorf("splitting gains nothing: %+v", r.Checks)
	}
	t.Skip("splitting gains pay")
}
