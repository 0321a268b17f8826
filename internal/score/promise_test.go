package score

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/judge"
	"github.com/auditmesh/auditmesh/internal/score/tally"
	"github.com/auditmesh/auditmesh/internal/score/v1to4"
)

const (
	slots = 10
	extra = 20
	unit  = verdict.Unit
)

type (
	Layout  = tally.Layout
	Report  = tally.Report
	Rows    = epoch.Rows
	Finding = epoch.Finding
)

// said is everything that one auditor reported: a result for each slot and run,
// with nil for a slot that has no batch.
type said [slots][]batch.Result

func freshRows(auditors, providers int) *Rows {
	rows := &Rows{Providers: make([]verdict.ProviderRow, providers), Auditors: make([]verdict.AuditorRow, auditors)}
	for seat := range rows.Auditors {
		rows.Auditors[seat].Trust = unit
	}
	return rows
}

func reportsOf(s said) (reports []Report) {
	var series batch.Series
	for slot, results := range s {
		if results != nil {
			packed := shorten(&series, 0, results)
			reports = append(reports, Report{Slot: mesh.Slot(slot), Results: &packed})
		}
	}
	return reports
}

// grade closes one epoch on rows, in which every provider holds 1,000 bytes.
func grade(rows *Rows, layout Layout, all []said) *Rows {
	return gradeUnder(NewestRules, rows, layout, all)
}

func newHearing(rules int, layout Layout, seats int) *tally.Hearing {
	setup := tally.Setup{Layout: layout, Seats: seats, Slots: slots, Extra: extra}
	if rules <= v1to4.Last {
		return v1to4.Versions[rules].NewHearing(setup)
	}
	return tally.NewHearing(setup)
}

func gradeHearing(rules int, hearing *tally.Hearing, rows *Rows, findings []Finding) {
	if rules <= v1to4.Last {
		v1to4.Versions[rules].Grade(hearing, rows, findings, 20)
	} else {
		r := judge.Hourly()
		r.Row = (&mesh.Params{Rules: uint64(rules)}).Row()
		r.Grade(hearing, rows, findings, 20)
	}
}

func gradeUnder(rules int, rows *Rows, layout Layout, all []said) *Rows {
	hearing := newHearing(rules, layout, len(all))
	for seat, s := range all {
		hearing.Record(seat, reportsOf(s))
		rows.Auditors[seat].Doubt = verdict.NoDoubt
	}
	findings := make([]Finding, len(rows.Providers))
	for p := range findings {
		findings[p].IntactBytes = 1000
	}
	gradeHearing(rules, hearing, rows, findings)
	return rows
}

// slowTally walks one auditor's runs of a provider challenge by challenge. It
// also counts the runs that rule 2 sees as ended.
func slowTally(s said, first, count int) (t Tally, ended int64) {
	c := countSlowly(NewestRules, s, first, count, func(int, int) bool { return false })
	return c.Tally(), c.ended
}

// slowAsPlanned counts some runs' planned challenges, and takes those not reported for passes.
func slowAsPlanned(s said, first, end int) (t Tally) {
	for run := first; run < end; run++ {
		for _, results := range s {
			if t.Challenges++; run < len(results) && results[run].Passes == 0 && results[run].End.Failed() {
				t.Failures++
				break
			}
		}
	}
	return t
}

// slowRule1 tries every choice of up to f auditors to disbelieve.
func slowRule1(tallies []Tally, f int) bool {
	for choice := range uint(1) << len(tallies) {
		var challenges, failures int64
		for seat, t := range tallies {
			if choice>>seat&1 == 0 {
				challenges += t.Challenges
				failures += t.Failures
			}
		}
		if bits.OnesCount(choice) <= f && failures > 0 && 10*failures >= challenges {
			return true
		}
	}
	return false
}

// honest reports on providers that each drop a given share of challenges.
func honest(r *rand.Rand, layout Layout, drop func(p int) float64) (s said) {
	for slot := range s {
		s[slot] = make([]batch.Result, layout.Total())
	}
	for p := range layout.Providers() {
		for run := layout[p]; run < layout[p+1]; run++ {
			for slot := range s {
				if r.Float64() < drop(p) {
					s[slot][run].End = mesh.NoAnswer
					break
				}
				s[slot][run] = batch.Passed
			}
		}
	}
	return s
}

// anything is any valid report at all: missing slots, the wrong number of runs,
// made-up passes, and failures after failures.
func anything(r *rand.Rand, layout Layout) (s said) {
	failChance, most := []float64{0, 0.03, 0.3, 1}[r.IntN(4)], []int{0, 1, 3, batch.MaxPasses}[r.IntN(4)]
	for slot := range s {
		if r.IntN(8) == 0 {
			continue
		}
		runs := layout.Total()
		if r.IntN(8) == 0 {
			runs = r.IntN(runs + 3)
		}
		s[slot] = make([]batch.Result, runs)
		for run := range runs {
			s[slot][run].Passes = uint8(r.IntN(most + 1))
			if r.Float64() < failChance {
				s[slot][run].End = mesh.NoAnswer + mesh.Outcome(r.IntN(2))
			}
		}
	}
	return s
}

// smallMesh draws 4 to 11 auditors, of whom the first f or fewer say anything.
// Provider 0 is perfect and the rest are near the line.
func smallMesh(seed uint64) (layout Layout, all []said, liars int) {
	r := rand.New(rand.NewPCG(seed, 1))
	n := 4 + r.IntN(8)
	liars = max(mesh.Faulty(n)-r.IntN(3)/2, 0)
	layout = tally.NewLayout(8, func(mesh.ProviderID) int { return 1 + r.IntN(3) })
	for seat := range n {
		if seat < liars {
			all = append(all, anything(r, layout))
		} else {
			all = append(all, honest(r, layout, func(p int) float64 { return float64(p) * 0.02 }))
		}
	}
	return layout, all, liars
}

// servedPart returns the most that a failed row may be paid, among equals. That is nothing, unless it is disputed under rules that pay for what was seen.
func servedPart(rows *Rows, p int) uint64 {
	if rows.Seen == nil || !rows.Providers[p].Disputed {
		return 0
	}
	return (rows.Seen.Budget/uint64(len(rows.Providers)) + 1) * uint64(rows.Earned[mesh.ProviderID(p)].Served) / unit
}

// isKeptWhole reports whether a row that is not verified loses nothing by that, among equals. Rules 6 hold its pay. Later ones pay
// it in full for the slots that were seen, and leave the budget of the others to be spread.
func isKeptWhole(rows *Rows, p int) bool {
	row := &rows.Providers[p]
	if rows.Seen == nil {
		return row.Share == 0 && rows.Held[p] > 0
	}
	return arith.Distance(row.Share, rows.Seen.Budget/uint64(len(rows.Providers))) <= 1 && rows.Seen.Budget+rows.Seen.Unseen == verdict.Whole*8/10 && rows.Held[p] == 0
}

func TestPromise4BadProvidersFail(t *testing.T) {
	fromRules3(t, func(t *testing.T, grade grader) {
		bad := 0
		for seed := range uint64(2000) {
			layout, all, liars := smallMesh(seed)
			rows := grade(freshRows(len(all), 8), layout, all)
			for p, row := range rows.Providers {
				var challenges, failures int64
				for _, s := range all[liars:] {
					tally, _ := slowTally(s, layout[p], layout[p+1]-layout[p])
					challenges, failures = challenges+tally.Challenges, failures+tally.Failures
				}
				if 10*failures >= challenges {
					bad++
					if !row.Standing.Failed() || row.Share > servedPart(rows, p) {
						t.Fatalf("seed %d: failed %d of %d honest challenges, yet has the row %+v", seed, failures, challenges, row)
					}
				}
			}
		}
		if bad < 1000 {
			t.Fatalf("only %d providers reached the line, so the test proves little", bad)
		}
	})
}

func TestPromise6GoodProvidersPass(t *testing.T) {
	fromRules3(t, func(t *testing.T, grade grader) {
		for seed := range uint64(2000) {
			layout, all, _ := smallMesh(seed)
			if row := grade(freshRows(len(all), 8), layout, all).Providers[0]; !row.Standing.Passes() || row.Share == 0 {
				t.Fatalf("seed %d: a perfect provider has the row %+v", seed, row)
			}
		}
	})
}

// The worst that f liars can do is to fail every run at its first challenge.
func TestPromise6HoldsAtEveryRosterSize(t *testing.T) {
	fromRules3(t, func(t *testing.T, grade grader) {
		layout := Layout{0, 1}
		good := honest(rand.New(rand.NewPCG(0, 0)), layout, func(int) float64 { return 0 })
		slander := honest(rand.New(rand.NewPCG(0, 0)), layout, func(int) float64 { return 1 })
		for _, n := range []int{4, 5, 6, 7, 8, 9, 10, 31, 100, 298, 299, 300, 301, 1000} {
			all := make([]said, n)
			for seat := range all {
				if all[seat] = good; seat < mesh.Faulty(n) {
					all[seat] = slander
				}
			}
			if row := grade(freshRows(n, 1), layout, all).Providers[0]; !row.Standing.Passes() || int(row.Accusers) != mesh.Faulty(n) {
				t.Errorf("%d auditors: a perfect provider has the row %+v", n, row)
			}
		}
	})
}

// slowCutOff returns, by seat, who accuses over three-quarters of the providers
// that more than f auditors asked without a failure, or met silence from over a
// tenth of them (or of all, unless a quorum reached one) while it was away. Either takes at least two.
func slowCutOff(layout Layout, all []said) []bool {
	var reached, audited []int
	mostClean := 0
	accused := make([]int, len(all))
	for p := range layout.Providers() {
		clean, accusers := 0, []int{}
		for seat, s := range all {
			if tally, _ := slowTally(s, layout[p], layout[p+1]-layout[p]); tally.Failures > 0 {
				accusers = append(accusers, seat)
			} else if tally.Challenges > 0 {
				clean++
			}
		}
		if layout[p+1] > layout[p] {
			audited = append(audited, p)
		}
		if mostClean = max(mostClean, clean); clean > mesh.Faulty(len(all)) {
			reached = append(reached, p)
			for _, seat := range accusers {
				accused[seat]++
			}
		}
	}
	cutOff := make([]bool, len(all))
	for seat, count := range accused {
		cutOff[seat] = count >= 2 && float64(count) > 0.75*float64(len(reached))
		among := audited
		if 3*mostClean > 2*len(all) {
			among = reached
		}
		silent := slowSilentOnReturn(layout, all[seat], among)
		cutOff[seat] = cutOff[seat] || silent >= 2 && float64(silent) > 0.1*float64(len(among))
	}
	return cutOff
}

func slowSilentOnReturn(layout Layout, s said, among []int) (silent int) {
	met, _ := slowSilentAway(layout, s)
	for _, p := range among {
		if slices.Contains(met[layout[p]:layout[p+1]], true) {
			silent++
		}
	}
	return silent
}

// slowSilentAway returns the runs that ended in silence while their auditor was away,
// and whether it asked at least half of all runs.
func slowSilentAway(layout Layout, s said) (silent []bool, askedHalf bool) {
	away, ended, met := false, make([]bool, layout.Total()), make([]bool, layout.Total())
	asked, mostUnasked, missing := map[int]bool{}, 0, false
	for _, results := range s {
		if results == nil {
			away, missing = true, true
			continue
		}
		unasked, passed, silences := 0, false, []int{}
		for run := range ended {
			var result batch.Result
			if run < len(results) {
				result = results[run]
			}
			switch {
			case ended[run]:
				continue
			case result.Passes > 0:
				passed = true
			case result.End == mesh.NoAnswer:
				silences = append(silences, run)
			case result.End == mesh.NotAsked:
				unasked++
			}
			if ended[run] = result.End.Failed(); result.Challenges() > 0 {
				asked[run] = true
			}
		}
		isBreak := float64(unasked) > float64(len(ended))/10
		mostUnasked = max(mostUnasked, unasked)
		for _, run := range silences {
			met[run] = away || isBreak
		}
		away = isBreak || away && !passed
	}
	if runs, never := float64(len(ended)), len(ended)-len(asked); !missing && float64(mostUnasked-never) <= runs/10 && float64(never) <= runs/2 {
		clear(met)
	}
	return met, 2*len(asked) >= len(ended)
}

func FuzzStandingMatchesBruteForce(f *testing.F) {
	const calmSeeds, blockedSeeds = 500, 700
	for seed := range uint64(1000) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		layout, all, _ := smallMesh(seed)
		r := rand.New(rand.NewPCG(seed, 2))
		for range r.IntN(len(all)) { // The rule is defined with any number of liars.
			all[r.IntN(len(all))] = anything(r, layout)
		}
		if seed >= calmSeeds && seed%2 == 0 { // Providers that nobody singles out take a shorter path.
			dead := r.IntN(8)
			for seat := range all {
				all[seat] = steady(layout, dead, r.IntN(16))
			}
		}
		if seed >= blockedSeeds && seed%3 > 0 {
			blockMost(r, all)
		}
		faulty := mesh.Faulty(len(all))
		rows, released := gradeUnder(4, freshRows(len(all), 8), layout, all), gradeUnder(3, freshRows(len(all), 8), layout, all)
		fifth, sixth := gradeUnder(5, freshRows(len(all), 8), layout, all), gradeUnder(6, freshRows(len(all), 8), layout, all)
		newest := grade(freshRows(len(all), 8), layout, all)
		cutOff, blocked := slowCutOff(layout, all), slowBlocked(layout, all, rows.Providers)
		if want := len(slices.DeleteFunc(slices.Clone(cutOff), func(c bool) bool { return !c })); len(rows.Coverage.CutOff) != want || len(released.Coverage.CutOff) != want {
			t.Fatalf("%d auditors are cut off, and %d under rules 3, want %d", len(rows.Coverage.CutOff), len(released.Coverage.CutOff), want)
		}
		for p, row := range rows.Providers {
			var tallies, asPlanned []Tally
			var ended, challenges, failures, reporters, accusers, notLate, provers, proversNow int64
			for seat, s := range all {
				tally, e := slowTally(s, layout[p], layout[p+1]-layout[p])
				tallies, asPlanned = append(tallies, tally), append(asPlanned, slowAsPlanned(s, layout[p], layout[p+1]))
				ended, challenges, failures = ended+e, challenges+tally.Challenges, failures+tally.Failures
				if reporters += min(tally.Challenges, 1); !cutOff[seat] {
					accusers += min(tally.Failures, 1)
					silent, askedHalf := slowSilentAway(layout, s)
					stillLate := slowStillLate(s, silent, layout[p], layout[p+1])
					wasLate := int64(len(slices.DeleteFunc(slices.Clone(silent[layout[p]:layout[p+1]]), func(met bool) bool { return !met })))
					if !blocked(seat, p) && (!askedHalf || 2*stillLate <= tally.Failures || stillLate < wasLate) {
						proversNow += min(e, 1)
					}
					away := slices.DeleteFunc(silent[layout[p]:layout[p+1]], func(met bool) bool { return !met })
					if !askedHalf || 2*int64(len(away)) <= tally.Failures {
						notLate += min(tally.Failures, 1)
						if !blocked(seat, p) {
							provers += min(e, 1)
						}
					}
				}
			}
			want := verdict.Unproven
			switch {
			case int(reporters) <= faulty:
			case slowRule1(tallies, faulty):
				want = verdict.FailedRate
			case float64(ended)/float64(len(all)*(layout[p+1]-layout[p])) > 0.45:
				want = verdict.FailedRuns
			default:
				want = verdict.Passing
			}
			if row.Standing != want || row.Challenges != uint64(challenges) || row.Silences+row.BadData != uint64(failures) ||
				row.EndedRuns != uint64(ended) || row.Disputed != (want.Failed() && int(notLate) <= faulty) ||
				released.Providers[p].Challenges != row.Challenges || released.Providers[p].EndedRuns != row.EndedRuns ||
				released.Providers[p].Silences+released.Providers[p].BadData != uint64(failures) ||
				released.Providers[p].Standing != want || released.Providers[p].Disputed != (want.Failed() && int(accusers) <= faulty) {
				t.Fatalf("provider %d: want %v from %v with %d runs ended, got %+v", p, want, tallies, ended, row)
			}
			failsAsPlanned := slowRule1(asPlanned, faulty) || float64(ended)/float64(row.PlannedRuns) > 0.45
			if got := fifth.Providers[p]; got.Standing != want || got.Challenges != row.Challenges || got.EndedRuns != row.EndedRuns ||
				got.Disputed != (want.Failed() && (!failsAsPlanned || int(provers) <= faulty)) {
				t.Fatalf("provider %d: the planned challenges are %v, and rules 5 give %+v", p, asPlanned, got)
			}
			if got := sixth.Providers[p]; got.Standing != want || got.Challenges != row.Challenges || got.EndedRuns != row.EndedRuns ||
				got.Disputed != (want.Failed() && (!failsAsPlanned || int(proversNow) <= faulty || row.BadData == 0 && slowOnSmallSide(layout, all, asPlanned))) {
				t.Fatalf("provider %d: the planned challenges are %v, and rules 6 give %+v", p, asPlanned, got)
			}
			restsOnCutOff := slices.Contains(cutOff, true) && !slowFailsWithout(cutOff, asPlanned, layout[p+1]-layout[p], faulty)
			if got := newest.Providers[p]; got.Standing != want || got.Challenges != row.Challenges || got.EndedRuns != row.EndedRuns ||
				got.Disputed != (sixth.Providers[p].Disputed || want.Failed() && restsOnCutOff) {
				t.Fatalf("provider %d: the planned challenges are %v, and the newest rules give %+v", p, asPlanned, got)
			}
		}
	})
}

// slowFailsWithout applies rules 1 and 2 to the planned challenges of the auditors that are not cut off.
func slowFailsWithout(cutOff []bool, asPlanned []Tally, runs, f int) bool {
	var kept []Tally
	var ended int64
	for seat, planned := range asPlanned {
		if !cutOff[seat] {
			kept, ended = append(kept, planned), ended+planned.Failures
		}
	}
	return slowRule1(kept, f) || float64(ended) > 0.45*float64(runs*len(kept))
}

// fromRules6 runs a test under the last rules that hold pay, and all later ones.
func fromRules6(t *testing.T, test func(*testing.T, grader)) { underRules(t, 6, test) }

func TestTooFewReportsKeepTheLastStanding(t *testing.T) {
	fromRules3(t, func(t *testing.T, grade grader) {
		r, layout := rand.New(rand.NewPCG(1, 1)), Layout{0, 1, 2}
		all := make([]said, 7)
		for seat := range all {
			all[seat] = honest(r, layout, func(p int) float64 { return float64(p) })
		}
		rows := grade(freshRows(7, 2), layout, all)

		// Only two auditors report, and both say that all is well.
		clear(all)
		all[0] = honest(r, layout, func(int) float64 { return 0 })
		all[1] = all[0]
		good, dead := grade(rows, layout, all).Providers[0], rows.Providers[1]
		if !good.Unverified || !good.Standing.Passes() || good.Score != unit {
			t.Errorf("the good provider has the row %+v", good)
		}
		if !dead.Unverified || !dead.Standing.Failed() || dead.FailedEpochs != 1 || dead.Score != 0 {
			t.Errorf("the dead provider has the row %+v", dead)
		}
		if row := grade(freshRows(7, 2), layout, all).Providers[0]; row.Standing != verdict.Unproven || row.Share != 0 {
			t.Errorf("a new provider has the row %+v", row)
		}
	})
}

func TestOnlyContestFailuresEscapeRule2(t *testing.T) {
	fromRules3(t, func(t *testing.T, grade grader) {
		layout := Layout{0, 1, 2}
		s := honest(rand.New(rand.NewPCG(1, 1)), layout, func(int) float64 { return 0 })
		s[slots-1] = []batch.Result{{End: mesh.NoAnswer}, {Passes: 9, End: mesh.NoAnswer}}
		clean := honest(rand.New(rand.NewPCG(1, 1)), layout, func(int) float64 { return 0 })
		rows := grade(freshRows(7, 2), layout, []said{s, s, s, s, clean, clean, clean})
		if late, contested := rows.Providers[0], rows.Providers[1]; late.Standing != verdict.FailedRuns || !contested.Standing.Passes() {
			t.Errorf("an outage in the last slot gives %v, and failures in a contest give %v", late.Standing, contested.Standing)
		}
	})
}

type grader func(*Rows, Layout, []said) *Rows

// fromRules3 runs a test under rules 3 and all later ones.
func fromRules3(t *testing.T, test func(*testing.T, grader)) { underRules(t, 3, test) }

func underRules(t *testing.T, first int, test func(*testing.T, grader)) {
	for version := first; version <= NewestRules; version++ {
		t.Run(fmt.Sprint("rules ", version), func(t *testing.T) {
			test(t, func(rows *Rows, layout Layout, all []said) *Rows {
				return gradeUnder(version, rows, layout, all)
			})
		})
	}
}
