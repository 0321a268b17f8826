package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// slowCount is what one auditor saw of a provider, challenge by challenge.
type slowCount struct {
	Seen
	ended, missed int64
}

func countSlowly(rules int, s said, first, count int, excused func(run, attempt int) bool) (c slowCount) {
	for run := first; run < first+count; run++ {
		passes := 0
		for slot, results := range s {
			if run >= len(results) || results[run].Challenges() == 0 {
				c.missed++
				continue
			}
			res := results[run]
			if passes += int(res.Passes); !res.End.Failed() {
				continue
			}
			if !excused(run, int(res.Passes)) {
				c.add(map[mesh.Outcome]Seen{mesh.NoAnswer: {Silences: 1}, mesh.BadData: {BadData: 1}}[res.End])
				planned := func(results []batch.Result) bool {
					return run < len(results) && results[run].End.Failed() && results[run].Passes == 0
				}
				if rules >= 3 && slices.ContainsFunc(s[slot:], planned) || rules < 3 && (slot < slots-1 || res.Passes == 0) {
					c.ended++
				}
			}
			break
		}
		c.Passes += int64(min(passes, slots+extra))
	}
	return c
}

// Some auditors follow another plan, and some failures are excused or whole providers ignored.
func TestRowsAndScoresMatchASlowCount(t *testing.T) {
	const providers = 50
	demoted := 0
	for seed := range uint64(900) {
		r, rules := rand.New(rand.NewPCG(seed/3, 4)), []int{1, 3, NewestRules}[seed%3]
		var layouts [2]Layout
		for i := range layouts {
			layouts[i] = tally.NewLayout(providers, func(mesh.ProviderID) int { return r.IntN(5) })
		}
		n := 4 + r.IntN(1<<r.IntN(7))
		hearing, counts := newHearing(rules, layouts[0], n), make([][providers]slowCount, n)
		for p := mesh.ProviderID(0); p < providers; p += 2 {
			hearing.MayExcuse(p)
		}
		released := func(run, attempt int) bool { return rules < 3 && (run+attempt)%3 == 0 }
		ignored := func(p mesh.ProviderID) bool { return rules >= 3 && p%3 == 0 }
		for seat := range n {
			seq := uint64(r.IntN(4) / 3)
			s := honest(r, layouts[seq], func(p int) float64 { return float64(p%5) / 50 })
			if r.IntN(5) < int(seed/3%4) {
				s = anything(r, layouts[seq])
			}
			reports := reportsOf(s)
			for i := range reports {
				reports[i].Catalog, reports[i].Layout, reports[i].Excused = seq, [2]Layout{1: layouts[1]}[seq], released
				reports[i].Ignored = [2]func(mesh.ProviderID) bool{1: ignored}[seq]
			}
			hearing.Record(seat, reports)
			for p := range mesh.ProviderID(providers) {
				_, ours := layouts[0].Span(p)
				first, theirs := layouts[seq].Span(p)
				if seq == 1 && ignored(p) {
					theirs = 0
				}
				counts[seat][p] = countSlowly(rules, s, first, min(ours, theirs), func(run, attempt int) bool { return p%2 == 0 && released(run, attempt) })
				counts[seat][p].missed += int64(slots * max(ours-theirs, 0))
			}
		}
		rows := freshRows(n, providers)
		gradeHearing(rules, hearing, rows, make([]Finding, providers))
		made := int64(n * slots * layouts[0].Total())
		for p, got := range rows.Providers {
			var seen []slowCount
			attended := 0
			for seat := range counts {
				c := counts[seat][p]
				if seen, made = append(seen, c), made-c.missed; 10*c.missed <= int64(slots*got.Runs) {
					attended++
				}
			}
			if want := slowRow(rules, got, seen, rows.Auditors); got != want {
				t.Fatalf("seed %d, provider %d:\n got %+v\nwant %+v", seed, p, got, want)
			}
			if counted := hearing.Attended(mesh.ProviderID(p)); got.Runs > 0 && counted != attended {
				t.Fatalf("seed %d, provider %d: %d auditors attended, want %d", seed, p, counted, attended)
			}
		}
		if hearing.Made() != uint64(made) {
			t.Fatalf("seed %d: %d planned challenges were made, want %d", seed, hearing.Made(), made)
		}
		for _, a := range rows.Auditors {
			if a.Weight < unit {
				demoted++
			}
		}
	}
	if demoted < 450 {
		t.Fatalf("only %d auditors were demoted, so the test proves little", demoted)
	}
}

// slowRow returns a new provider's row with its counts and score worked out again.
func slowRow(rules int, row verdict.ProviderRow, seen []slowCount, auditors []verdict.AuditorRow) verdict.ProviderRow {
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
	if row.Score = 0; !row.Unverified && (rules < 3 || !row.Disputed) && passes > 0 {
		row.Score = uint32(passes * unit / (passes + failures))
	}
	return row
}
