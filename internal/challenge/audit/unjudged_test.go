package audit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestAWrongJobThatAuditorsCannotFinishIsNotPaid(t *testing.T) {
	getsAway := func(endless bool) (free bool) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			r.adjust = func(_ int, c *Config) {
				if endless {
					c.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) { return job.Digest{}, rerun.ErrEndless }
				}
			}
			r.startAll()
			r.until(1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			for range docket.Lifetime + 1 {
				r.verdict()
			}
			free = r.paid[0] > 190_000 && !isBarred(rig)
		})
		return free
	}
	if getsAway(false) {
		t.Fatal("it is paid even if auditors finish it")
	}
	if getsAway(true) {
		t.Error("five wrong results are paid, and their provider is not barred")
	}
}

// heldThenServed has a wrong or right result held, serves its input, and lets rerun answer for some verdicts.
func heldThenServed(r *payroll, result job.Digest, rerun func(seat int) (job.Digest, error)) {
	var serving atomic.Bool
	r.adjust = func(seat int, config *Config) {
		config.FetchInput = refusing(func(*job.Record) bool { return !serving.Load() })
		config.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) { return rerun(seat) }
	}
	r.startAll()
	r.until(1, 0.5)
	r.carry(r.jobOnItem(0, 0, result), 1)
	if r.verdict(); !isHeld(r.rig) {
		r.t.Fatal("the job is not held")
	}
	serving.Store(true)
	for range docket.Lifetime {
		r.verdict()
	}
}

func TestAHeldJobThatIsTooSlowForAuditorsWaitsUntilMoreThanFFinishIt(t *testing.T) {
	for _, cheat := range []bool{false, true} {
		for _, fastAtOnce := range []bool{false, true} {
			withRig(t, 4, 5, 2, func(rig *rig) {
				r := &payroll{rig: rig}
				var fast atomic.Bool
				fast.Store(fastAtOnce)
				heldThenServed(r, map[bool]job.Digest{false: {1}, true: {2}}[cheat], func(seat int) (job.Digest, error) {
					if seat < 3 && fast.Load() {
						return job.Digest{1}, nil
					}
					return job.Digest{}, rerun.ErrEndless
				})
				if !fast.Swap(true) {
					if !isHeld(rig) || r.paid[0] > 100 {
						r.t.Fatalf("with no result, the job is held: %v; and paid %d", isHeld(rig), r.paid[0])
					}
					for range docket.Lifetime + 2 {
						r.verdict()
					}
				}
				if isHeld(rig) || isBarred(rig) != cheat || r.paid[0] > 190_000 == cheat {
					r.t.Errorf("cheat: %v; held: %v; barred: %v; paid %d", cheat, isHeld(rig), isBarred(rig), r.paid[0])
				}
			})
		}
	}
}

func TestAHeldJobWhoseModuleIsLostIsNotPaid(t *testing.T) {
	withRig(t, 4, 5, 2, func(rig *rig) {
		r := &payroll{rig: rig}
		heldThenServed(r, job.Digest{2}, func(int) (job.Digest, error) { return job.Digest{}, rerun.ErrNoModule })
		if !isHeld(rig) || r.paid[0] > 100 {
			r.t.Errorf("the job is held: %v; and its wrong result earns %d", isHeld(rig), r.paid[0])
		}
	})
}

func TestAProviderThatHasLostAHeldModuleForfeitsThatPayAndIsPaidForLaterJobs(t *testing.T) {
	withRig(t, 4, 5, 2, func(rig *rig) {
		r := &payroll{rig: rig}
		held := r.jobOnItem(0, 0, job.Digest{2})
		r.adjust = func(_ int, c *Config) {
			refuse := refusing(func(rec *job.Record) bool { return rec.Result == held.Result })
			c.FetchInput = func(ctx context.Context, v View, rec *job.Record, f *rerun.Fetch) rerun.Outcome {
				out := refuse(ctx, v, rec, f)
				out.ModuleGone = errors.Is(out.Err, rerun.ErrRefused)
				return out
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(held, 1)
		for range docket.Lifetime + 1 {
			r.verdict()
		}
		forfeited := r.paid[0] < 100
		r.carry(r.jobOnItem(0, 1, job.Digest{1}), 1)
		r.verdict()
		if !forfeited || isHeld(rig) || isBarred(rig) || !r.jobPay(0) || r.paid[0] > 210_000 {
			r.t.Errorf("there are %d holds, and it is paid %d", len(r.state.Holds), r.paid[0])
		}
	})
}
