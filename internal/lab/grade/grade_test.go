package grade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	judged "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// gradeWith grades the judge's own simulated run, with more entries in its logs.
func gradeWith(t *testing.T, entries func(mesh.Schedule) []record.Entry) *Report {
	t.Helper()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("../../../history/check/testdata/simulated")); err != nil {
		t.Fatal(err)
	}
	start := must(format.ParseGenesis(must(judged.Load(dir))[0].Run.Genesis)).Start(1)
	w, log := world.New(must(scenario.Load(filepath.Join(dir, "scenario.yaml"))), world.Hosts{}, start), must(record.Open(dir, "more"))
	for _, e := range entries(w.Schedule) {
		log.Add(e)
	}
	return must(Grade(w, dir))
}

func TestCleanRunBreaksNothing(t *testing.T) {
	r := gradeWith(t, func(mesh.Schedule) []record.Entry { return nil })
	if r.RulesBroken != 0 || r.GoodProvidersFailed != 0 || r.EpochsFinalized != 3 || r.Epochs[2].FailedByGroup["rest"] != 2 || r.ObservationsPerEpoch == 0 {
		t.Fatalf("%+v", r)
	}
}

func TestWaitsAreTimedFromCutoff(t *testing.T) {
	r := gradeWith(t, func(s mesh.Schedule) []record.Entry {
		early := s.Cutoff(3).Add(time.Millisecond)
		return []record.Entry{{Kind: record.Followed, Epoch: 3, Time: early}, {Kind: record.Followed, Who: 1, Epoch: 3, Time: early.Add(time.Millisecond)}}
	})
	if e := r.Epochs[2]; e.WaitMedian != 0.001 || e.Wait != 0.002 || r.VerdictWaitMax != max(r.Epochs[0].Wait, r.Epochs[1].Wait) {
		t.Fatalf("%+v", r)
	}
}

func TestBreachesAreCountedByPromise(t *testing.T) {
	r := gradeWith(t, func(mesh.Schedule) []record.Entry {
		return []record.Entry{
			{Kind: record.Misled}, {Kind: record.Misled},
			{Kind: record.Refused, Epoch: 2, Provider: 4, Refusals: &record.Refusals{Asked: 4, Refused: 4, Slots: 2}},
		}
	})
	var got []string
	for _, v := range r.Violations {
		got = append(got, fmt.Sprint(v.Promise, " ", v.Rule))
	}
	// The one provider breaks two rules of one promise, and the two clients break one rule of another.
	want := []string{"4 bad-providers-fail", "4 dead-are-not-spared", "3 clients-right", "3 clients-right"}
	if r.PromisesBroken != 2 || r.BadProvidersPassed != 1 || !slices.Equal(got, want) {
		t.Fatalf("%+v", r)
	}
}

func TestFailuresOfGoodProvidersAreCounted(t *testing.T) {
	r := gradeWith(t, func(mesh.Schedule) []record.Entry { return nil })
	r.countWronged(2, &record.Review{Failed: []mesh.ProviderID{0, 4}, Accused: []record.Accusation{{Provider: 0, Failures: 5}, {Provider: 4, Failures: 2}}})
	if r.GoodProvidersFailed != 1 || r.FalseAccusations != 2 {
		t.Fatalf("%+v", r)
	}
}
