package audit

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// across reports whether a split is on, with the provider on its far side.
func (r *rig) across(seat int, p mesh.ProviderID) bool { return r.cut.Load() && seat%2 != int(p%2) }

func TestInASplitALostCopyFailsAndItsProviderDoesNot(t *testing.T) {
	withRig(t, 4, 60, 43, func(r *rig) {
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

func TestInASplitAProviderThatLosesEverythingFails(t *testing.T) {
	withRig(t, 4, 60, 5, func(r *rig) {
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
		for range 2 {
			r.verdict()
			r.expectFailed(0)
		}
	})
}

// With few runs, a single silence is unusual. If that of a flaky provider could
// void a slot, only the slots in which it did well would be left.
func TestWithoutAQuorumAFlakyProviderStaysFailedAndARepairedOnePasses(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			drops := mesh.Sum("drop", t.Item[:], fmt.Append(nil, seat, r.now().UnixMilli()))[0] < 38 // 15%
			return outcomeIf(t.Provider == 0 && drops || t.Provider == 1 && r.now().Before(r.at(2, 0)), mesh.NoAnswer)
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
}

func TestWhenEveryProviderIsSilentAllFail(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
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

func TestAuditorsShortOfAQuorumThatReachNoProviderFailNobody(t *testing.T) {
	for _, cut := range []bool{false, true} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, _ batch.Target) mesh.Outcome {
				return outcomeIf(r.now().After(r.at(2, 0)) && (seat < 4 || cut), mesh.NoAnswer)
			}
			r.startAll()
			r.until(2, 0)
			r.cut.Store(cut)
			for range 3 {
				r.verdict()
				r.expectFailed()
			}
		})
	}
}

// A provider shuts the auditor out from slot 7, and the auditor doubts its link
// at the very end of two of the three slots that are left.
func TestAShutOutIsReportedInItsEpochDespiteTwoDiscardedSlots(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(8), catalogtest.Items(80, 8, 1))
	for kept := mesh.Slot(7); kept < 10; kept++ {
		d, shutOuts := NewDesk(setup(m, 0)), 0
		for slot := range mesh.Slot(10) {
			s, end := must(d.Open(1, slot)), m.Genesis.Schedule.SlotStart(1, slot+1)
			doubtful := slot >= 7 && slot != kept
			for ask, ok := s.Next(end); ok; ask, ok = s.Next(end) {
				s.Record(ask, outcomeIf(slot >= 7 && ask.Provider == 0 || doubtful && ask.Run == s.plan.First(1), mesh.NoAnswer), 0)
			}
			for q := d.NextInquiry(end); q != nil; q = d.NextInquiry(end) {
				q.Run(readFunc(func(t batch.Target) mesh.Outcome { return outcomeIf(t.Provider == 0, mesh.NoAnswer) }))
				d.Finish(q)
			}
			shutOuts += d.Close(s, Link{Heard: end, Unanswered: doubtful}).ShutOut.Len()
		}
		if d.stats.DiscardedSlots != 2 || shutOuts != 1 {
			t.Errorf("with slot %d kept: %d slots discarded, and %d shut-out reports", kept, d.stats.DiscardedSlots, shutOuts)
		}
	}
}

// After an outage everyone's latest batches are discarded ones, and show no pass.
func TestSlotsDiscardedInAnOutageAreNoSignThatTheProvidersAreGone(t *testing.T) {
	for name, c := range map[string]struct {
		deaf             int     // auditors that get the providers back late
		peers, providers float64 // when they come back, in slots
	}{
		"short of a quorum stay deaf":   {4, 4.5, 9},
		"peers return as a slot begins": {4, 4.95, 9},
		"all stay deaf for a slot":      {7, 4.5, 6.1},
		"the outage is brief":           {4, 2.5, 9},
		"providers return mid-slot":     {7, 4.7, 5.5},
		"a few get them back mid-slot":  {4, 4.5, 7.5},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, 5, 5, func(r *rig) {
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
				r.verdict()
				r.expectFailed()
			})
		})
	}
}

func TestProvidersThatStaySilentAfterAnOutageFail(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(int, batch.Target) mesh.Outcome { return outcomeIf(r.now().After(r.at(2, 1.5)), mesh.NoAnswer) }
		r.startAll()
		r.until(2, 1.5)
		r.cut.Store(true)
		r.verdict()
		r.until(2, 4.5)
		r.cut.Store(false)
		r.verdict()
		r.expectFailed(0, 1, 2, 3)
	})
}

// When only what an auditor sends is lost, its peers' TCP goes on delivering for
// a time that does not shrink with the time to answer. The split voids the rest of
// the epoch, so a few silences from the end of its first slot would decide it.
func TestPeersHeardAfterAOneWayCutVouchForNoSilence(t *testing.T) {
	for _, from := range []float64{0.5, 0.7, 0.9, 0.98} {
		for _, heardFor := range []time.Duration{260 * time.Millisecond, 950 * time.Millisecond, 3700 * time.Millisecond} {
			withRig(t, 8, 10, 30, func(r *rig) {
				r.answer = func(seat int, t batch.Target) mesh.Outcome {
					return outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer)
				}
				r.startAll()
				r.until(2, from)
				r.heard.Store(true)
				r.cut.Store(true)
				time.AfterFunc(heardFor, func() { r.heard.Store(false) })
				for range 2 {
					r.verdict()
					r.expectFailed()
				}
				r.expectNoFailures(2)
			})
		}
	}
}

// Each split is too short to count as the loss of a quorum, and is over when some slots close.
func TestASplitThatComesAndGoesFailsNobody(t *testing.T) {
	for _, every := range []time.Duration{370 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond, 1100 * time.Millisecond} {
		for _, oneWay := range []bool{false, true} {
			withRig(t, 8, 10, 30, func(r *rig) {
				r.heard.Store(oneWay)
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
							r.t.Errorf("a split every %v (one way: %v): in verdict %d provider %d is %v", every, oneWay, r.table.Epoch, row.ID, row.Standing)
						}
					}
				}
			})
		}
	}
}

// The split hides only failed providers from some auditors, so it voids no slot of theirs.
func TestASplitDoesNotFailARepairedProviderAgain(t *testing.T) {
	for _, from := range []float64{-0.5, 0.6, 0.95, 2.5, 8.7} {
		withRig(t, 4, 5, 30, func(r *rig) {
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
				r.verdict()
				r.expectFailed(1)
			}
		})
	}
}

// A failed provider has been repaired, but drops one request of each auditor. The
// split comes before those are followed up, and hides nobody else, so it voids no slot.
func TestASplitIsNoShutOut(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		for _, from := range []float64{4, 4.3, 4.6} {
			withRig(t, 4, 60, 30, func(r *rig) {
				var dropped [7]atomic.Bool
				r.heard.Store(oneWay)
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
}
