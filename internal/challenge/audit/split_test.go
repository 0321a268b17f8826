package audit

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// across reports whether a split is on, with the provider on its far side.
func (r *rig) across(seat int, p mesh.ProviderID) bool { return r.cut.Load() && seat%2 != int(p%2) }

func TestInASplitALostCopyFailsAndItsProviderDoesNot(t *testing.T) {
	underRules3And4(t, 4, 60, 43, func(r *rig) {
		lost := r.items[0]
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			if r.across(seat, t.Provider) {
				return mesh.NoAnswer
			}
			return outcomeIf(r.cut.Load() && t.Item == lost.ID, mesh.BadData)
		}
		r.startAll()
		r.until(1, 9.99)
		r.cut.Store(true)
		for range 3 {
			r.verdict()
			r.expectFailed()
		}
		if len(r.state.Placements) != 1 || r.state.Loss(0, lost.ID) == nil {
			r.t.Fatalf("the verdict has %+v", r.state.Placements)
		}
	})
}

func TestAProviderThatLosesEverythingInASplitIsUnverifiedAndThenFails(t *testing.T) {
	underRules3And4(t, 4, 60, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			if r.across(seat, t.Provider) {
				return mesh.NoAnswer
			}
			return outcomeIf(r.now().After(r.at(2, 0)) && t.Provider == 0, mesh.BadData)
		}
		r.startAll()
		r.until(1, 9)
		r.cut.Store(true)
		r.verdict()
		if r.verdict(); !r.rows[0].Unverified && !r.rows[0].Standing.Failed() {
			r.t.Errorf("in the split it has %+v", r.rows[0])
		}
		r.cut.Store(false)
		r.verdict()
		r.expectFailed(0)
	})
}

// Verdict 2 rests on the few challenges before the cut. So drops go by what the seeds fix: a challenge's planned
// moment, or the bytes that a read asks for. When a read really begins depends on the order of goroutines.
func TestWithoutALinkAFlakyProviderStaysFailedAndARepairedOnePasses(t *testing.T) {
	drops := func(read ...any) bool { return mesh.Sum("drop", fmt.Append(nil, read...))[0] < 38 } // 15%
	for name, generated := range map[string]bool{"in the transport": false, "generated": true} {
		t.Run(name, func(t *testing.T) {
			underRules3And4(t, 4, 5, 5, func(r *rig) {
				r.adjust = func(seat int, c *Config) {
					if generated {
						c.Generate = func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
							return outcomeIf(drops(seat, at.UnixMilli()), mesh.NoAnswer), p == 0
						}
					}
				}
				r.answer = func(seat int, t batch.Target) mesh.Outcome {
					return outcomeIf(t.Provider == 0 && drops(seat, t.Item, t.Offset) || t.Provider == 1 && r.now().Before(r.at(2, 0)), mesh.NoAnswer)
				}
				r.startAll()
				r.verdict()
				r.expectFailed(0, 1)
				r.cut.Store(true)
				for range 4 {
					r.verdict()
					r.expectFailed(0)
				}
			})
		})
	}
}

func TestWhenEveryProviderIsSilentAllFail(t *testing.T) {
	underRules3And4(t, 4, 5, 5, func(r *rig) {
		r.adjust = func(seat int, c *Config) {
			if seat > 4 { // two auditors cover for them
				c.Generate = func(mesh.ProviderID, time.Time) (mesh.Outcome, bool) { return mesh.Pass, true }
			}
		}
		r.answer = func(int, batch.Target) mesh.Outcome {
			return outcomeIf(r.now().After(r.at(1, 6)) && r.now().Before(r.at(3, 0)), mesh.NoAnswer)
		}
		r.startAll()
		for range 2 {
			r.verdict()
			r.expectFailed(0, 1, 2, 3)
		}
		r.verdict()
		r.expectFailed()
	})
}

// expectNoneProvenFailed allows failures that are disputed, which cost nothing in the end.
func (r *rig) expectNoneProvenFailed() {
	r.t.Helper()
	for _, row := range r.rows {
		if row.ProvenFailed() {
			r.t.Errorf("verdict %d: provider %d is %v", r.table.Epoch, row.ID, row.Standing)
		}
	}
}

func TestAuditorsShortOfAQuorumThatReachNoProviderProveNoFailure(t *testing.T) {
	for _, cut := range []bool{false, true} {
		underRules3And4(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, _ batch.Target) mesh.Outcome {
				return outcomeIf(r.now().After(r.at(2, 0)) && (seat < 4 || cut), mesh.NoAnswer)
			}
			r.startAll()
			r.until(2, 0)
			r.cut.Store(cut)
			for range 3 {
				r.verdict()
				r.expectNoneProvenFailed()
			}
		})
	}
}

func TestPeersThatReturnBeforeProvidersProveNoFailure(t *testing.T) {
	for name, c := range map[string]struct {
		deaf             int     // auditors that get the providers back late
		peers, providers float64 // when they come back, in slots
	}{
		"short of a quorum stay deaf":   {4, 4.5, 9},
		"peers return as a slot begins": {4, 4.95, 9},
		"the outage is brief":           {4, 2.5, 9},
		"a few get them back mid-slot":  {4, 4.5, 7.5},
		"all stay deaf for a slot":      {7, 4.5, 6.1},
		"providers return mid-slot":     {7, 4.7, 5.5},
		"all stay deaf into the next":   {7, 8.2, 11.5},
		"the split ends with the epoch": {7, 9.95, 11.5},
	} {
		t.Run(name, func(t *testing.T) {
			underRules3And4(t, 4, 5, 5, func(r *rig) {
				r.answer = func(seat int, _ batch.Target) mesh.Outcome {
					late := seat < c.deaf && r.now().After(r.at(2, 1.5)) && r.now().Before(r.at(2, c.providers))
					return outcomeIf(r.cut.Load() || late, mesh.NoAnswer)
				}
				r.startAll()
				r.until(2, 1.5)
				r.cut.Store(true)
				r.verdict()
				r.until(2, c.peers)
				r.cut.Store(false)
				for range 2 {
					r.verdict()
					r.expectNoneProvenFailed()
				}
				r.verdict()
				r.expectFailed()
				for _, row := range r.rows {
					if !row.Verified() || row.Score != verdict.Unit {
						r.t.Errorf("afterwards a provider has %+v", row)
					}
				}
			})
		})
	}
}

// Everyone loses everything for part of a slot, and has the providers back a slot after the peers.
func TestAShortCutThatProvidersOutlastProvesNoFailure(t *testing.T) {
	for _, cut := range [][2]float64{{0.1, 0.5}, {3.2, 3.9}, {3.5, 3.9}, {3.8, 4.2}, {9.4, 9.8}} {
		underRules3And4(t, 4, 5, 20, func(r *rig) {
			r.answer = func(int, batch.Target) mesh.Outcome {
				return outcomeIf(r.now().After(r.at(2, cut[0])) && r.now().Before(r.at(2, cut[1]+1)), mesh.NoAnswer)
			}
			r.startAll()
			time.AfterFunc(r.at(2, cut[0]).Sub(r.now()), func() { r.cut.Store(true) })
			time.AfterFunc(r.at(2, cut[1]).Sub(r.now()), func() { r.cut.Store(false) })
			for range 3 {
				r.verdict()
				r.expectNoneProvenFailed()
			}
			r.verdict()
			r.expectFailed()
		})
	}
}

func TestALiarDecidesNothingInASplitOfAWholeEpoch(t *testing.T) {
	underRules3And4(t, 8, 5, 43, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer)
		}
		r.adjust = func(seat int, c *Config) {
			if seat < 2 {
				c.Peers = &rigPeers{cut: never}
				c.Generate = func(_ mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
					return outcomeIf(!at.Before(r.at(2, 0)), mesh.NoAnswer), true
				}
			}
		}
		r.startAll()
		r.until(1, 9.99)
		r.cut.Store(true)
		for range 2 {
			r.verdict()
			r.expectFailed()
		}
		if row := r.rows[0]; !row.Unverified || row.Accusers != 2 || row.Share != 0 {
			r.t.Errorf("the split has the row %+v", row)
		}
	})
}

func TestProvidersThatStaySilentAfterAnOutageFail(t *testing.T) {
	underRules3And4(t, 4, 5, 5, func(r *rig) {
		r.answer = func(int, batch.Target) mesh.Outcome { return outcomeIf(r.now().After(r.at(2, 1.5)), mesh.NoAnswer) }
		r.startAll()
		r.until(2, 1.5)
		r.cut.Store(true)
		r.verdict()
		r.until(2, 4.5)
		r.cut.Store(false)
		for range 3 {
			r.verdict()
			r.expectFailed(0, 1, 2, 3)
		}
		// The doubt lasts for the epoch of the break and the next.
		for _, row := range r.rows {
			if !row.ProvenFailed() {
				r.t.Errorf("a dead provider has %+v", row)
			}
		}
	})
}

// The split voids the rest of the epoch, so a few silences from its first slot would decide it.
func TestNoSilenceCountsFromTheOnsetOfASplit(t *testing.T) {
	for _, from := range []float64{0.5, 0.7, 0.9, 0.98} {
		underRules3And4(t, 8, 10, 30, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer)
			}
			r.startAll()
			r.until(2, from)
			r.cut.Store(true)
			for range 2 {
				r.verdict()
				r.expectFailed()
			}
			r.expectNoFailures(2)
		})
	}
}

// Each split is over when some slots close.
func TestASplitThatComesAndGoesFailsNobody(t *testing.T) {
	for _, every := range []time.Duration{370 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond, 1100 * time.Millisecond} {
		underRules3And4(t, 8, 10, 30, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer)
			}
			r.startAll()
			r.until(1, 0.25)
			for r.now().Before(r.at(3, 0)) {
				r.cut.Store(true)
				time.Sleep(rigAnswer * 5 / 4)
				r.cut.Store(false)
				time.Sleep(every - rigAnswer*5/4)
			}
			for range 2 {
				r.verdict()
				for _, row := range r.rows {
					if row.Standing.Failed() {
						r.t.Errorf("a split every %v: in verdict %d provider %d is %v", every, r.table.Epoch, row.ID, row.Standing)
					}
				}
			}
		})
	}
}

// The split hides only a failed provider from some auditors.
func TestASplitDoesNotFailARepairedProviderAgain(t *testing.T) {
	for _, from := range []float64{-0.5, 0.6, 0.95, 2.5, 8.7} {
		underRules3And4(t, 4, 5, 30, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				broken, hidden := r.now().Before(r.at(2, 0)), r.cut.Load() && seat < 4
				return outcomeIf(t.Provider == 0 && (broken || hidden) || t.Provider == 1, mesh.NoAnswer)
			}
			r.startAll()
			time.AfterFunc(r.at(2, from).Sub(r.now()), func() { r.cut.Store(true) })
			time.AfterFunc(r.at(4, 3.3).Sub(r.now()), func() { r.cut.Store(false) })
			r.verdict()
			r.expectFailed(0, 1)
			for range 3 {
				if r.verdict(); r.rows[0].Accusers > 0 || r.rows[0].Standing.Failed() && !r.rows[0].Unverified {
					r.t.Errorf("split from slot %v: verdict %d has %+v", from, r.table.Epoch, r.rows[0])
				}
			}
			r.expectFailed(1)
		})
	}
}

// A failed provider has been repaired, but drops one request of each auditor. The
// split comes before those are followed up, and hides nobody else.
func TestASplitIsNoShutOut(t *testing.T) {
	for _, from := range []float64{4, 4.3, 4.6} {
		underRules3And4(t, 4, 60, 30, func(r *rig) {
			var dropped [7]atomic.Bool
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				broken, hidden := r.now().Before(r.at(2, 0)), r.cut.Load() && seat < 4
				return outcomeIf(t.Provider == 0 && (broken || hidden || r.now().After(r.at(2, 3.6)) && !dropped[seat].Swap(true)), mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			r.expectFailed(0)
			r.until(2, from)
			r.cut.Store(true)
			for range 2 {
				r.verdict()
				r.expectFailed()
			}
		})
	}
}

// underRules3And4 is withRig under the rules of the last release, and under the default ones.
func underRules3And4(t *testing.T, providers, itemsEach int, runs uint64, test func(*rig)) {
	for _, rules := range []uint64{3, mesh.DefaultParams().Rules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { onRig(t, rigMeshUnder(t, rules, providers, itemsEach, runs), test) })
	}
}
