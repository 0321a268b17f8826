package judge

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// signedJobs returns some records, whose countersignatures depend on a client's secret.
func signedJobs(secret any, count int) (records []job.Record) {
	for i := range count {
		rec := job.Record{Job: job.Job{Nonce: [4]byte{byte(i)}}}
		sum := mesh.Sum("test signature", fmt.Append(nil, secret, i))
		copy(rec.ClientSignature[:], sum[:])
		records = append(records, rec)
	}
	return records
}

func drawSigned(seeds []challenge.Seed, earlier int, records []job.Record) []int {
	return DrawByCountersignature(DrawingSeeds(slices.Clone(seeds), drawSeats), uint32(earlier), records)
}

// The liars own both draws, and know the jobs. They lack only the signatures, which come after the results.
func TestLiarsCannotTellACheatWhichHeldJobsWillBeDrawn(t *testing.T) {
	const jobs, verdicts = 100, 2000
	var told, right int
	for epoch := range verdicts {
		seeds, _ := epochOf(0, epoch, 0)
		own := DrawingSeeds(slices.Clone(seeds[:drawLiars]), drawSeats)
		if scaled(own[1], drawSeats) > 1 {
			continue
		}
		told++
		foretold := drawSigned(own, 0, signedJobs("a guess", jobs))
		if !slices.ContainsFunc(drawSigned(seeds, 0, signedJobs(epoch, jobs)), func(at int) bool { return !slices.Contains(foretold, at) }) {
			right++
		}
	}
	if t.Logf("in %d verdicts they foretell the draw %d times, and %d times rightly", verdicts, told, right); told < 100 || 20*right > told {
		t.Fail()
	}
}

// The cheat knows the seeds, and sees each countersignature before its next job. It does jobs right until one
// of those is sure to be drawn, and then cheats on the rest if so many are left that this could pay.
func TestACheatThatKnowsTheSeedsGainsLittleByWatchingItsLots(t *testing.T) {
	const jobs, runs = 50, 4000
	var paid, worked int
	for run := range runs {
		seeds, _ := epochOf(run, 0, 0)
		records, right := signedJobs(run, jobs), jobs
		for done := range jobs / 5 {
			if len(drawSigned(seeds, jobs-1, records[done:done+1])) > 0 {
				right = done + 1
				break
			}
		}
		worked += right
		if slices.Max(drawSigned(seeds, 0, records)) < right {
			paid += jobs
		}
	}
	if t.Logf("it does %d jobs, and is paid for %d", worked, paid); 100*paid > 105*worked {
		t.Fail()
	}
}

func TestWrongResultsLowerTheHeldPayWhenCountersignaturesDraw(t *testing.T) {
	const epochs, jobs, runs = 20, 10, 2000
	tenths := map[string]func(n int) bool{
		"every tenth": func(n int) bool { return n%10 == 3 },
		"the first":   func(n int) bool { return n < epochs*jobs/10 },
		"the last":    func(n int) bool { return n >= epochs*jobs*9/10 },
	}
	freed, holds := map[string]int{}, 0
	for run := range runs {
		var drawn []int
		for epoch := range epochs {
			seeds, _ := epochOf(run, epoch, 0)
			for _, at := range drawSigned(seeds, epoch*jobs, signedJobs([2]int{run, epoch}, jobs)) {
				drawn = append(drawn, epoch*jobs+at)
			}
		}
		holds += len(drawn)
		for name, isWrong := range tenths {
			if !slices.ContainsFunc(drawn, isWrong) {
				freed[name]++
			}
		}
	}
	t.Logf("with 90%% of results right, pay is freed in %v of %d runs, after %d holds", freed, runs, holds)
	for name := range tenths {
		if freed[name] > runs*85/100 || holds > 8*runs {
			t.Error(name)
		}
	}
}

func TestLiarsThatKeepBatchesBackDoNotMakeWrongResultsPayWhenCountersignaturesDraw(t *testing.T) {
	const jobs, runs = 10, 1000
	freed := map[int]int{1: 0, 5: 0, 9: 0, 10: 0} // by the number of wrong results
	for run := range runs {
		seeds, _ := epochOf(run, 0, 0)
		records, best := signedJobs(run, jobs), 0
		for shown := range setsOfBatches(seeds) {
			best = max(best, slices.Min(drawSigned(shown, 0, records)))
		}
		for wrong := range freed {
			if best >= wrong {
				freed[wrong]++
			}
		}
	}
	for wrong, times := range freed {
		if t.Logf("with %d of %d results wrong, pay is freed in %d of %d runs", wrong, jobs, times, runs); times*jobs > runs*(jobs-wrong) {
			t.Fail()
		}
	}
}

// A verdict is a whole epoch late, so liars know the seeds of its draw before its input set is agreed.
// They try every set of their batches, and leave out each wrong record that is drawn, if all its three auditors lie.
func TestLiarsThatKnowTheSeedsOfALateVerdictDoNotMakeWrongResultsPayWhenCountersignaturesDraw(t *testing.T) {
	const jobs, runs = 10, 1000
	for _, wrong := range []int{1, 5, 9} {
		paid, r := 0, rand.New(rand.NewPCG(1, 1))
		for run := range runs {
			seeds, _ := epochOf(run, 0, 0)
			records, theirs, best := signedJobs(run, jobs), make([]bool, jobs), 0
			for i := range theirs {
				theirs[i] = slices.Max(r.Perm(drawSeats)[:3]) < drawLiars
			}
			for shown := range setsOfBatches(seeds) {
				left := slices.Clone(records)
				first := slices.Min(drawSigned(shown, 0, left))
				for n := left[first].Nonce[0]; int(n) < wrong && theirs[n]; n = left[first].Nonce[0] {
					left = slices.Delete(left, first, first+1)
					first = slices.Min(drawSigned(shown, 0, left))
				}
				if int(left[first].Nonce[0]) >= wrong {
					best = max(best, len(left))
				}
			}
			paid += best
		}
		if t.Logf("with %d of %d results wrong, %d jobs are paid in %d runs", wrong, jobs, paid, runs); paid > runs*(jobs-wrong) {
			t.Fail()
		}
	}
}

// setsOfBatches yields the honest seeds with each set of the liars'.
func setsOfBatches(seeds []challenge.Seed) iter.Seq[[]challenge.Seed] {
	return func(yield func([]challenge.Seed) bool) {
		for sent := range 1 << drawLiars {
			shown := slices.Clone(seeds[drawLiars:])
			for liar := range drawLiars {
				if sent>>liar&1 != 0 {
					shown = append(shown, seeds[liar])
				}
			}
			if !yield(shown) {
				return
			}
		}
	}
}
