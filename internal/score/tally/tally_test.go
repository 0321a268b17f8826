package tally

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The seats range from one that fails a few runs, whose slots stay in lists, to one that fails nearly all.
func TestThePlannedViewHasTheSlotOfEachFirstFailure(t *testing.T) {
	const runs, slots = 3*blockRuns + 70, mesh.MaxSlots
	oneIn, r := []int{2000, 200, 60, 20, 3}, rand.New(rand.NewPCG(1, 1))
	setup := Setup{Layout: NewLayout(runs, func(mesh.ProviderID) int { return 1 }), Seats: len(oneIn), Slots: slots}
	s, draft, want := NewHearing(setup), NewDraft(setup), make([][runs]Tally, len(oneIn))
	for seat := range oneIn {
		var reports []Report
		var series batch.Series
		for slot := range mesh.Slot(slots) {
			results := make([]batch.Result, runs)
			for run := range results {
				if seen := &want[seat][run]; seen.Failures == 0 {
					results[run] = batch.Passed
					seen.Challenges++
					if r.IntN(oneIn[seat]) == 0 {
						results[run], seen.Failures = batch.Result{End: mesh.NoAnswer}, 1
					}
				}
			}
			short := series.Shorten(1, batch.Compress(results))
			series.Next(1, &short)
			reports = append(reports, Report{Slot: slot, Catalog: 1, Results: &short})
		}
		draft.Record(s, seat, reports)
	}
	if few, many := s.testimonies[1].planned, s.testimonies[2].planned; few.slot != nil || many.lists != nil {
		t.Errorf("%d failures are in a counter, or %d in lists", few.failed.count(), many.failed.count())
	}
	for _, scanner := range []*Scanner{s.ScanPlanned(), s.Scan(nil)} {
		for run := range runs {
			for seat, got := range scanner.Read(run, 1) {
				if got != want[seat][run].Mark() {
					t.Fatalf("seat %d, run %d: %d passes and %d failures, want %+v", seat, run, got.Passes(), got.Failures(), want[seat][run])
				}
			}
		}
	}
}

// Each seat skips slots, leaves runs unasked and fails runs, at rates of its own.
func TestAnAuditorAttendedIfItMissedAtMostATenth(t *testing.T) {
	const providers, seats, slots = 150, 9, 12
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 3))
		layout := NewLayout(providers, func(mesh.ProviderID) int { return []int{1, r.IntN(4), r.IntN(90)}[r.IntN(21)/10] })
		s, want := NewHearing(Setup{Layout: layout, Seats: seats, Slots: slots}), make([]int, providers)
		for seat := range seats {
			var reports []Report
			var series batch.Series
			missed, ended, oneIn := make([]int, providers), make([]bool, layout.Total()), 4<<r.IntN(8)
			for slot := range mesh.Slot(slots) {
				results, skipped := make([]batch.Result, layout.Total()), slot > 0 && r.IntN(slots) == 0
				for p := range providers {
					for run := layout[p]; run < layout[p+1]; run++ {
						switch {
						case ended[run]:
						case skipped || r.IntN(oneIn) == 0:
							missed[p]++
						case r.IntN(30) == 0:
							results[run], ended[run] = batch.Result{End: mesh.NoAnswer}, true
						default:
							results[run] = batch.Passed
						}
					}
				}
				if !skipped {
					short := series.Shorten(1, batch.Compress(results))
					series.Next(1, &short)
					reports = append(reports, Report{Slot: slot, Catalog: 1, Results: &short})
				}
			}
			s.Record(seat, reports)
			for p := range providers {
				if 10*missed[p] <= slots*(layout[p+1]-layout[p]) {
					want[p]++
				}
			}
		}
		for p := range providers {
			if got := s.Attended(mesh.ProviderID(p)); got != want[p] {
				t.Fatalf("seed %d, provider %d: %d attended, want %d", seed, p, got, want[p])
			}
		}
	}
}

func TestAProviderSetCountsEachProviderOnce(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		layout := NewLayout(100, func(mesh.ProviderID) int { return r.IntN(1 << r.IntN(9)) })
		s, has, want, oneIn := NewHearing(Setup{Layout: layout}), make([]bool, 100), 0, 1<<r.IntN(8)
		var runs plane
		for p := range has {
			has[p] = r.IntN(3) > 0
			found := false
			for run := layout[p]; run < layout[p+1]; run++ {
				if r.IntN(oneIn) == 0 {
					runs.set(s.newStock(), batch.Word{Index: run / tileRuns, Bits: 1 << (run % tileRuns)})
					found = true
				}
			}
			if found && has[p] {
				want++
			}
		}
		if got := s.ProviderSet(has).countWithAny(runs); got != want {
			t.Fatalf("seed %d: %d providers, want %d", seed, got, want)
		}
	}
}
