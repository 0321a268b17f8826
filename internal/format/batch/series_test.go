package batch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// audited returns what an honest auditor saw in each slot, and its batches after
// a trip through their encoding. It relies on the slots with a bit in receipts.
func audited(t *testing.T, r *rand.Rand, runs int, receipts uint) (seen [][]Result, batches []*Batch) {
	var relied Series
	ended, odds := make([]bool, runs), 2+r.IntN(30)
	for slot := range mesh.StandardSlots {
		all := make([]Result, runs)
		for run := range all {
			switch luck := r.IntN(odds * 3); {
			case ended[run], luck == 0:
			case luck == 1:
				all[run], ended[run] = Result{uint8(r.IntN(2)), mesh.NoAnswer + mesh.Outcome(r.IntN(2))}, true
			default:
				all[run].Passes = uint8(2 - min(luck%9, 1))
			}
		}
		in := wire.NewReader("body", (&Body{Results: relied.Shorten(0, Compress(all))}).Encode())
		b := &Batch{Body: Body{Results: readResults(in)}}
		if in.Err() != nil {
			t.Fatal(in.Err())
		}
		if receipts>>slot&1 != 0 {
			relied.Next(0, &b.Results)
		}
		seen, batches = append(seen, all), append(batches, b)
	}
	return seen, batches
}

func TestBatchesWithoutAReceiptMayGoMissingAtNoCost(t *testing.T) {
	r, shortened := rand.New(rand.NewPCG(1, 1)), 0
	for range 500 {
		runs, receipts := r.IntN(400), r.Uint()
		seen, batches := audited(t, r, runs, receipts)
		var s Series
		for slot, b := range batches {
			if receipts>>slot&1 == 0 && r.IntN(2) == 0 {
				continue
			}
			passed, challenges := 0, 0
			for _, result := range seen[slot] {
				passed, challenges = passed+min(int(result.Passes), 1), challenges+result.Challenges()
			}
			if !slices.Equal(s.Read(b, 0, runs), seen[slot]) || b.Results.PassedRuns() != passed || b.Results.Challenges() != challenges {
				t.Fatalf("slot %d is not read as it was seen", slot)
			}
			shortened += min(b.Results.Ended, 1)
		}
	}
	if shortened < 1000 {
		t.Fatalf("only %d batches left runs out, so the test proves little", shortened)
	}
}

func TestAMissingBatchMakesUpNoPassAndHidesNoFailure(t *testing.T) {
	r, voided := rand.New(rand.NewPCG(2, 2)), 0
	for range 500 {
		runs := r.IntN(400)
		seen, batches := audited(t, r, runs, r.Uint())
		var s Series
		for slot, b := range batches {
			if r.IntN(4) == 0 {
				continue
			}
			for run, got := range s.Read(b, 0, runs) {
				if want := seen[slot][run]; got != want {
					if voided++; got != (Result{}) || want.End.Failed() {
						t.Fatalf("slot %d, run %d: %+v is read as %+v", slot, run, want, got)
					}
				}
			}
		}
	}
	if voided == 0 {
		t.Fatal("no batch that another relied on went missing")
	}
}

func TestOnlyUnlistedRunsOfTheSamePlanCountAsEnded(t *testing.T) {
	silent := Result{End: mesh.NoAnswer}
	first := &Batch{Body: Body{Results: Compress([]Result{silent, silent, Passed, Passed})}}
	for name, c := range map[string]struct {
		catalog uint64
		results Results
		want    []Result
	}{
		"both left out":   {0, Results{Runs: 4, Usual: Passed, Ended: 2}, []Result{{}, {}, Passed, Passed}},
		"one too many":    {0, Results{Runs: 4, Usual: Passed, Ended: 3}, []Result{{}, {}, {}, {}}},
		"another catalog": {1, Results{Runs: 4, Usual: Passed, Ended: 2}, []Result{{}, {}, {}, {}}},
		"other runs":      {0, Results{Runs: 3, Usual: Passed, Ended: 2}, []Result{{}, {}, {}, {}}},
		"listed as well":  {0, Results{4, Passed, 2, NewGroupList(Group{Result{}, NewStretches([]int{0})})}, []Result{{}, {}, {}, {}}},
		"failed again":    {0, Results{4, Passed, 2, NewGroupList(Group{silent, NewStretches([]int{0})})}, []Result{silent, {}, {}, {}}},
	} {
		next := &Batch{Signed: Signed{Header: Header{Catalog: c.catalog}}, Body: Body{Results: c.results}}
		if got := ReadLast([]*Batch{first, next}, 0, 4); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestMalformedResultsAreRefused(t *testing.T) {
	silent, two := Result{End: mesh.NoAnswer}, NewStretches([]int{1, 2})
	for name, rs := range map[string]Results{
		"a usual failure":  {Runs: 4, Usual: silent},
		"too many ended":   {4, Passed, 3, NewGroupList(Group{silent, two})},
		"past the end":     {2, Passed, 0, NewGroupList(Group{silent, two})},
		"listed twice":     {4, Passed, 0, NewGroupList(Group{Result{}, NewStretches([]int{2})}, Group{silent, two})},
		"a length too few": {4, Passed, 0, NewGroupList(Group{silent, Stretches{skips: two.skips}})},
	} {
		r := wire.NewReader("body", (&Body{Results: rs}).EncodeAs(V1))
		if readResults(r); r.Err() == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
