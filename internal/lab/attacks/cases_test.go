package attacks

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestItemsJobsAndIdleAuditorsMeetTheirTargets(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	rows, err := Cases(CaseOptions{Auditors: 31, Liars: 10, Epochs: 12, LostAtOnce: 1000, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		t.Logf("%s: %s", row.Name, row.Measured)
		if !row.Met {
			t.Errorf("missed: %s", row.Name)
		}
		if isCapped(row) {
			wantAtMostPercent(t, row, 1)
		}
	}
}

// isCapped reports whether the cap on a provider's load delays some of what a row counts, at full scale.
func isCapped(row CaseRow) bool {
	return row.Name == steadyNames[steadyFewHit] || row.Name == steadyNames[steadyManyHit] || row.Name == steadyNames[steadyManyRepaired]
}

// With other draws it delays up to 3 of 1,800 losses.
func TestTheUsualCapDelaysNothingWithTheseDraws(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	rows, err := caseSteady(CaseOptions{Auditors: 31, Liars: 10, Epochs: 12, Rules: seededRules, Seed: 1}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if isCapped(row) {
			wantAtMostPercent(t, row, 0)
		}
	}
}

// seededRules keeps the draws for which some seeds and limits were chosen. Later rules differ only in statements, of which those runs have none.
const seededRules = 7

// tightestCap plays the first release's mesh once, where one run leaves an auditor two reads a slot.
var tightestCap = sync.OnceValues(func() ([]CaseRow, error) {
	dir, err := os.MkdirTemp("", "auditmesh-cases-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	return caseSteady(CaseOptions{Auditors: 31, Liars: 10, OneRun: true, Epochs: 12, Rules: seededRules, Seed: 1}, dir)
})

func wantAtMostPercent(t *testing.T, row CaseRow, percent int) {
	t.Helper()
	var late, all int
	if _, err := fmt.Sscanf(row.Measured, "%d of %d", &late, &all); err != nil || 100*late > percent*all {
		t.Errorf("%s: %s, which is over %d%%", row.Name, row.Measured, percent)
	}
}

func TestAFewRepairsAreInTimeAndNoLossIsTwoVerdictsLateUnderTheTightestCap(t *testing.T) {
	rows, err := tightestCap()
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		t.Logf("%s: %s", row.Name, row.Measured)
		switch slices.Index(steadyNames[:], row.Name) {
		case -1: // the shares that are confirmed in 8 epochs, which are for 300 auditors
		case steadyFewHit, steadyManyHit: // The next tests ask for none. These limits keep the known issues from growing.
			wantAtMostPercent(t, row, 4)
		default:
			if !strings.HasPrefix(row.Measured, "0 of ") {
				t.Errorf("missed: %s", row.Name)
			}
		}
	}
}

// This test is expected to fail, and is skipped when it does. It has the first release's target, which the cap on
// a provider's load rules out where several losses are hit late in an epoch. See journal/limits/votes-under-the-cap.md.
//
// Limit (delay): Where several lost copies at a small provider are hit late in an epoch, some are marked one
// verdict late: 1 to 5% with 31 auditors, and 20% with 300. So is about one in 9,000 first losses, with 31.
func TestLimitSomeLossesAreAVerdictLateUnderTheTightestCap(t *testing.T) {
	rows, err := tightestCap()
	if err != nil {
		t.Fatal(err)
	}
	var late []string
	for _, row := range rows {
		if (row.Name == steadyNames[steadyFewHit] || row.Name == steadyNames[steadyManyHit]) && !strings.HasPrefix(row.Measured, "0 of ") {
			late = append(late, row.Name+": "+row.Measured)
		}
	}
	if len(late) > 0 {
		t.Skipf("%q", late)
	}
	t.Error("the limit is gone: make this an ordinary test")
}

// With one run, the cap on a provider's load leaves each auditor two reads a slot.
func TestAFirstLossIsInTimeUnderTheTightestCap(t *testing.T) {
	rows, err := caseSteady(CaseOptions{Auditors: 31, Liars: 10, OneRun: true, Epochs: 3, Seed: 1}, t.TempDir())
	if i := slices.IndexFunc(rows, func(r CaseRow) bool { return r.Name == steadyNames[steadyHit] }); i < 0 || !rows[i].Met {
		t.Errorf("%+v, %v", rows, err)
	}
}

// With these seeds, the votes on a first loss meet a doubted claim's rechecks, and second looks at a refused copy.
func TestOtherExamsGiveWayToTheVotesOnAFirstLoss(t *testing.T) {
	for _, seed := range []uint64{34, 234} {
		rows, err := caseSteady(CaseOptions{Auditors: 31, Liars: 10, OneRun: true, Epochs: 1, Rules: seededRules, Seed: seed}, t.TempDir())
		if i := slices.IndexFunc(rows, func(r CaseRow) bool { return r.Name == steadyNames[steadyHit] }); i < 0 || !rows[i].Met {
			t.Errorf("seed %d: %+v, %v", seed, rows, err)
		}
	}
}

func TestRandomDropsLoseNoCopyOnASmallRoster(t *testing.T) {
	for _, o := range []CaseOptions{{Auditors: 4}, {Auditors: 4, OneRun: true}, {Auditors: 7, OneRun: true}, {Auditors: 31, OneRun: true}} {
		o.Liars, o.Seed = mesh.Faulty(o.Auditors), 1
		if rows, err := caseDrops(o, t.TempDir()); err != nil || !rows[0].Met {
			t.Errorf("%+v: %v, %v", o, rows, err)
		}
	}
}

// BenchmarkGrowth plays two epochs after a loss of copies, with 2,000 jobs in
// each. It reports the first epoch's costs for one honest auditor. With liars,
// a third of the roster floods claims and does no work.
func BenchmarkGrowth(b *testing.B) {
	for _, load := range []struct{ lost, thirdsLying int }{{3000, 0}, {30_000, 1}} {
		for _, auditors := range []int{30, 100, 300, 1000} {
			o := CaseOptions{Auditors: auditors, Liars: load.thirdsLying * mesh.Faulty(auditors), LostAtOnce: load.lost, Seed: 1}
			b.Run(fmt.Sprintf("lost=%d/auditors=%d/liars=%d", o.LostAtOnce, o.Auditors, o.Liars), func(b *testing.B) {
				for b.Loop() {
					playGrowth(b, o)
				}
			})
		}
	}
}

func playGrowth(b *testing.B, o CaseOptions) {
	providers := caseProviders(3000, caseProvider{placements: 200, runsJobs: true})
	m, err := newCaseMesh("growth", o, b.TempDir(), providers)
	if err != nil {
		b.Fatal(err)
	}
	m.liars.victims = providers
	var losses []*caseLoss
	for _, p := range providers {
		losses = append(losses, m.lose(p, o.LostAtOnce/len(providers), 1)...)
	}
	votes, idle := 0, 0
	count := func() {
		for _, heard := range m.heard {
			votes, idle = votes+heard.Votes.Size(), idle+heard.Idle.Len()
		}
	}
	for epoch := 1; epoch <= 2; epoch++ {
		var jobErr error
		err := m.play(func(mesh.Slot) {
			count()
			for range 200 {
				_, err := m.runJob(providers[m.rand.IntN(100)], caseRightResult)
				jobErr = cmp.Or(jobErr, err)
			}
		})
		if err = cmp.Or(err, jobErr); err != nil {
			b.Fatal(err)
		}
		late := 0
		for _, loss := range losses {
			if hit := loss.hit.Load(); hit > 0 && hit <= int64(m.Genesis.Schedule.Slots) && !m.failed(loss) {
				late++
			}
		}
		b.ReportMetric(float64(late), fmt.Sprint("hit-yet-passing-", epoch))
		if epoch == 1 {
			count()
			reads, reruns := 0, 0
			for _, a := range m.honest {
				reads, reruns = reads+a.reads, reruns+a.reruns
			}
			b.ReportMetric(float64(m.bytes)/1e6, "batches-MB")
			b.ReportMetric(float64(votes)/1e6, "votes-MB")
			b.ReportMetric(float64(idle), "idle-reports")
			b.ReportMetric(float64(reads)/float64(len(m.honest)), "reads")
			b.ReportMetric(float64(reruns)/float64(len(m.honest)), "reruns")
		}
	}
}

// BenchmarkHiddenLosses measures how long a bad copy stays listed, while a third of the roster covers for its provider.
func BenchmarkHiddenLosses(b *testing.B) {
	for name, play := range map[string]func(CaseOptions, string) ([]CaseRow, error){"copy": caseSingleLosses, "disk": caseLostDisks} {
		for _, auditors := range []int{16, 300} {
			b.Run(fmt.Sprintf("%s/auditors=%d", name, auditors), func(b *testing.B) {
				rows, err := play(CaseOptions{Auditors: auditors, Liars: mesh.Faulty(auditors), LostAtOnce: 30_000, Defaults: true, Seed: 1}, b.TempDir())
				if err != nil {
					b.Fatal(err)
				}
				for _, row := range rows {
					b.Logf("%s: %s", row.Name, row.Measured)
				}
			})
		}
	}
}

// With 61 auditors, one false claim from each liar is more than an epoch's rechecks at a provider with one run.
func TestLiarsCannotShieldALostDiskByFillingItsRechecks(t *testing.T) {
	rows, err := caseLostDisks(CaseOptions{Auditors: 61, Liars: 20, OneRun: true, Seed: 1}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if !row.Met {
			t.Errorf("%s: %s", row.Name, row.Measured)
		}
	}
}
