package score

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// slowCount is what one auditor saw of a provider, challenge by challenge.
type slowCount struct {
	Seen
	ended int64
}

func countSlowly(s said, first, count int, excused func(run, attempt int) bool) (c slowCount) {
	for run := first; run < first+count; run++ {
		passes := 0
		for slot, results := range s {
			if run >= len(results) {
				continue
			}
			res := results[run]
			if passes += int(res.Passes); !res.End.Failed() {
				continue
			}
			if !excused(run, int(res.Passes)) {
				c.add(map[mesh.Outcome]Seen{mesh.NoAnswer: {Silences: 1}, mesh.BadData: {BadData: 1}}[res.End])
				if slot < slots-1 || res.Passes == 0 {
					c.ended++
				}
			}
			break
		}
		c.Passes += int64(min(passes, slots+extra))
	}
	return c
}

// Some auditors follow another plan, and some failures are excused.
func TestRowsAndScoresMatchASlowCount(t *testing.T) {
	const providers = 50
	demoted := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 4))
		var layouts [2]Layout
		for i := range layouts {
			layouts[i] = NewLayout(providers, func(mesh.ProviderID) int { return r.IntN(5) })
		}
		n := 4 + r.IntN(1<<r.IntN(7))
		sheet, counts := NewSheet(layouts[0], n, slots, extra), make([][providers]slowCount, n)
		for p := mesh.ProviderID(0); p < providers; p += 2 {
			sheet.MayExcuse(p)
		}
		released := func(run, attempt int) bool { return (run+attempt)%3 == 0 }
		for seat := range n {
			seq := uint64(r.IntN(4) / 3)
			s := honest(r, layouts[seq], func(p int) float64 { return float64(p%5) / 50 })
			if r.IntN(5) < int(seed%4) {
				s = anything(r, layouts[seq])
			}
			reports := reportsOf(s)
			for i := range reports {
				reports[i].Catalog, reports[i].Layout, reports[i].Excused = seq, [2]Layout{1: layouts[1]}[seq], released
			}
			sheet.Record(seat, reports)
			for p := range mesh.ProviderID(providers) {
				_, ours := layouts[0].Span(p)
				first, theirs := layouts[seq].Span(p)
				counts[seat][p] = countSlowly(s, first, min(ours, theirs), func(run, attempt int) bool { return p%2 == 0 && released(run, attempt) })
			}
		}
		rows := freshRows(n, providers)
		versions[1].Grade(sheet, rows, make([]Finding, providers), 20)
		for p, got := range rows.Providers {
			var seen []slowCount
			for seat := range counts {
				seen = append(seen, counts[seat][p])
			}
			if want := slowRow(got, seen, rows.Auditors); got != want {
				t.Fatalf("seed %d, provider %d:\n got %+v\nwant %+v", seed, p, got, want)
			}
		}
		for _, a := range rows.Auditors {
			if a.Weight < unit {
				demoted++
			}
		}
	}
	if demoted < 300 {
		t.Fatalf("only %d auditors were demoted, so the test proves little", demoted)
	}
}

// slowRow returns a new provider's row with its counts and score worked out again.
func slowRow(row verdict.ProviderRow, seen []slowCount, auditors []verdict.AuditorRow) verdict.ProviderRow {
	f, planned := mesh.Faulty(len(seen)), slots*int64(row.Runs)
	var all slowCount
	var reporters, accusers, contesters int64
	believed := map[int]Tally{}
	for seat, c := range seen {
		all.add(c.Seen)
		all.ended, believed[seat] = all.ended+c.ended, c.Tally()
		reporters, accusers = reporters+min(c.Tally().Challenges, 1), accusers+min(c.Tally().Failures, 1)
		contesters += min(max(c.Passes-planned, 0), 1)
	}
	row.Challenges, row.Silences, row.BadData = uint64(all.Tally().Challenges), uint64(all.Silences), uint64(all.BadData)
	row.Reporters, row.Accusers, row.EndedRuns = uint32(reporters), uint32(accusers), uint64(all.ended)

	for range f {
		kindest := -1
		for seat, t := range believed {
			if k := believed[kindest]; t.Excess() < k.Excess() || t.Excess() == k.Excess() && t.Failures < k.Failures {
				kindest = seat
			}
		}
		delete(believed, kindest)
	}
	row.HarshChallenges, row.HarshFailures = 0, 0
	for _, t := range believed {
		row.HarshChallenges, row.HarshFailures = row.HarshChallenges+uint64(t.Challenges), row.HarshFailures+uint64(t.Failures)
	}

	var passes, failures int64
	for seat, c := range seen {
		if int(contesters) <= f {
			c.Passes = min(c.Passes, planned)
		}
		weight := int64(auditors[seat].Weight)
		passes, failures = passes+weight*c.Passes, failures+weight*c.Tally().Failures
	}
	if row.Score = 0; !row.Unverified && passes > 0 {
		row.Score = uint32(passes * unit / (passes + failures))
	}
	return row
}
