package format

import (
	"slices"
	"testing"
)

func TestAnotherPlanIsMatchedProviderByProvider(t *testing.T) {
	table := &Table{Providers: []Provider{{Runs: 1}, {FirstRun: 1, Runs: 2}, {FirstRun: 3, Runs: 1}, {FirstRun: 4, Runs: 1}}}
	if got, want := (Results{4, 8, 12, 16}).renumber([]int{2, 1, 1}, table), (Results{4, 12, 0, 16}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOnlySilenceAfterABreakCutsOff(t *testing.T) {
	const pass, silent = 4, NoAnswer
	g, table := new(Genesis), new(Table)
	g.Schedule.Slots = 3
	for id := range 3 {
		table.Providers = append(table.Providers, Provider{ID: id, FirstRun: id, Runs: 1})
	}
	all, none, twoSilent := Results{pass, pass, pass}, Results{0, 0, 0}, Results{silent, silent, pass}
	for what, c := range map[string]struct {
		beganAway    bool
		results      []Results
		cutOff, away bool
	}{
		"no break":          {false, []Results{all, all, twoSilent}, false, false},
		"on return":         {false, []Results{all, none, twoSilent}, true, false},
		"after a pass":      {false, []Results{none, all, twoSilent}, false, false},
		"from the last one": {true, []Results{twoSilent, all, all}, true, false},
		"not back":          {false, []Results{all, all, none}, false, true},
	} {
		batches := []*Batch{{}, {Signed: Signed{Slot: 1}}, {Signed: Signed{Slot: 2}}}
		silent, _, _, _, away, _ := g.followBreaks(table, c.beganAway, batches, c.results)
		if cutOff := widespread(silent, []int{0, 1, 2}); cutOff != c.cutOff || away != c.away {
			t.Errorf("%s: cut off %v, away %v", what, cutOff, away)
		}
	}
}

func TestAnAuditorThatNeverAsksMostRunsIsToldFromOneThatReturns(t *testing.T) {
	const pass, silent = 4, NoAnswer
	g, table := new(Genesis), &Table{Providers: []Provider{{Runs: 5}}}
	g.Schedule.Slots = 2
	for want, last := range map[bool]Results{true: {silent, pass, pass, 0, 0}, false: {silent, pass, 0, 0, 0}} {
		_, _, _, _, _, askedHalf := g.followBreaks(table, false, []*Batch{{Signed: Signed{Slot: 1}}}, []Results{last})
		if askedHalf != want {
			t.Errorf("with %v it asked half: %v", last, askedHalf)
		}
	}
}
