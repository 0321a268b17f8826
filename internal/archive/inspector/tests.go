package inspector

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// These bound what pauses, and the other tests, have open at once. They suffice for 40,000 providers of which half are off.
	pauseConnections, otherConnections = 9000, 3000
	// leastHashed is the smallest copy that a keyed hash is asked of. A borrower can fetch a smaller one in time.
	leastHashed = 32 << 20
	// limitsEvery is how many gaps lie between two questions about a daemon's limits.
	limitsEvery = 8
	// halfway is how near to a penalty a provider is warned, in percent.
	halfway = 50
)

// A budget counts the connections that some tests have open, or are about to. It is safe for concurrent use.
type budget struct {
	most int64
	open atomic.Int64
}

func (a *budget) hasRoom() bool { return a.open.Load() < a.most }

// take counts some connections. giveBack returns so many of them, or as many as are left.
func (a *budget) take(connections int) (giveBack func(int)) {
	var mu sync.Mutex
	a.open.Add(int64(connections))
	return func(n int) {
		mu.Lock()
		defer mu.Unlock()
		n = min(n, connections)
		connections -= n
		a.open.Add(-int64(n))
	}
}

func (in *Inspector) budgetOf(test rule.Test) *budget {
	if test == rule.Pause {
		return &in.ofPauses
	}
	return &in.ofOthers
}

// A plan says when a provider's next tests are due, but for pauses, which package pauses plans. It is secret, and is drawn anew after a restart.
type plan struct {
	due     [rule.Tests]time.Time
	running [rule.Tests]bool
	// limits is when its daemon is next asked for those, and warned when it was last sent a warning.
	limits, warned time.Time
	// complaint is when a reader's report may next start a test.
	complaint time.Time
}

// soloTests involve no other holder.
var soloTests = []rule.Test{rule.Witness, rule.Download, rule.Hash}

func (in *Inspector) firstDue(test rule.Test, now time.Time) time.Time {
	wait := in.rule.Wait(new(rule.Record), test, rule.Conditions{NoWitnesses: true}, in.random)
	return now.Add(time.Duration(in.random.Float64() * float64(wait)))
}

func (in *Inspector) firstPlan(now time.Time) (p plan) {
	for _, test := range soloTests {
		p.due[test] = in.firstDue(test, now)
	}
	p.limits = now.Add(time.Duration(in.random.Float64() * float64(in.Gap)))
	return p
}

func (in *Inspector) tester() *inspect.Tester {
	return &inspect.Tester{Mesh: in.Archive.Genesis.ID(), Secret: in.secret, Fetcher: in.Fetcher, Charter: in.view.Charter(), Answer: in.view.Charter().Params.AnswerTime()}
}

// startTests starts what is due.
func (in *Inspector) startTests(ctx context.Context, now time.Time) {
	tester, n := in.tester(), len(in.view.Providers())
	if in.ofPauses.hasRoom() {
		for planned := range in.pauses.Start(groups{in.view, in.notes.Providers, in.random}, now, in.random) {
			in.launch(ctx, tester, in.view.pauseTask(planned, tester, in.random), now)
			if !in.ofPauses.hasRoom() {
				break
			}
		}
	}
	// The others begin at a random provider, so that none always waits.
	for i, first := 0, in.random.IntN(n+1); i < n && in.ofOthers.hasRoom(); i++ {
		p := mesh.ProviderID((first + i) % n)
		if !in.view.isTested(p, in.notes.Providers) {
			continue
		}
		for _, test := range soloTests {
			if plan := &in.plans[p]; !plan.running[test] && plan.due[test].Before(now) {
				in.startSolo(ctx, tester, p, test, now)
			}
		}
		if in.plans[p].limits.Before(now) {
			in.askLimits(ctx, tester, p, now)
		}
	}
}

func (in *Inspector) startSolo(ctx context.Context, tester *inspect.Tester, p mesh.ProviderID, test rule.Test, now time.Time) {
	plan := &in.plans[p]
	length := in.rule.DownloadLength(&in.notes.Providers[p].Record, test, now)
	if t := in.view.task(tester, p, test, length, in.notes.Providers, in.random); t != nil {
		plan.running[test] = true
		in.launch(ctx, tester, t, now)
		return
	}
	plan.due[test] = now.Add(in.wait(p, test))
	// The service's own download takes a witness's place, and may have been planned while there were some.
	if test == rule.Witness && in.view.lacksWitnesses(p) && plan.due[rule.Download].Sub(now) > 2*in.Gap {
		plan.due[rule.Download] = now
	}
}

// launch runs a task, enters its results and plans its subjects' next tests.
func (in *Inspector) launch(ctx context.Context, tester *inspect.Tester, t *task, began time.Time) {
	t.closed = in.budgetOf(t.test).take(t.connections)
	v := in.view
	in.start(ctx, func() func() {
		results := in.runTask(ctx, t)
		reached := slices.ContainsFunc(results, func(r inspect.Result) bool { return r.Outcome != inspection.Absent || r.Took > 0 })
		in.controls.discount(ctx, v, tester, t, results)
		t.closed(t.connections)
		return func() {
			if t.planned != nil && !reached {
				in.pauses.Unsent(t.planned)
			}
			for i, result := range results {
				p := t.providers[i]
				o, listed := t.observation(i, result), in.view.stillLists(p, v)
				if listed {
					o = in.enter(p, o, result.Detail)
				}
				if wait := in.wait(p, t.test); t.planned != nil {
					in.pauses.End(t.planned, t.planned.Subjects[i], o, wait)
				} else if in.plans[p].running[t.test] = false; !t.reported || o.Failed() {
					in.plans[p].due[t.test] = began.Add(wait)
				}
				if result.Awake && listed {
					in.warn(ctx, tester, p)
				}
			}
		}
	})
}

// enter takes the result of a test, and returns it as it counts.
func (in *Inspector) enter(p mesh.ProviderID, o rule.Observation, detail string) rule.Observation {
	now, e := time.Now(), &in.notes.Providers[p]
	o.Epoch, _, _ = in.Archive.Genesis.Schedule.At(now)
	o.NoWitnesses = in.view.lacksWitnesses(p)
	in.rule.Charge(&e.Record, o, now)
	if !in.breakers[o.Test].admits(p, o, e.OnTrial(), len(in.view.passing)) {
		o.Outcome, o.Served, detail = inspection.Void, 0, "other providers have not passed this test lately: "+detail
	}
	if in.Count != nil {
		in.Count(o)
	}
	if o.Test == rule.Witness && o.Outcome != inspection.Absent {
		witness := &in.notes.Providers[o.Witness]
		witness.Reputation = witness.Reputation.With(o.Passed())
	}
	if o.Outcome == inspection.Capped && (e.Limits == nil || !rule.UsedUp(*e.Limits)) {
		in.plans[p].limits = now
	}
	if e.note(o, detail, now); e.Conviction == nil {
		e.Observe(o)
		in.decide(p, now)
	}
	return o
}

func (in *Inspector) wait(p mesh.ProviderID, test rule.Test) time.Duration {
	return in.rule.Wait(&in.notes.Providers[p].Record, test, in.view.conditions(p), in.random)
}

// warn tells a daemon that it is halfway to a penalty. A cheat learns nothing by that which the pace of the tests does not show.
func (in *Inspector) warn(ctx context.Context, tester *inspect.Tester, p mesh.ProviderID) {
	q, percent := in.notes.Providers[p].Worst()
	if percent < halfway || time.Since(in.plans[p].warned) < in.Gap/2 || !takesOrders(&in.view.Providers()[p]) || in.view.conditions(p).Down {
		return
	}
	in.plans[p].warned = time.Now()
	at, warning := in.view.source(p), inspection.Warning{Failing: q.Kind(), Percent: uint8(percent)}
	in.start(ctx, func() func() {
		_ = tester.Warn(ctx, at, warning, 2*in.Gap) // it is sent again while it holds
		return func() {}
	})
}

func (in *Inspector) askLimits(ctx context.Context, tester *inspect.Tester, p mesh.ProviderID, now time.Time) {
	in.plans[p].limits = now.Add(time.Duration((0.5 + in.random.Float64()) * limitsEvery * float64(in.Gap)))
	at := in.view.source(p)
	if at.Stock {
		return
	}
	giveBack, v := in.ofOthers.take(1), in.view
	in.start(ctx, func() func() {
		limits, err := tester.Limits(ctx, at)
		giveBack(1)
		return func() {
			if err == nil && in.view.stillLists(p, v) { // one that does not say keeps what it said last
				in.notes.Providers[p].Limits = &limits
			}
		}
	})
}
