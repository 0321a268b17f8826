package score

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// The reports follow two plans, have any number of runs, and some that others
// rely on are missing. The reference reads them one run at a time.
func TestTheHearingHoldsWhatASeriesReads(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 3))
		var layouts [2]Layout
		for i := range layouts {
			layouts[i] = tally.NewLayout(60+r.IntN(9), func(mesh.ProviderID) int { return r.IntN(6) })
		}
		own, providers := layouts[0], layouts[0].Providers()
		hearing, want := newHearing(1, own, 5), make([]said, 5)
		for seat := range want {
			var reports []Report
			var written, read batch.Series
			spoken := [2]said{anything(r, own), honest(r, layouts[1], func(p int) float64 { return float64(p%4) / 8 })}
			if r.IntN(2) == 0 {
				spoken = [2]said{honest(r, own, func(p int) float64 { return float64(seed%9) / 40 }), anything(r, layouts[1])}
			}
			for slot := range slots {
				seq := uint64(r.IntN(4) / 3)
				b := &batch.Batch{Body: batch.Body{Results: shorten(&written, seq, spoken[seq][slot])}}
				if b.Catalog = seq; r.IntN(10) == 0 {
					continue
				}
				reports = append(reports, Report{Slot: mesh.Slot(slot), Catalog: seq, Results: &b.Results, Layout: [2]Layout{1: layouts[1]}[seq]})
				results := read.Read(b, 0, layouts[seq].Total())
				want[seat][slot] = make([]batch.Result, own.Total())
				for p := range mesh.ProviderID(providers) {
					from, theirs := layouts[seq].Span(p)
					copy(want[seat][slot][own[p]:own[p+1]], results[from:from+theirs])
				}
			}
			hearing.Record(seat, reports)
		}
		for seat, s := range want {
			var work uint64
			for run := range own.Total() {
				tally, _ := slowTally(s, run, 1)
				work += uint64(min(tally.Challenges+slots*tally.Failures, slots))
			}
			if hearing.Work()[seat] != work {
				t.Fatalf("seed %d, seat %d: the work is %d, want %d", seed, seat, hearing.Work()[seat], work)
			}
		}
		all := hearing.Scan(nil)
		for p := range mesh.ProviderID(providers) {
			first, count := own.Span(p)
			var row verdict.ProviderRow
			var tallies []Tally
			var accusers uint64
			for seat := range want {
				tally, _ := slowTally(want[seat], first, count)
				tallies, accusers = append(tallies, tally), accusers|uint64(min(tally.Failures, 1))<<seat
			}
			all.Count(&row, p)
			if harsh := Harshest(tallies, 1); int64(row.HarshChallenges) != harsh.Challenges || int64(row.HarshFailures) != harsh.Failures || all.Accusers()[0] != accusers {
				t.Fatalf("seed %d, provider %d: the row is %+v, and the tallies are %v", seed, p, row, tallies)
			}
			for seat, m := range all.Read(first, count) {
				if tally, _ := slowTally(want[seat], first, count); m != tally.Mark() {
					t.Fatalf("seed %d, seat %d, provider %d: got %d passes and %d failures, want %+v", seed, seat, p, m.Passes(), m.Failures(), tally)
				}
			}
		}
	}
}
