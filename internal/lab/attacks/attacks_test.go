package attacks

import (
	"bytes"
	"encoding/xml"
	"math"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/score/judge"
)

func TestTheGeneratorFailsAsManyChallengesAsPlanned(t *testing.T) {
	for i, f := range fates(world{cohorts: []cohort{
		{count: 200, behaviour: behaviour{drop: 0.12}},
		{count: 200, behaviour: behaviour{outage: 0.12}},
		{count: 200, behaviour: behaviour{shutsOut: 36}},
	}}, 1, 1, nil) {
		if math.Abs(f.planned.mean()-0.12) > 0.002 {
			t.Errorf("cohort %d failed %s of planned challenges, want 12%%", i, percent(f.planned.mean()))
		}
	}
}

func TestTargetsAreMetUnder99Liars(t *testing.T) {
	r := &Report{Options: Options{Liars: faulty, Epochs: 2, Providers: 3000, Seed: 1}}
	r.measureStanding()
	r.measureTrust()
	r.measureHarm()
	r.measureShares()
	var out strings.Builder
	missed, limits := r.Missed()
	if err := r.Print(&out); err != nil || missed > limits || len(r.Checks) != 12 {
		t.Errorf("%v\n%s", err, &out)
	}
}

func TestAStatedLimitFailsTheCommandUnlessItIsAllowed(t *testing.T) {
	stated := &Report{Checks: []Check{{Met: true}, {Limit: true}}}
	other := &Report{Checks: []Check{{}}}
	if outcome([]*Report{stated}, false) == nil || outcome([]*Report{stated}, true) != nil {
		t.Error("a stated limit must fail the command, and only without --allow-limits")
	}
	if outcome([]*Report{other, stated}, true) == nil {
		t.Error("--allow-limits hid another miss")
	}
}

func TestTheSearchFindsAnAttackWhereThereIsOne(t *testing.T) {
	withoutContests := aim{try: func(p scheme, seed uint64, _ int) (float64, string) {
		c := cohort{count: 100, behaviour: behaviour{drop: 0.01}, lie: p.lie(faulty)}
		return fates(p.apply(world{liars: faulty, noContests: true, cohorts: []cohort{c}}), seed, 1, nil)[0].failed[ours].mean(), p.describe(faulty)
	}}
	if result, how := withoutContests.try(withoutContests.search(1, 30), 2, 1); result < 0.9 {
		t.Errorf("the best attack found fails %s: %s", percent(result), how)
	}
}

// With -v this prints the comparison in journal/decisions/trust-measure.md.
func TestTheMeasureOfAgreementBeatsItsSimplerForms(t *testing.T) {
	shipped := judge.Hourly()
	variants := []judge.Rules{shipped, shipped, shipped, shipped}
	variants[1].Trust.Squarings = 2
	variants[2].Trust.Bands = []int64{2}
	variants[3].Trust.Bands, variants[3].Trust.Squarings = []int64{2}, 2
	worst := make([]float64, len(variants))
	for _, liars := range []int{60, faulty} {
		for _, drop := range []float64{0, 0.02} {
			held := inParallel(len(variants), func(i int) float64 {
				victims := cohort{count: 100, behaviour: behaviour{drop: drop}, lie: slander}
				w := world{liars: liars, rules: &variants[i], cohorts: append(population(10_000, lie{}), victims)}
				return campaign{world: w}.sway(1, 2, false).later[ours]
			})
			for i, h := range held {
				t.Logf("%d liars, victims drop %s, bands %v, %d squarings: %s", liars, percent(drop), variants[i].Trust.Bands, variants[i].Trust.Squarings, percent(h))
				worst[i] = max(worst[i], h)
			}
		}
	}
	if worst[0] >= 0.05 || worst[0] > min(worst[1], worst[2], worst[3]) {
		t.Errorf("the liars keep these shares of the weight, the first under the shipped rules: %v", worst)
	}
}

func TestAChartIsWellFormed(t *testing.T) {
	svg := chart{title: "a < b", step: 1, curves: []curve{{"x & y", []float64{0, 0.5, 1}}}}.svg()
	var parsed struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	if err := xml.NewDecoder(bytes.NewReader(svg)).Decode(&parsed); err != nil || parsed.Lines[0].Points != "60,280.0 75,160.0 90,40.0 " {
		t.Errorf("%v: %s", err, svg)
	}
}

func TestContestsHelpTheSlanderedAndSpareTheFlaky(t *testing.T) {
	failed := func(w world, c cohort) float64 {
		c.count = 1000
		w.cohorts = []cohort{c}
		return fates(w, 1, 1, nil)[0].failed[ours].mean()
	}
	slandered, flaky := cohort{behaviour: behaviour{drop: 0.01}, lie: slander}, cohort{behaviour: behaviour{drop: 0.05}}
	if with, without := failed(world{liars: faulty}, slandered), failed(world{liars: faulty, noContests: true}, slandered); with > 0.01 || without < 0.9 {
		t.Errorf("a slandered provider fails %s of the time, and %s without contests", percent(with), percent(without))
	}
	// Extra challenges end more of a flaky provider's runs, which rule 1 then believes.
	if with, without := failed(world{}, flaky), failed(world{noContests: true}, flaky); with > without+0.04 {
		t.Errorf("a provider that drops 5%% fails %s of the time, and %s without contests", percent(with), percent(without))
	}
}
