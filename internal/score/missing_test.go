package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// troubled returns what an auditor reports if it leaves out some of the reads in s, and
// adds extra challenges after some that pass. Provider p drops drop(p) of the extra ones.
func troubled(r *rand.Rand, layout Layout, s said, skip float64, extras int, drop func(p int) float64) (out said) {
	for slot := range s {
		out[slot] = make([]batch.Result, layout.Total())
	}
	for p := range layout.Providers() {
		for run := layout[p]; run < layout[p+1]; run++ {
			ended := false
			for slot := range s {
				if r.Float64() < skip {
					continue
				}
				res := s[slot][run]
				for k := 0; k < extras && res.Passes > 0 && !ended; k++ {
					if r.Float64() < drop(p) {
						res.End, ended = mesh.NoAnswer, true
					} else {
						res.Passes++
					}
				}
				out[slot][run] = res
			}
		}
	}
	return out
}

// Each epoch is graded twice: with every planned challenge made, and then with auditors
// down, reads skipped and contests held. Some auditors slander in both.
func TestPromise6MissingAuditorsAndContestsNeverProveAFailure(t *testing.T) {
	disputed, proven := 0, 0
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 11))
		n, layout := 4+r.IntN(28), evenly(10, 1+r.IntN(4))
		drop := func(p int) float64 { return float64(p*p) / 400 }
		liars, down, skip, extras := r.IntN(2)*r.IntN(mesh.Faulty(n)+1), r.IntN(mesh.Faulty(n)+1), float64(r.IntN(3))/4, r.IntN(4)
		whole, partial := make([]said, n), make([]said, n)
		for seat := range whole {
			if whole[seat] = honest(r, layout, drop); seat < liars {
				whole[seat] = steady(layout, 1, 2)
			}
			if seat < n-down {
				partial[seat] = troubled(r, layout, whole[seat], skip, extras, drop)
			}
		}
		truth := grade(established(n, layout), layout, whole).Providers
		for p, row := range grade(established(n, layout), layout, partial).Providers {
			switch {
			case row.ProvenFailed() && truth[p].Standing.Passes():
				t.Fatalf("seed %d: provider %d passes if all report, and has the row %+v", seed, p, row)
			case row.ProvenFailed():
				proven++
			case row.Disputed && truth[p].Standing.Passes():
				disputed++
			}
		}
	}
	if disputed < 500 || proven < 500 {
		t.Errorf("only %d failures were disputed and %d proven, so the test proves little", disputed, proven)
	}
}

func TestADeadProviderIsProvenFailedWhileAQuorumReports(t *testing.T) {
	layout := evenly(30, 2)
	for n := 4; n <= 40; n++ {
		for diesIn := range slots {
			s, all := steady(layout), make([]said, n)
			for slot := diesIn; slot < slots; slot++ {
				clear(s[slot][:2])
			}
			s[diesIn][0].End, s[diesIn][1].End = mesh.NoAnswer, mesh.NoAnswer
			copy(all, slices.Repeat([]said{s}, mesh.Quorum(n)))
			if row := grade(established(n, layout), layout, all).Providers[0]; !row.ProvenFailed() {
				t.Fatalf("%d auditors: one that dies in slot %d has the row %+v", n, diesIn, row)
			}
		}
	}
}

// Provider 0 is away, and auditors are down, in random epochs. Clients rank by score, and pay goes by it.
func TestAProviderThatReturnsIsAsGoodAsTheOthersInItsFirstPassingVerdict(t *testing.T) {
	returns := 0
	for seed := range uint64(6) {
		c, r := newChain(t), rand.New(rand.NewPCG(seed, 12))
		passed, failed := uint64(0), false
		for range 20 {
			served, seats := always, everyone
			if r.IntN(3) == 0 {
				served = notFirst
			}
			if r.IntN(5) == 0 {
				seats = nil
			}
			rows := c.finish(c.audit(1, served, seats...))
			switch row := rows[0]; {
			case !row.Verified():
			case row.Standing == verdict.Passing:
				if row.Score != rows[1].Score || row.PassingBytes == 0 || row.Share/row.PassingBytes != rows[1].Share/rows[1].PassingBytes {
					t.Fatalf("seed %d, epoch %d: it has the row %+v, and one that never left %+v", seed, c.last.Epoch, row, rows[1])
				}
				if failed {
					returns++
				}
				passed, failed = passed+1, false
			default:
				passed, failed = passed-min(passed, 1), true
			}
			if got := must(c.last.PassedEpochs())[0]; got != passed {
				t.Fatalf("seed %d, epoch %d: it has passed for %d epochs, want %d", seed, c.last.Epoch, got, passed)
			}
		}
	}
	if returns < 10 {
		t.Errorf("it returned only %d times, so the test proves little", returns)
	}
}
