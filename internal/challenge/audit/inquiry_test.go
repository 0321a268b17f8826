package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestALostCopyFailsUntilItIsRepaired(t *testing.T) {
	for _, outcome := range []mesh.Outcome{mesh.BadData, mesh.NoAnswer} {
		withRig(t, 2, 60, 43, func(r *rig) {
			var repaired atomic.Bool
			lost := r.items[0]
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Item == lost.ID && !repaired.Load(), outcome)
			}
			r.startAll()
			for range 3 {
				r.verdict()
				r.expectFailed()
				if len(r.state.Placements) != 1 || r.state.Loss(0, lost.ID) == nil {
					r.t.Fatalf("%v: verdict %d has %+v", outcome, r.table.Epoch, r.state.Placements)
				}
			}
			repaired.Store(true)
			if outcome == mesh.BadData {
				r.relist(lost.ID)
			}
			if r.verdict(); len(r.state.Placements) != 0 {
				r.t.Fatalf("%v: after repair the verdict has %+v", outcome, r.state.Placements)
			}
		})
	}
}

func TestAProviderThatAnswersAgainIsFollowedUpAgain(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(2), catalogtest.Items(20, 2, 1))
	d, shutOuts, claims := NewDesk(setup(m, 0)), 0, 0
	for slot := range mesh.Slot(6) {
		s, end := must(d.Open(1, slot)), m.Genesis.Schedule.SlotStart(1, slot+1)
		var silentOn batch.Target
		for ask, ok := s.Next(end); ok; ask, ok = s.Next(end) {
			if failing := ask.Run == int(slot) && slot%3 == 0; failing || slot >= 2 {
				s.Record(ask, outcomeIf(failing, mesh.NoAnswer), 0)
			}
		}
		// The first follow-up meets an outage, and the second a lost copy.
		for r, ok := d.NextRead(end); ok; r, ok = d.NextRead(end) {
			silentOn = cmp.Or(silentOn, r.Target)
			d.FinishRead(r, Answer{Outcome: outcomeIf(slot < 3 || r.Target == silentOn, mesh.NoAnswer)})
		}
		body := d.Close(s)
		shutOuts, claims = shutOuts+body.ShutOut.Len(), claims+len(body.Claims)
	}
	if shutOuts != 1 || claims != 1 {
		t.Fatalf("%d shut-out reports and %d claims, want one of each", shutOuts, claims)
	}
}

func TestKeepingOnlyTheRecheckedRangeIsNoRepair(t *testing.T) {
	withRig(t, 2, 60, 43, func(r *rig) {
		var kept atomic.Pointer[batch.Target]
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == r.items[0].ID && (kept.Load() == nil || *kept.Load() != t), mesh.BadData)
		}
		r.startAll()
		r.verdict()
		kept.Store(&r.state.Placements[0].Target)
		for range 2 {
			if r.verdict(); r.state.Loss(0, r.items[0].ID) == nil {
				r.t.Fatal("the copy passes again")
			}
		}
	})
}

func TestAnOutageLosesNoCopy(t *testing.T) {
	withRig(t, 20, 10, 10, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider > 0 && r.now().Before(r.at(1, float64(t.Provider)/4)), mesh.NoAnswer)
		}
		r.startAll()
		if r.verdict(); len(r.state.Placements) != 0 {
			r.t.Fatalf("the verdict has %+v", r.state.Placements)
		}
		r.verdict()
		r.expectFailed()
	})
}

func TestShuttingOutMoreThanFAuditorsFails(t *testing.T) {
	withRig(t, 4, 10, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			late := r.now().After(r.at(1, 5)) // late enough to stay under both other rules
			return outcomeIf(late && seat < []int{0, 2, 3, 3}[t.Provider], []mesh.Outcome{2: mesh.NoAnswer, 1: mesh.NoAnswer, 3: mesh.BadData}[t.Provider])
		}
		r.startAll()
		r.verdict()
		r.expectFailed(2, 3)
		if r.rows[2].Standing != verdict.FailedShutOut || r.rows[3].Standing != verdict.FailedShutOut {
			r.t.Fatalf("they are %v and %v", r.rows[2].Standing, r.rows[3].Standing)
		}
	})
}

func TestAuditorsThatDoNotReadAreFound(t *testing.T) {
	withRig(t, 20, 10, 43, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider == 19, mesh.BadData) }
		r.adjust = func(seat int, c *Config) {
			switch seat {
			case 0: // makes its bytes up
				c.Generate = func(mesh.ProviderID, time.Time) (mesh.Outcome, bool) { return mesh.Pass, true }
			case 2: // lists only tickets that nobody can test
				c.Edit = func(_ batch.Origin, plan *challenge.Plan, body *batch.Body) {
					var dead []int
					for run := range 16 {
						dead = append(dead, plan.First(19)+run)
					}
					body.Tickets = batch.NewSet(dead)
				}
			case 1: // asks one in four, and reports that all passed
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					body.Tickets = batch.NewSet(slices.DeleteFunc(slices.Collect(body.Tickets.All()), func(run int) bool { return run%4 != 0 }))
				}
			}
		}
		r.startAll()
		r.verdict()
		rows, err := r.table.AuditorRows()
		for seat, row := range rows {
			if (row.Doubt == verdict.Idle) != (seat < 3) {
				r.t.Errorf("auditor %d has doubt %v", seat, row.Doubt)
			}
		}
		if err != nil {
			r.t.Fatal(err)
		}
	})
}

func (r *rig) record(p mesh.ProviderID, n int, result job.Digest, due mesh.Epoch) job.Record {
	j := job.Job{Program: job.Program{Client: job.Tag(r.Genesis.Charter.Archive)}, Epoch: 1, Provider: p, Args: []string{fmt.Sprint(n)}}
	rec := job.Sign(catalogtest.ProviderKey(p), r.Genesis.ID(), j, result)
	if err := rec.Countersign(r.Archive, r.Genesis.ID(), due); err != nil {
		r.t.Fatal(err)
	}
	return rec
}

func (r *rig) carry(rec job.Record, seats ...int) {
	for rank, seat := range seats {
		if err := r.runners[seat].config.Records.Accept(rec, rank, r.Genesis.Charter, time.Now()); err != nil {
			r.t.Fatal(err)
		}
	}
}

func TestARecordIsCarriedOnceEvenIfItsFirstCarrierDies(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		r.startAll()
		r.until(1, 1.5)
		r.carry(r.record(0, 0, job.Digest{1}, 1), 1, 2, 3)
		r.carry(r.record(1, 0, job.Digest{1}, 1), 0, 2, 3)
		r.carry(r.record(2, 0, job.Digest{1}, 2), 4, 5, 6)
		r.stop(0)
		for _, want := range [][]uint32{{1, 1, 0, 0}, {0, 0, 1, 0}} {
			r.verdict()
			for p, row := range r.rows {
				if row.Jobs != want[p] {
					r.t.Errorf("verdict %d: provider %d has %d jobs", r.table.Epoch, p, row.Jobs)
				}
			}
		}
		if carriers := r.batches(func(b *batch.Batch) bool { return len(b.Jobs.Records()) > 0 }); len(carriers) != 3 {
			r.t.Errorf("%d batches carry the 3 records", len(carriers))
		}
	})
}

func TestOnlyAWrongResultBarsAProvider(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		right := r.record(0, 0, job.Digest{1}, 1)
		framed := r.record(3, 0, job.Digest{1}, 1) // a client's doing: its provider never signed this
		framed.Result[0]++
		_ = framed.Countersign(r.Archive, r.Genesis.ID(), 1)
		r.adjust = func(seat int, c *Config) {
			c.Rerun = func(_ context.Context, _ View, rec *job.Record) (job.Digest, error) {
				if len(r.batches(func(b *batch.Batch) bool { return len(b.Jobs.Records()) > 0 })) == 0 {
					r.t.Error("a job was re-run before its record was in a batch")
				}
				if rec.Provider == 2 {
					return job.Digest{}, errors.New("ran out of time")
				}
				return job.Digest{1}, nil
			}
			if seat > 4 {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					body.Claims = []batch.Claim{{Kind: batch.WrongJob, Job: &right}}
				}
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(right, 0)
		r.carry(framed, 0)
		for n := range 5 {
			r.carry(r.record(1, n, job.Digest{2}, 1), 1)
			r.carry(r.record(2, n, job.Digest{2}, 1), 2)
		}
		r.verdict()
		for p, row := range r.rows {
			if (row.BarredUntil == 25) != (p == 1) {
				r.t.Errorf("provider %d is barred until %d", p, row.BarredUntil)
			}
		}
	})
}
