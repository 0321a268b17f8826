package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/score/reward"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// payroll is a rig whose verdicts go to a ledger, as in `rewards`.
type payroll struct {
	*rig
	ledger       reward.Ledger
	ofStorage    reward.Ledger // from rules 7 on: as if there were no jobs
	storage      [4]int        // earned in all; an epoch has a million
	before, paid [4]int        // beyond that, before the last verdict and with it
}

func (r *payroll) verdict() {
	r.rig.verdict()
	pay := must(reward.EpochOf(r.table, r.Genesis.Charter))
	must(0, r.ledger.Add(pay))
	r.before = r.paid
	if pay.Seen == nil {
		r.addStorage()
	} else {
		must(0, r.ofStorage.Add(r.storageOf(pay)))
		r.storage = r.split(&r.ofStorage)
	}
	for p, amount := range r.split(&r.ledger) {
		r.paid[p] = amount - r.storage[p]
	}
}

// addStorage adds what the last verdict's rows earn for storage before rules 7.
func (r *payroll) addStorage() {
	claims := make([]uint64, len(r.rows))
	for p, row := range r.rows {
		claims[p] = row.PassingBytes * uint64(row.Score) / verdict.Unit
	}
	for p, part := range score.Apportion(10_000*(100-r.Genesis.Charter.Params.JobRewardPercent), claims) {
		r.storage[p] += int(part)
	}
}

// storageOf returns what an epoch would pay if there were no jobs, and no pay for them to take back.
func (r *payroll) storageOf(pay *reward.Epoch) *reward.Epoch {
	storage := &reward.Epoch{Number: pay.Number, Charter: pay.Charter, Rows: slices.Clone(pay.Rows), Unallocated: verdict.Whole, Seen: pay.Seen}
	bytes, plan := make([]uint64, len(pay.Rows)), must(challenge.NewPlan(r.Version, pay.Number))
	for p, row := range pay.Rows {
		if bytes[p] = row.PassingBytes; row.ProvenFailed() {
			bytes[p] = plan.Holdings(row.ID).Bytes
		}
	}
	for p, slice := range score.Apportion(pay.Seen.Budget, bytes) {
		row, rate := &storage.Rows[p], pay.Earned[mesh.ProviderID(p)].Served
		if row.Verified() && row.Standing.Passes() {
			rate = row.Score
		}
		row.Share = slice * uint64(rate) / verdict.Unit
		storage.Unallocated -= row.Share
	}
	return storage
}

// split returns what a ledger pays each provider, of a million an epoch.
func (r *payroll) split(ledger *reward.Ledger) (amounts [4]int) {
	for _, payment := range must(ledger.Split(must(reward.ParseAmount(fmt.Sprint(r.table.Epoch, "000000"))))).Payments {
		p := slices.IndexFunc(r.rows, func(row verdict.ProviderRow) bool { return cmp.Or(row.Payee, row.Name) == payment.Payee })
		amounts[p] = must(strconv.Atoi(payment.Amount.String()))
	}
	return amounts
}

// perByte returns all that a provider has been paid, for each of the bytes that pass in the last verdict.
func (r *payroll) perByte(p int) float64 {
	return float64(r.paid[p]+r.storage[p]) / float64(r.rows[p].PassingBytes)
}

// jobPay reports whether the last verdict pays a provider for more than its storage, rounding apart.
// It fails the test if the amount is too large for rounding, and too small to be pay for jobs.
func (r *payroll) jobPay(p mesh.ProviderID) bool {
	const rounding, leastPay = 100, 5000
	pay := r.paid[p] - r.before[p]
	if pay < -rounding || pay > rounding && pay < leastPay {
		r.t.Errorf("verdict %d pays provider %d an amount of %d beyond its storage", r.table.Epoch, p, pay)
	}
	return pay >= leastPay
}

// jobOnItem returns a record that is due in the running epoch, of a job on one of the provider's items.
func (r *rig) jobOnItem(p mesh.ProviderID, n int, result job.Digest) job.Record {
	j := r.record(p, n, result, 1).Job
	j.Input, j.InputSize, j.Epoch = r.items[p].ID, r.inputSize, r.table.Epoch+1
	rec := job.Sign(catalogtest.ProviderKey(p), r.Genesis.ID(), j, result)
	must(0, rec.Countersign(r.Archive, r.Genesis.ID(), j.Epoch))
	return rec
}

// withLongRig is withRig where a re-run's patience is short beside an epoch.
func withLongRig(t *testing.T, test func(*rig)) {
	m := meshtest.New(7)
	m.Genesis.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), 5*time.Minute)
	params := &m.Genesis.Charter.Params
	params.AnswerMillis, params.MinRuns, params.RerunPercent = 2000, 14, 100
	items := catalogtest.Items(20, 4, 1)
	onRig(t, rigged{catalogtest.Found(t, m, catalogtest.WithJobs(catalogtest.Providers(4)), items), items}, test)
}

func TestACrowdOfRerunsCostsASlowHolderNoPay(t *testing.T) {
	withLongRig(t, func(rig *rig) {
		r := &payroll{rig: rig}
		line := narrowLine()
		r.inputSize = 5 << 20
		right := r.jobOnItem(0, 0, job.Digest{1})
		r.adjust = func(seat int, c *Config) {
			c.FetchInput = line.fetchAt(seat)
			if seat > 4 {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					body.Claims = []batch.Claim{batch.ClaimOnJob(batch.Unserved, &right)}
				}
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(right, 0)
		paid := 0
		for range 4 * docket.Lifetime {
			if r.verdict(); r.jobPay(0) {
				paid++
			}
		}
		if paid != 1 {
			r.t.Errorf("its job was paid %d times, and there are %d holds", paid, len(r.state.Holds))
		}
	})
}

func TestACheatWhoseLineFeedsOneRerunAtATimeIsBarred(t *testing.T) {
	withLongRig(t, func(r *rig) {
		line := narrowLine()
		r.inputSize = 5 << 20
		r.adjust = func(seat int, c *Config) {
			c.FetchInput = line.fetchAt(seat)
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(r.jobOnItem(0, 0, job.Digest{2}), 0)
		for range r.Genesis.Charter.Params.CheatEpochs {
			if r.verdict(); r.rows[0].BarredUntil != 0 {
				return
			}
		}
		r.t.Errorf("it is not barred, and there are %d holds", len(r.state.Holds))
	})
}

func TestAnInputThatAlwaysDripsHoldsItsProvidersPay(t *testing.T) {
	withLongRig(t, func(r *rig) {
		line := drip()
		r.adjust = func(seat int, c *Config) { c.FetchInput = line.fetchAt(seat) }
		r.startAll()
		r.until(1, 0.5)
		for n := range 5 {
			r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
		}
		for range docket.Lifetime {
			r.verdict()
		}
		if len(r.state.Holds) == 0 {
			r.t.Error("nothing is held")
		}
	})
}

func TestAHeldJobThatIsSlowToFetchDelaysNoOtherRerun(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		var back atomic.Bool
		r.adjust = func(_ int, c *Config) {
			c.FetchInput = func(ctx context.Context, _ View, rec *job.Record, _ *rerun.Fetch) rerun.Outcome {
				if rec.Provider == 1 {
					return rerun.Outcome{}
				} else if !back.Load() {
					return rerun.Outcome{Err: rerun.ErrRefused}
				}
				wait.For(ctx, 2*time.Minute)
				return rerun.Outcome{Err: rerun.ErrIncomplete}
			}
		}
		r.startAll()
		r.until(1, 0.5)
		for n := range 5 {
			r.carry(r.jobOnItem(0, n, job.Digest{1}), 1)
		}
		for range 2 {
			r.verdict()
		}
		back.Store(true)
		for range 2 {
			r.verdict()
		}
		for n := range 5 {
			r.carry(r.jobOnItem(1, n, job.Digest{2}), 1)
		}
		for range 2 {
			r.verdict()
		}
		if len(r.state.Holds) == 0 || r.rows[1].BarredUntil == 0 {
			r.t.Errorf("with %d holds, the cheat is barred until %d", len(r.state.Holds), r.rows[1].BarredUntil)
		}
	})
}

func TestJobPayWaitsWhileNoHolderServesAnInput(t *testing.T) {
	const cheat, away, slandered = 0, 1, 2
	withRig(t, 4, 5, 2, func(rig *rig) {
		r := &payroll{rig: rig}
		var serving atomic.Bool
		right := r.jobOnItem(slandered, 0, job.Digest{1})
		r.adjust = func(seat int, c *Config) {
			c.FetchInput = refusing(func(rec *job.Record) bool { return rec.Provider != slandered && (!serving.Load() || seat == 0) })
			if seat > 4 {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					body.Claims = []batch.Claim{batch.ClaimOnJob(batch.Unserved, &right)}
				}
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(right, 0)
		for n := range 5 {
			r.carry(r.jobOnItem(cheat, n, job.Digest{2}), 1)
			r.carry(r.jobOnItem(away, n, job.Digest{1}), 2)
		}
		if r.verdict(); r.jobPay(cheat) || r.jobPay(away) || !r.jobPay(slandered) {
			r.t.Fatalf("the first verdict has %+v", r.rows)
		}
		for range 2 * docket.Lifetime {
			if r.verdict(); r.jobPay(cheat) || r.jobPay(away) || r.rows[cheat].BarredUntil+r.rows[away].BarredUntil != 0 {
				r.t.Fatalf("with the inputs unserved, verdict %d has %+v", r.table.Epoch, r.rows)
			}
		}
		serving.Store(true)
		paid := map[mesh.ProviderID]int{}
		for range docket.Lifetime + 1 {
			r.verdict()
			for p := range mesh.ProviderID(3) {
				if r.jobPay(p) {
					paid[p]++
				}
			}
		}
		if len(paid) != 1 || paid[away] != 1 || r.rows[cheat].BarredUntil == 0 || r.rows[away].BarredUntil != 0 || len(r.state.Holds)+len(r.state.HeldJobs) > 0 {
			r.t.Fatalf("once they were served, verdicts paid %v, and the last has %+v and %d holds", paid, r.rows, len(r.state.Holds))
		}
	})
}

func TestJobsThatWereHeldAndAreRightEarnWhatOthersDid(t *testing.T) {
	const held, other = 0, 1
	for _, failsWhenFreed := range []bool{false, true} {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			var serving, down atomic.Bool
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(down.Load() && t.Provider < 2, mesh.NoAnswer)
			}
			r.adjust = func(_ int, c *Config) {
				c.FetchInput = refusing(func(rec *job.Record) bool { return rec.Provider == held && rec.Epoch == 1 && !serving.Load() })
			}
			r.startAll()
			for epoch := range mesh.Epoch(4) {
				r.until(epoch+1, 0.5)
				for n := range 3 {
					r.carry(r.jobOnItem(held, n, job.Digest{1}), 1)
					r.carry(r.jobOnItem(other, n, job.Digest{1}), 2)
				}
				if r.verdict(); r.jobPay(held) {
					r.t.Fatalf("verdict %d holds nothing", r.table.Epoch)
				}
			}
			serving.Store(true)
			for range 2 * docket.Lifetime {
				r.verdict()
				down.Store(failsWhenFreed && len(r.state.Holds) == 0)
			}
			if r.paid[held] < r.paid[other]*99/100 || r.paid[other] < r.paid[held]*99/100 || r.ledger.Waiting() {
				r.t.Errorf("failing when freed: %v; the providers are paid %v", failsWhenFreed, r.paid)
			}
		})
	}
}

func TestAnOutageOfTheAuditorsRunsOutNoHold(t *testing.T) {
	lasts := mesh.DefaultParams().CheatEpochs
	for _, before := range []uint64{0, lasts - 1} { // verdicts between the hold and the outage
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			var serving atomic.Bool
			r.adjust = func(_ int, c *Config) {
				c.FetchInput = refusing(func(*job.Record) bool { return !serving.Load() })
			}
			r.startAll()
			r.until(1, 0.5)
			r.carry(r.jobOnItem(0, 0, job.Digest{1}), 1)
			for range 1 + before {
				r.verdict()
			}
			if r.state.HeldJobs[0] != 1 {
				r.t.Fatal("the job is not held")
			}
			for seat := range r.runners {
				r.stop(seat)
			}
			serving.Store(true)
			for range lasts + 1 {
				r.verdict()
			}
			r.startAll()
			for range docket.Lifetime {
				r.verdict()
			}
			if r.paid[0] < 190_000 {
				r.t.Errorf("with an outage after %d verdicts, the providers are paid %v", before, r.paid)
			}
		})
	}
}

func TestAuditorsThatRunNoJobsAccuseNobody(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		r.adjust = func(_ int, c *Config) {
			c.RunsNoJobs, c.FetchInput = true, refusing(func(*job.Record) bool { return true })
		}
		r.startAll()
		r.until(1, 0.5)
		for n := range 5 {
			r.carry(r.jobOnItem(0, n, job.Digest{1}), 1)
		}
		r.verdict()
		if accusers := r.batches(func(b *batch.Batch) bool { return len(b.Claims) > 0 }); len(accusers) > 0 || r.rows[0].Jobs != 5 {
			r.t.Errorf("%d batches make claims, and %d jobs count", len(accusers), r.rows[0].Jobs)
		}
	})
}

func TestPromise7ARecordWhoseAuditorsMissManyVerdictsIsPaidOnceAndRerun(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		r.startAll()
		r.until(1, 0.5)
		for n := range 5 {
			r.carry(r.record(0, n, job.Digest{2}, 1), 0)
		}
		r.carry(r.record(1, 0, job.Digest{1}, 1), 0)
		book := r.runners[0].config.Records
		r.stop(0)
		for range 2 * docket.Lifetime {
			r.verdict()
		}
		r.adjust = func(_ int, c *Config) { c.Records = book }
		r.start(0)
		var jobs uint32
		for range docket.Lifetime {
			r.verdict()
			jobs += r.rows[1].Jobs
		}
		if jobs != 1 || r.rows[0].BarredUntil == 0 || book.Counts().Missed > 0 {
			r.t.Errorf("the right job was paid %d times, the cheat is barred until %d, and the auditor counts %+v", jobs, r.rows[0].BarredUntil, book.Counts())
		}
	})
}
