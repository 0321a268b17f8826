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

// A plan says when a provider's next tests are due. It is secret, and is drawn anew after a restart.
type plan struct {
	due     [rule.Tests]time.Time
	running [rule.Tests]bool
	// putOff is since when its pause has waited for the other holders, or zero.
	putOff time.Time
	// limits is when its daemon is next asked for those, and warned when it was last sent a warning.
	limits, warned time.Time
}

func (in *Inspector) firstPlan(now time.Time) (p plan) {
	for test := range rule.Test(rule.Tests) {
		wait := in.rule.Wait(new(rule.Record), test, rule.Conditions{NoWitnesses: true}, in.random)
		p.due[test] = now.Add(time.Duration(in.random.Float64() * float64(wait)))
	}
	p.limits = now.Add(time.Duration(in.random.Float64() * float64(in.Gap)))
	return p
}

func (in *Inspector) tester() *inspect.Tester {
	return &inspect.Tester{Mesh: in.Archive.Genesis.ID(), Secret: in.secret, Fetcher: in.Fetcher, Answer: in.view.Charter().Params.AnswerTime()}
}

func (in *Inspector) isTested(p mesh.ProviderID) bool {
	return !in.view.Providers()[p].Retired && in.notes.Providers[p].Conviction == nil
}

// startTests starts what is due. It begins at a random provider, so that none always waits for the others.
func (in *Inspector) startTests(ctx context.Context, now time.Time) {
	tester, n := in.tester(), len(in.view.Providers())
	for i, first := 0, in.random.IntN(n+1); i < n; i++ {
		p := mesh.ProviderID((first + i) % n)
		if !in.isTested(p) {
			continue
		}
		for test := range rule.Test(rule.Tests) {
			if plan := &in.plans[p]; !plan.running[test] && plan.due[test].Before(now) && in.budgetOf(test).hasRoom() {
				in.startTest(ctx, tester, p, test, now)
			}
		}
		if in.plans[p].limits.Before(now) && in.ofOthers.hasRoom() {
			in.askLimits(ctx, tester, p, now)
		}
	}
}

func (in *Inspector) startTest(ctx context.Context, tester *inspect.Tester, p mesh.ProviderID, test rule.Test, now time.Time) {
	var t *task
	var planned *pause
	var busy bool
	if test != rule.Pause {
		t = in.view.task(tester, p, test, in.notes.Providers, in.random)
	} else if planned, busy = in.planPause(p, now); busy {
		retry := 2 * tester.Answer
		if in.notes.Providers[p].OnTrial() { // so that it comes first
			retry = tester.Answer / 4
		}
		in.plans[p].due[test] = now.Add(retry)
		return
	} else if planned != nil {
		t = planned.task(tester)
	}
	if t == nil {
		in.schedule(p, test, now)
		// The service's own download takes a witness's place, and may have been planned while there were some.
		if download := &in.plans[p].due[rule.Download]; test == rule.Witness && in.view.lacksWitnesses() && download.Sub(now) > 2*in.Gap {
			*download = now
		}
		return
	}
	for _, subject := range t.providers {
		in.plans[subject].running[test] = true
	}
	t.closed = in.budgetOf(test).take(t.connections)
	v := in.view
	in.start(ctx, func() func() {
		results := in.runTask(ctx, t)
		reached := slices.ContainsFunc(results, func(r inspect.Result) bool { return r.Outcome != inspection.Absent || r.Took > 0 })
		in.controls.discount(ctx, v, tester, t, results)
		t.closed(t.connections)
		return func() {
			if planned != nil && !reached {
				in.pauses.refund(planned, tester.Answer)
			}
			for i, result := range results {
				in.enter(t.providers[i], t.observation(i, result), result.Detail, now)
				if result.Awake {
					in.warn(ctx, tester, t.providers[i])
				}
			}
		}
	})
}

// planPause lets the holders that are nearly due join p's pause, which spares most of the orders for stripes.
func (in *Inspector) planPause(p mesh.ProviderID, now time.Time) (_ *pause, busy bool) {
	doubted := func(p mesh.ProviderID) bool { return in.notes.Providers[p].OnTrial() }
	joins := func(other mesh.ProviderID) bool {
		early := in.plans[other].due[rule.Pause].Sub(now)
		waits := !in.plans[other].putOff.IsZero()
		return in.isTested(other) && !in.plans[other].running[rule.Pause] && (early <= 0 || waits || early < in.Gap/2 && !doubted(other))
	}
	// One holder may have copies of nearly everything. A trial waits longer, since a pass without that one proves little.
	plan, patience := &in.plans[p], max(in.Gap, 2*itemRest*in.view.Charter().Params.AnswerTime())
	overdue := !plan.putOff.IsZero() && now.Sub(plan.putOff) > patience && (!doubted(p) || now.Sub(plan.putOff) > 4*patience)
	planned, busy := in.pauses.plan(in.view, request{p, joins, overdue, doubted(p)}, now, in.random)
	if busy && plan.putOff.IsZero() {
		plan.putOff = now
	}
	return planned, busy
}

// enter takes the result of a test that began at some time.
func (in *Inspector) enter(p mesh.ProviderID, o rule.Observation, detail string, began time.Time) {
	now, e := time.Now(), &in.notes.Providers[p]
	in.plans[p].running[o.Test] = false
	o.Epoch, _, _ = in.Archive.Genesis.Schedule.At(now)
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
	in.schedule(p, o.Test, began)
}

func (in *Inspector) schedule(p mesh.ProviderID, test rule.Test, from time.Time) {
	plan := &in.plans[p]
	if plan.due[test] = from.Add(in.rule.Wait(&in.notes.Providers[p].Record, test, in.view.conditions(p), in.random)); test == rule.Pause {
		plan.putOff = time.Time{}
	}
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
	giveBack := in.ofOthers.take(1)
	in.start(ctx, func() func() {
		limits, err := tester.Limits(ctx, at)
		giveBack(1)
		return func() {
			if err == nil { // one that does not say keeps what it said last
				in.notes.Providers[p].Limits = &limits
			}
		}
	})
}
