package audit

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// lockstep runs a rig's auditors one step at a time, so that a seed fixes the whole run.
// Runners would race whenever they act at the same instant of virtual time.
type lockstep struct {
	*rig
	rand   *rand.Rand // orders the events of one instant
	events []event    // the next first
	// pause suspends the fetch or re-run that is running.
	pause func(time.Duration) bool
}

type event struct {
	at  time.Time
	lot uint64
	do  func()
}

// inLockstep starts all auditors. They act only during runUntil, and their fetches must wait with sleep.
func (r *rig) inLockstep(seed uint64) *lockstep {
	l := &lockstep{rig: r, rand: rand.New(rand.NewPCG(seed, 0))}
	for seat := range r.runners {
		runner := NewRunner(r.config(seat))
		runner.Learn(r.table)
		r.runners[seat] = runner
		m := NewMachine(runner.config.Setup, runner.config.Seams)
		l.after(0, func() { l.step(runner, m) })
	}
	return l
}

func (l *lockstep) after(d time.Duration, do func()) {
	e := event{time.Now().Add(max(d, 0)), l.rand.Uint64(), do}
	l.events = slices.Insert(l.events, sort.Search(len(l.events), func(i int) bool {
		other := l.events[i]
		return other.at.After(e.at) || other.at.Equal(e.at) && other.lot > e.lot
	}), e)
}

func (l *lockstep) runUntil(end time.Time) {
	for l.events[0].at.Before(end) {
		next := l.events[0]
		l.events = slices.Delete(l.events, 0, 1)
		time.Sleep(time.Until(next.at))
		next.do()
	}
	time.Sleep(time.Until(end))
}

// sleep reports false if the test has ended.
func (l *lockstep) sleep(d time.Duration) bool { return l.pause(d) }

// step is one round of Runner.drive, in which reads and checks take no time.
func (l *lockstep) step(runner *Runner, m *Machine) {
	c, ctx := &runner.config, l.t.Context()
	if m.now == nil || !m.hushed(c.Now()) {
		runner.exchange(m)
	}
	effects := m.Step(c.Now(), c.Peers)
	if effects.Ping != 0 {
		c.Peers.Ping(effects.Ping)
	}
	for _, check := range effects.Checks {
		m.Checked(check, c.Peers.Check(ctx, check))
	}
	for _, read := range effects.Reads {
		data, outcome, _ := c.Transport.(*prober).probe(ctx, *read.View, read.Target)
		m.Answer(c.Now(), read.ID, outcome, data)
	}
	for _, q := range effects.Jobs {
		l.inquire(ctx, runner, q)
	}
	for _, b := range effects.Batches {
		l.after(0, func() { must(0, c.Publish(b)) })
	}
	l.after(time.Until(effects.Wake), func() { l.step(runner, m) })
}

// inquire runs a fetch or re-run as a coroutine.
func (l *lockstep) inquire(ctx context.Context, runner *Runner, q *Inquiry) {
	var own func(time.Duration) bool
	next, stop := iter.Pull(func(pause func(time.Duration) bool) {
		own, l.pause = pause, pause
		q.Run(rerunner{ctx, &runner.config})
		runner.post(func(d *Desk) { d.Finish(q) })
	})
	l.t.Cleanup(stop)
	var resume func()
	resume = func() {
		l.pause = own
		if d, paused := next(); paused {
			l.after(d, resume)
		}
	}
	l.after(0, resume)
}
