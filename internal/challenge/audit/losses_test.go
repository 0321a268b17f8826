package audit

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lostItems returns the items that the latest verdict lists as lost.
func (r *rig) lostItems() (items []mesh.ItemID) {
	for _, row := range r.state.Placements {
		if row.Fails() {
			items = append(items, row.Item)
		}
	}
	return items
}

// delay makes reads take the time that it returns, or meet silence if that is too long.
func (r *rig) delay(of func(batch.Target) time.Duration) {
	r.adjust = func(_ int, c *Config) {
		probe := c.Transport.(*prober).probe
		c.Transport.(*prober).probe = func(ctx context.Context, view View, t batch.Target) ([]byte, mesh.Outcome, error) {
			takes, patience := of(t), view.Charter.Params.AnswerTime()
			if time.Sleep(min(takes, patience)); takes > patience {
				return nil, mesh.NoAnswer, nil
			}
			return probe(ctx, view, t)
		}
	}
}

func TestOneLossIsPunishedOnce(t *testing.T) {
	for _, outcome := range []mesh.Outcome{mesh.BadData, mesh.NoAnswer} {
		withRig(t, 2, 4, 43, func(r *rig) {
			lost := r.items[0]
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Item == lost.ID, outcome) }
			r.startAll()
			if r.verdict(); r.rows[0].Accusers == 0 {
				r.t.Fatal("the loss was never hit")
			}
			r.verdict()
			r.expectFailed()
			r.expectNoFailures(2)
			rest := r.items[2].Size + r.items[4].Size + r.items[6].Size
			if row := r.rows[0]; !slices.Equal(r.lostItems(), []mesh.ItemID{lost.ID}) || row.PassingBytes != rest || !row.Verified() || row.Share == 0 {
				r.t.Errorf("%v: the row is %+v, and %d copies are lost", outcome, row, len(r.lostItems()))
			}
		})
	}
}

func TestAnOnlyCopyIsLostOnceItHasBeenRefusedForAnEpoch(t *testing.T) {
	withRig(t, 4, 1, 10, func(r *rig) {
		var repaired atomic.Bool
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			outage := r.now().After(r.at(1, 5)) && r.now().Before(r.at(2, 3))
			return []mesh.Outcome{outcomeIf(!repaired.Load(), mesh.BadData), outcomeIf(outage, mesh.BadData), mesh.NoAnswer, mesh.Pass}[t.Provider]
		}
		r.startAll()
		for epoch := range 4 {
			if r.verdict(); !slices.Equal(r.lostItems(), []mesh.ItemID{r.items[0].ID}[:min(epoch, 1)]) {
				r.t.Fatalf("verdict %d has %+v", r.table.Epoch, r.state.Placements)
			}
		}
		if len(r.state.Placements) != 1 {
			r.t.Errorf("copies are still suspect: %+v", r.state.Placements)
		}
		repaired.Store(true)
		r.relist(r.items[0].ID)
		if r.verdict(); len(r.state.Placements) != 0 {
			r.t.Errorf("after repair the verdict has %+v", r.state.Placements)
		}
	})
}

func TestOwningUpStopsTheDrawsAndErasesNoFailure(t *testing.T) {
	for slots, fails := range map[float64]bool{-1: false, 4: true} { // before the copies go, and well after
		withAdmissions(t, 2, 40, 43, func(r *rig) {
			admission := batch.Admission{Epoch: 1}
			for i := 0; i < 40; i += 2 {
				admission.Items = append(admission.Items, r.items[i].ID)
			}
			admission.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(r.now().After(r.at(1, 2)) && slices.Contains(admission.Items, t.Item), mesh.BadData)
			}
			tips := new(exam.Tips)
			r.adjust = func(seat int, c *Config) {
				if seat == 3 {
					c.Tips = tips
				}
			}
			r.startAll()
			r.until(1, slots)
			if err := tips.Admit(admission, 7); err != nil {
				r.t.Fatal(err)
			}
			if r.verdict(); r.rows[0].Standing.Failed() != fails || !slices.Equal(r.lostItems(), admission.Items) {
				r.t.Errorf("admitted in slot %v: %v, with %d copies lost", slots, r.rows[0].Standing, len(r.lostItems()))
			}
			r.verdict()
			r.expectFailed()
			r.expectNoFailures(2)
			if auditors := must(r.table.AuditorRows()); slices.ContainsFunc(auditors, func(a verdict.AuditorRow) bool { return a.Doubt == verdict.Idle }) {
				r.t.Errorf("tickets of redrawn challenges did not check: %+v", auditors)
			}
		})
	}
}

func TestTroubleIsNotLoss(t *testing.T) {
	for name, trouble := range map[string]func(*rig){
		"a proxy says 404 while its backend restarts, again and again": func(r *rig) {
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Provider == 0 && r.now().Sub(r.at(1, 0))%(1300*time.Millisecond) < 700*time.Millisecond, mesh.BadData)
			}
		},
		"the path drops large packets": func(r *rig) {
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Provider == 0 && content.SliceSize(t.Size, content.Range{Offset: t.Offset, Length: t.Length}) > 1400, mesh.NoAnswer)
			}
		},
		"an item takes a fifth longer than the time to answer": func(r *rig) {
			r.delay(func(t batch.Target) time.Duration {
				return map[bool]time.Duration{true: rigAnswer * 6 / 5}[t.Item == r.items[0].ID]
			})
		},
		"the disk is so busy that some items are never reached": func(r *rig) {
			r.delay(func(t batch.Target) time.Duration {
				return time.Duration(1-t.Provider) * map[bool]time.Duration{true: time.Minute, false: rigAnswer * 3 / 4}[t.Item[9] < 64]
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 2, 12, 43, func(r *rig) {
				trouble(r)
				r.startAll()
				for range 3 {
					if r.verdict(); len(r.lostItems()) > 0 || r.rows[0].Silences+r.rows[0].BadData == 0 {
						r.t.Fatalf("verdict %d has %d copies lost, and the row %+v", r.table.Epoch, len(r.lostItems()), r.rows[0])
					}
				}
			})
		})
	}
}

// Auditors draw at random, so the losses that one run confirms vary by about 3 around 86. The test asks for a mean.
func TestReadsBesideChallengesStayWithinATenthOfThePlan(t *testing.T) {
	const runs, leastMean = 4, 81
	confirmed := 0
	for range runs {
		confirmed += lossesConfirmedWithinTheBudget(t)
	}
	if confirmed < runs*leastMean {
		t.Errorf("the budget confirmed only %d losses in %d runs", confirmed, runs)
	}
}

// lossesConfirmedWithinTheBudget has a fifth of the providers lose copies, and checks every auditor's reads.
func lossesConfirmedWithinTheBudget(t *testing.T) (confirmed int) {
	const providers, epochs = 800, 2
	withRig(t, providers, 10, 1, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider%5 == 0 && t.Item[9] < 50, mesh.NoAnswer)
		}
		r.startAll()
		for range epochs {
			r.verdict()
		}
		slots := uint64(epochs*r.schedule.Slots + 2) // the next epoch's have begun
		for seat, runner := range r.runners {
			reads := runner.Stats().Reads
			if other := reads.FollowUp + reads.Recheck + reads.SpotCheck + reads.Sweep; other > slots*providers/10 || other < slots*providers/20 {
				r.t.Errorf("auditor %d made %+v", seat, reads)
			}
		}
		confirmed = len(r.lostItems())
	})
	return confirmed
}

func TestOneReportOfDamageLeadsToTheProvidersOtherLosses(t *testing.T) {
	withRig(t, 1, 700, 10, func(r *rig) {
		var mu sync.Mutex
		var want []mesh.ItemID
		for i := 0; i < len(r.items); i += 140 {
			want = append(want, r.items[i].ID)
		}
		// Only the last chunk of each is gone, which challenges would hardly meet.
		swept, repeats := map[mesh.ItemID]bool{}, 0
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			last := t.Offset+t.Length == t.Size
			lost := last && slices.Contains(want, t.Item)
			mu.Lock()
			defer mu.Unlock()
			if last && !lost && t.Length <= batch.ChunkBytes {
				if swept[t.Item] {
					repeats++
				}
				swept[t.Item] = true
			}
			return outcomeIf(lost, mesh.BadData)
		}
		tips := new(exam.Tips)
		r.adjust = func(_ int, c *Config) { c.Tips = tips }
		for _, item := range r.items[:2] { // the second report is false
			_ = tips.Damaged(docket.ClaimOn(batch.Lost, batch.Target{Item: item.ID, Size: item.Size}.Around(item.Size-1, 1)))
		}
		r.startAll()
		if r.verdict(); !slices.Contains(r.lostItems(), want[0]) {
			r.t.Fatal("the damage that was reported is not in the verdict")
		}
		r.verdict()
		mu.Lock()
		if repeats > len(swept)/10 { // challenges and controls meet a last chunk now and then
			r.t.Errorf("%d copies were swept, with %d repeats", len(swept), repeats)
		}
		mu.Unlock()
		if r.verdict(); !slices.Equal(r.lostItems(), want) {
			r.t.Errorf("%d of %d losses were found", len(r.lostItems()), len(want))
		}
	})
}

// After a repair, a provider says 404 for most of what the epoch's plan still lists.
func TestReleasedCopiesAreNeitherDrawnNorTakenForAShutOut(t *testing.T) {
	for _, kept := range []int{2, 0} {
		items := catalogtest.Items(40, 1, 1)
		m := catalogtest.New(t, 7, catalogtest.Providers(1), items)
		var dropped []mesh.ItemID
		for _, item := range items[kept:] {
			dropped = append(dropped, item.ID)
		}
		planned := m.Version
		adopted := m.Change(t, catalog.Draft{Drop: dropped})
		m.Version = planned
		d := NewDesk(setup(m, 0))
		d.learnLosses(0, adopted.Ref(), new(docket.State))
		failures, shutOuts := 0, 0
		outcome := func(t batch.Target) mesh.Outcome { return outcomeIf(slices.Contains(dropped, t.Item), mesh.BadData) }
		for slot := range mesh.Slot(4) {
			s, end := must(d.Open(1, slot)), m.Genesis.Schedule.SlotStart(1, slot+1)
			for ask, ok := s.Next(end); ok; ask, ok = s.Next(end) {
				met := outcome(must(s.Target(ask)))
				if s.Record(ask, met, 0); met.Failed() {
					failures++
				}
			}
			for r, ok := d.NextRead(end); ok; r, ok = d.NextRead(end) {
				d.FinishRead(r, Answer{Outcome: outcome(r.Target)})
			}
			body := d.Close(s)
			shutOuts += body.ShutOut.Len() + len(body.Claims)
		}
		// One that keeps nothing is still audited, since it is paid until the release is in force.
		if (failures == 0) != (kept > 0) || shutOuts != 0 {
			t.Errorf("%d copies kept: %d failures, and %d claims or reports of a shut-out", kept, failures, shutOuts)
		}
	}
}

func TestReportedDamageReachesTheVerdictThroughAFloodOfFalseReports(t *testing.T) {
	withRig(t, 1, 700, 1, func(r *rig) {
		damaged := r.items[0]
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == damaged.ID && t.Offset+t.Length == t.Size, mesh.BadData)
		}
		tips, sent := new(exam.Tips), 0
		r.adjust = func(seat int, c *Config) {
			if seat == 0 {
				c.Tips = tips
			}
		}
		flood := func(reports int) {
			for range reports {
				item := r.items[sent%len(r.items)]
				_ = tips.Damaged(docket.ClaimOn(batch.Lost, batch.Target{Item: item.ID, Size: item.Size}.Around(0, 1)),
					netip.AddrFrom4([4]byte{192, 168, byte(sent >> 8), byte(sent)}))
				sent++
			}
		}
		flood(exam.MaxReports)
		truth := docket.ClaimOn(batch.Lost, batch.Target{Item: damaged.ID, Size: damaged.Size}.Around(damaged.Size-1, 1))
		if err := tips.Damaged(truth, netip.MustParseAddr("192.0.2.1")); err != nil {
			r.t.Fatal(err)
		}
		r.startAll()
		for range 3 { // one auditor takes it with a chance of a half in each of ten slots
			for end := r.schedule.Cutoff(r.table.Epoch + 1); end.Sub(r.now()) > r.schedule.SlotLength(); time.Sleep(r.schedule.SlotLength()) {
				flood(50)
			}
			r.verdict()
		}
		if lost := r.lostItems(); !slices.Equal(lost, []mesh.ItemID{damaged.ID}) {
			r.t.Errorf("%d copies are marked lost, want only the damaged one", len(lost))
		}
	})
}
