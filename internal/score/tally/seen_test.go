package tally

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// shares returns so many auditors' shares of nothing, and so many of everything.
func shares(none, all int) []uint32 {
	return append(slices.Repeat([]uint32{verdict.Unit}, all), make([]uint32, none)...)
}

func TestPromise6NoChoiceOfFLiarsMovesTheMeanOutsideTheHonestShares(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 7))
		f := r.IntN(10)
		honest := make([]uint32, f+1+r.IntN(f+2))
		for i := range honest {
			honest[i] = 400_000 + r.Uint32N(200_000)
		}
		all := slices.Concat(honest, shares(r.IntN(f+1), f)[:f])
		if r.IntN(2) == 0 {
			all = slices.Concat(honest, shares(f, 0))
		}
		if mean := TrimmedMean(all, f); mean < slices.Min(honest) || mean > slices.Max(honest) {
			t.Fatalf("seed %d: the mean of %v is %d", seed, all, mean)
		}
	}
}

func TestTheMeanOfFewReports(t *testing.T) {
	for name, c := range map[string]struct {
		shares []uint32
		want   uint32
	}{
		"only liars":                       {shares(0, 99), 0},
		"slanderers and one honest report": {shares(99, 1), verdict.Unit},
		"slanderers and as many missing":   {shares(99, 102), verdict.Unit},
		"a dead provider that liars cover": {shares(100, 99), 0},
		"half of all":                      {shares(150, 150), verdict.Unit / 2},
	} {
		if got := TrimmedMean(c.shares, 99); got != c.want {
			t.Errorf("%s: the mean is %d", name, got)
		}
	}
}

// A perfect provider that 99 auditors slander has the same reports.
//
// Limit (reports): While a third of the auditors are missing and the verdict cannot verify a provider, a few honest reports decide its pay.
// With 201 reports of 300, one that `f` liars cover for earns all of it by serving three honest auditors. With over 101 honest auditors missing, it need serve none.
func TestLimitFewHonestReportsDecideThePayOfALiarsFriend(t *testing.T) {
	three, none := TrimmedMean(shares(99, 99+3), 99), TrimmedMean(shares(99, 99), 99)
	knownbug.Expect(t, three == verdict.Unit && none == verdict.Unit, "it earns %d by serving three, and %d by serving none", three, none)
}

func TestAnswersAreThoseOfAWalkThroughEveryChallenge(t *testing.T) {
	const seats, slots = 4, 10
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 8))
		layout := NewLayout(1+r.IntN(60), func(mesh.ProviderID) int { return r.IntN(5) })
		hearing := NewHearing(Setup{Layout: layout, Seats: seats, Slots: slots})
		var asked, right [seats][]int
		for seat := range seats {
			var reports []Report
			reports, asked[seat], right[seat] = randomReports(r, layout.Total(), slots)
			hearing.Record(seat, reports)
		}
		answers := hearing.Answers(nil)
		for seat := range seats {
			for run := range layout.Total() {
				var a, b [1]int
				answers.bySeat[seat].over([]ownedRuns{{tile: int32(run / tileRuns), bits: 1 << (run % tileRuns)}}, a[:], b[:])
				if a[0] != asked[seat][run] || b[0] != right[seat][run] {
					t.Fatalf("seed %d: run %d of seat %d has %d right of %d, and not %d of %d", seed, run, seat, b, a, right[seat][run], asked[seat][run])
				}
			}
		}
	}
}

// randomReports makes up an auditor that says anything in both fields, and counts what that comes to.
func randomReports(r *rand.Rand, runs, slots int) (reports []Report, asked, right []int) {
	anything := []batch.Result{{}, batch.Passed, batch.Passed, batch.Passed, batch.Passed, {Passes: 2, End: mesh.NoAnswer}, {End: mesh.BadData}}
	asked, right = make([]int, runs), make([]int, runs)
	ended, series := make([]bool, runs), new(batch.Series)
	for slot := range slots {
		if r.IntN(8) == 0 {
			continue
		}
		first, later := make([]batch.Result, runs), make([]batch.Result, runs)
		for run := range runs {
			first[run], later[run] = anything[r.IntN(len(anything))], anything[r.IntN(len(anything))]
			counts := first[run]
			if ended[run] || counts.Challenges() == 0 {
				counts = later[run]
			}
			asked[run] += min(counts.Challenges(), 1)
			right[run] += min(int(counts.Passes), 1)
			ended[run] = ended[run] || first[run].End.Failed()
		}
		results := series.Shorten(0, batch.Compress(first))
		series.Next(0, &results)
		reports = append(reports, Report{Slot: mesh.Slot(slot), Results: &results, Later: func() (batch.Results, bool) { return batch.Compress(later), true }})
	}
	return reports, asked, right
}
