package audit

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// holderLine is the uplink of the only holder of jobs' inputs. Each job has an input of its own.
type holderLine struct {
	seconds   float64   // that an input takes with all of the line
	oneReader bool      // fetches that overlap all bring nothing; otherwise they share it equally
	steps     *lockstep // if the rig runs so

	mu      sync.Mutex
	readers int
	began   int                   // fetches so far
	got     map[heldInput]float64 // in seconds of the line
}

// heldInput is a job's input at an auditor.
type heldInput struct {
	seat int
	job  mesh.Hash
}

func narrowLine() *holderLine { return &holderLine{seconds: 20, oneReader: true} }
func sharedLine() *holderLine { return &holderLine{seconds: 60} }
func drip() *holderLine       { return &holderLine{seconds: math.Inf(1)} }

// fetchAt returns a seat's FetchInput.
func (l *holderLine) fetchAt(seat int) fetchFunc {
	return func(ctx context.Context, _ View, rec *job.Record, order *rerun.Fetch) rerun.Outcome {
		own, turn := heldInput{seat, rec.ID()}, order.Turn
		if order.Probe {
			turn = time.Second
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.got == nil {
			l.got = map[heldInput]float64{}
		}
		if slices.ContainsFunc(order.Peers, func(id mesh.AuditorID) bool { return l.got[heldInput{int(id), own.job}] >= l.seconds }) {
			l.got[own] = l.seconds
		}
		if !order.Holders || l.got[own] >= l.seconds {
			return l.outcome(own, l.got[own])
		}
		l.readers++
		l.began++
		had, crowded, began := l.got[own], l.readers > 1, l.began
		for going := ctx.Err() == nil; turn > 0 && l.got[own] < l.seconds && going; turn -= time.Second {
			l.mu.Unlock()
			going = l.sleep(ctx, time.Second)
			if l.mu.Lock(); !l.oneReader {
				l.got[own] += 1 / float64(l.readers)
			} else if crowded || l.began != began {
				l.got[own] = had
			} else {
				l.got[own]++
			}
		}
		l.readers--
		return l.outcome(own, had)
	}
}

func (l *holderLine) sleep(ctx context.Context, d time.Duration) bool {
	if l.steps != nil {
		return l.steps.sleep(d)
	}
	return wait.For(ctx, d)
}

// outcome ends a fetch that began with so many seconds of its input.
func (l *holderLine) outcome(own heldInput, had float64) rerun.Outcome {
	if l.got[own] < l.seconds {
		return rerun.Outcome{Err: rerun.ErrIncomplete, Starved: l.got[own] == had}
	}
	return rerun.Outcome{}
}

type fetchFunc = func(context.Context, View, *job.Record, *rerun.Fetch) rerun.Outcome

// refusing returns a FetchInput that gets nothing from anyone while refuses says so, and otherwise everything at once.
func refusing(refuses func(*job.Record) bool) fetchFunc {
	return func(_ context.Context, _ View, rec *job.Record, order *rerun.Fetch) rerun.Outcome {
		switch {
		case !refuses(rec):
			return rerun.Outcome{}
		case order.Holders:
			return rerun.Outcome{Err: rerun.ErrRefused}
		}
		return rerun.Outcome{Err: rerun.ErrIncomplete}
	}
}

// steadyJobs is 20 jobs an epoch at provider 0, of which each auditor samples three or four.
type steadyJobs struct {
	seed   uint64
	epoch  time.Duration
	result job.Digest
	line   func() *holderLine
	// lie, if not nil, is the claim that two auditors make of each epoch's first job.
	lie func(*job.Record) batch.Claim
}

// reaches reports whether one of so many verdicts is as wanted.
func (s steadyJobs) reaches(t *testing.T, verdicts int, wanted func(*rig) bool) (reached bool) {
	line := s.line()
	m := rigMeshUnder(t, mesh.DefaultParams().Rules, 4, 5, 2, func(g *mesh.Genesis) {
		g.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), s.epoch)
		g.Charter.Params.AnswerMillis = 2000
	})
	onRig(t, m, func(r *rig) {
		r.inputSize = 15 << 20 // a minute of a slow uplink
		var first atomic.Pointer[job.Record]
		r.adjust = func(seat int, c *Config) {
			c.FetchInput = line.fetchAt(seat)
			if seat > 4 && s.lie != nil {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					if rec := first.Load(); rec != nil {
						body.Claims = []batch.Claim{s.lie(rec)}
					}
				}
			}
		}
		line.steps = r.inLockstep(s.seed)
		firstJob := 20 * int(s.seed) // so that verdicts, and their draws, differ by seed
		for ; verdicts > 0 && !reached; verdicts-- {
			line.steps.runUntil(r.at(r.table.Epoch+1, 0.5))
			for n := range 20 {
				r.carry(r.jobOnItem(0, firstJob+n, s.result), n%7)
			}
			first.Store(new(r.jobOnItem(0, firstJob, s.result)))
			line.steps.runUntil(r.schedule.Cutoff(r.table.Epoch + 1))
			r.verdict()
			reached = wanted(r)
		}
	})
	return reached
}

func isBarred(r *rig) bool { return r.rows[0].BarredUntil != 0 }
func isHeld(r *rig) bool   { return len(r.state.Holds) > 0 }
func forfeits(r *rig) bool { return must(r.table.JobPays())[0].Forfeits }

func callUnserved(rec *job.Record) batch.Claim { return batch.ClaimOnJob(batch.Unserved, rec) }

var steadySeed = flag.Uint64("steady-seed", 0, "the first seed of the steady jobs")

// eachSteadySeed runs a test with three orders of events, or with one under -short.
func eachSteadySeed(t *testing.T, name string, s steadyJobs, test func(*testing.T, steadyJobs)) {
	seeds := uint64(3)
	if testing.Short() {
		seeds = 1
	}
	for i := range seeds {
		s := s
		s.seed = *steadySeed + i
		t.Run(fmt.Sprint(name, ", seed ", s.seed), func(t *testing.T) {
			t.Parallel()
			test(t, s)
		})
	}
}

func TestASeedFixesARunOfSteadyJobs(t *testing.T) {
	var roots [3]mesh.Hash
	for i, seed := range []uint64{1, 1, 2} {
		s := steadyJobs{seed: seed, epoch: 80 * time.Second, result: job.Digest{1}, line: narrowLine}
		s.reaches(t, 6, func(r *rig) bool { roots[i] = r.table.Root(); return false })
	}
	if roots[0] != roots[1] || roots[0] == roots[2] {
		t.Errorf("the last verdicts are %v", roots)
	}
}

// These four are separate tests so that they can run in separate processes.
func TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay(t *testing.T) {
	costsNoPay(t, "it feeds one at a time", steadyJobs{line: narrowLine})
}

func TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPayInShorterEpochs(t *testing.T) {
	costsNoPay(t, "epochs are shorter", steadyJobs{line: narrowLine, epoch: 80 * time.Second})
}

func TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPayIfTheLineIsShared(t *testing.T) {
	costsNoPay(t, "it is shared", steadyJobs{line: sharedLine})
}

func TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPayIfAuditorsLie(t *testing.T) {
	costsNoPay(t, "liars call it unserved", steadyJobs{line: sharedLine, lie: callUnserved})
}

func costsNoPay(t *testing.T, name string, s steadyJobs) {
	s.epoch, s.result = cmp.Or(s.epoch, 90*time.Second), job.Digest{1}
	eachSteadySeed(t, name, s, func(t *testing.T, s steadyJobs) {
		var lastPaid, longestWait mesh.Epoch
		var root mesh.Hash
		defer func() { t.Logf("pay waits for up to %d epochs; the last verdict is %s", longestWait, root.Short()) }()
		if s.reaches(t, 40, func(r *rig) bool {
			if len(r.state.HeldJobs) == 0 {
				lastPaid = r.table.Epoch
			}
			longestWait, root = max(longestWait, r.table.Epoch-lastPaid), r.table.Root()
			return forfeits(r) || isBarred(r) || r.table.Epoch > lastPaid+24
		}) {
			t.Error("the provider loses its pay, or waits a day for it")
		}
	})
}

func TestACheatWhoseLineSteadyJobsSwampIsBarred(t *testing.T) {
	for name, s := range map[string]steadyJobs{
		"short epochs": {epoch: 90 * time.Second},
		"long epochs":  {epoch: 5 * time.Minute},
		"with liars":   {epoch: 5 * time.Minute, lie: callUnserved},
	} {
		s.result, s.line = job.Digest{2}, sharedLine
		eachSteadySeed(t, name, s, func(t *testing.T, s steadyJobs) {
			if !s.reaches(t, 2*docket.Lifetime, isBarred) {
				t.Error("it is not barred")
			}
		})
	}
}

func TestSteadyJobsWhoseInputsAlwaysDripAreHeld(t *testing.T) {
	for _, epoch := range []time.Duration{time.Minute, 90 * time.Second} {
		eachSteadySeed(t, epoch.String(), steadyJobs{epoch: epoch, result: job.Digest{2}, line: drip}, func(t *testing.T, s steadyJobs) {
			if !s.reaches(t, docket.Lifetime, isHeld) {
				t.Error("nothing is held")
			}
		})
	}
}

func TestOneStalledFetchDelaysNoConvictionByAVerdict(t *testing.T) {
	withLongRig(t, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.FetchInput = stallingFirst(1, 15*time.Second) }
		r.startAll()
		r.until(1, 0.5)
		for n := range 20 {
			r.carry(r.jobOnItem(0, n, job.Digest{2}), n%7)
		}
		if r.verdict(); !isBarred(r) {
			r.t.Error("the cheat is not barred")
		}
	})
}

// stallingFirst returns a FetchInput whose first calls take long and bring nothing.
func stallingFirst(calls int, stall time.Duration) fetchFunc {
	var made atomic.Int32
	return func(ctx context.Context, _ View, _ *job.Record, _ *rerun.Fetch) rerun.Outcome {
		if int(made.Add(1)) > calls {
			return rerun.Outcome{}
		}
		wait.For(ctx, stall)
		return rerun.Outcome{Err: rerun.ErrIncomplete}
	}
}

func TestStallingEachAuditorOnceSparesNoJobItsSample(t *testing.T) {
	const jobs = 100
	var reruns [2]atomic.Int32 // without the stall, and with it
	for stalls := range reruns {
		withLongRig(t, func(r *rig) {
			r.adjust = func(_ int, c *Config) {
				c.FetchInput = stallingFirst(stalls, 90*time.Second)
				c.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) {
					reruns[stalls].Add(1)
					return job.Digest{1}, nil
				}
			}
			r.startAll()
			r.until(1, 0.5)
			for n := range jobs {
				r.carry(r.jobOnItem(0, n, job.Digest{1}), n%7)
			}
			for range docket.Lifetime {
				r.verdict()
			}
		})
	}
	if without, with := reruns[0].Load(), reruns[1].Load(); without < jobs || with < without*3/4 {
		t.Errorf("there were %d re-runs without the stall, and %d with it", without, with)
	}
}
