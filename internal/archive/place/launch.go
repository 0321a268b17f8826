package place

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A bottleneck is what a task's copies wait for: one holder's uplink, or the archive's own line.
type bottleneck struct {
	holder  mesh.ProviderID
	ownLine bool
	class
}

// limit is how many tasks may wait for one holder at once. It leaves room for the tasks of other holders.
func (b bottleneck) limit() int {
	if b.small {
		return 4 * servedEach
	}
	return servedEach + 2
}

// A launcher starts tasks in order, as there is room for them, and signs now and then what they have done.
// A task whose bottleneck is busy waits in a queue for that, and those behind it go ahead.
//
// Few tasks use the archive's own line at once, while many may wait for their targets' fetches.
type launcher struct {
	*copier
	most    int64
	running *semaphore.Weighted
	workers sync.WaitGroup
	ended   chan struct{} // has a token once some task has ended
	queues  map[bottleneck][]task
	// later has the unpromising tasks, which are put off until last is set.
	later []task
	last  bool
}

// round runs some tasks, and signs what succeeded even if ctx ends.
func (c *copier) round(ctx context.Context, tasks []task) error {
	defer func() { c.report.StruckOut = c.pool.struck }()
	if err := cmp.Or(c.findFiles(ctx, tasks), c.findAudited(tasks)); err != nil {
		return err
	}
	if slices.ContainsFunc(tasks, func(t task) bool { return t.step.Add > 0 }) {
		c.findBegun()
		c.findUnlisted(tasks)
		c.probeIdle(ctx)
	}
	most := transfer.TasksAtOnce(c.Parallel, len(c.pool.inUse)+len(c.pool.idle))
	l := &launcher{copier: c, most: most, running: semaphore.NewWeighted(most), ended: make(chan struct{}, 1), queues: map[bottleneck][]task{}}
	running, stop := context.WithCancel(ctx)
	stopWatching := c.watchSilence(running)
	err := l.runAll(running, tasks)
	stop()
	stopWatching()
	if l.workers.Wait(); err == nil {
		err = c.sign()
	}
	c.unlisted = nil
	c.log.end(err == nil)
	return cmp.Or(err, ctx.Err())
}

// runAll returns once all tasks have ended, or ctx has.
func (l *launcher) runAll(ctx context.Context, tasks []task) error {
	if err := l.startAll(ctx, tasks); err != nil {
		return err
	}
	if len(l.later) > 0 {
		others, cancel := context.WithTimeout(ctx, l.stall())
		defer cancel()
		if err := l.awaitRunning(others); err != nil {
			return err
		}
		if err := l.signAndTell(); err != nil {
			return err
		}
		l.last = true
		if err := l.startAll(ctx, l.later); err != nil {
			return err
		}
	}
	return l.awaitRunning(ctx)
}

func (l *launcher) startAll(ctx context.Context, tasks []task) error {
	stopped := func() bool { return ctx.Err() != nil || len(tasks) > 0 && tasks[0].ofGoal && l.superseded() }
	for _, t := range tasks {
		if stopped() {
			break
		}
		b, _ := l.bottleneckOf(t)
		l.queues[b] = append(l.queues[b], t)
		if err := l.advance(ctx, b, stopped); err != nil {
			return err
		}
		select {
		case <-l.ended:
			if err := l.advanceAll(ctx, stopped); err != nil {
				return err
			}
		default:
		}
	}
	for len(l.queues) > 0 && !stopped() {
		select {
		case <-l.ended:
		case <-ctx.Done():
		case <-time.After(time.Second / 10): // tasks give up the line before they end, and other rounds' tasks end too
		}
		if err := cmp.Or(l.signIfDue(), l.advanceAll(ctx, stopped)); err != nil {
			return err
		}
	}
	clear(l.queues)
	return nil
}

func (l *launcher) advanceAll(ctx context.Context, stopped func() bool) error {
	for b := range l.queues {
		if err := l.advance(ctx, b, stopped); err != nil {
			return err
		}
	}
	return nil
}

// advance starts the tasks of one queue, until its bottleneck is busy.
func (l *launcher) advance(ctx context.Context, queue bottleneck, stopped func() bool) error {
	for ; len(l.queues[queue]) > 0; l.queues[queue] = l.queues[queue][1:] {
		// Room comes before the line, since the running tasks may need the line to end.
		if err := l.awaitSome(ctx, 1); err != nil {
			return err
		}
		t := l.queues[queue][0]
		t.place = l.newLinePlace(t)
		b, busy := l.bottleneckOf(t)
		if stopped() || busy || b.ownLine && !t.place.tryTake() {
			return nil
		}
		if err := l.start(ctx, t, b); err != nil {
			return err
		}
	}
	delete(l.queues, queue)
	return nil
}

// bottleneckOf returns what a task will wait for, and whether that is a holder with tasks enough.
// A budget must go to the worst items first, so with one no task goes ahead of another.
func (l *launcher) bottleneckOf(t task) (_ bottleneck, busy bool) {
	holders := t.serving(nil)
	switch {
	case t.step.Add == 0 || l.MaxBytes > 0 || l.DryRun:
		return bottleneck{holder: noHolder}, false
	case len(holders) == 0:
		return bottleneck{ownLine: true, class: l.lineClass(t)}, false
	}
	b, tasks := l.tasks.leastLoaded(holders, t.class())
	return b, tasks >= b.limit()
}

// noHolder is in the bottleneck of the tasks that need not queue.
const noHolder = ^mesh.ProviderID(0)

// lineClass says which share of the archive's line a task uses. A command has only one, so that it uploads in a repeatable order.
func (c *copier) lineClass(t task) class {
	if !c.unattended {
		return class{}
	}
	return t.class()
}

func (c *copier) newLinePlace(t task) *linePlace {
	return &linePlace{room: c.tasks.line(c.lineClass(t), c.Parallel), weight: transfer.Weigh(c.Parallel, t.item.Size)}
}

// start waits until there is room for a task, plans it again, and runs what is left of it.
func (l *launcher) start(ctx context.Context, t task, b bottleneck) error {
	place, k := t.place, t.claim()
	if err := l.signWhile(ctx, func(ctx context.Context) error { return l.running.Acquire(ctx, 1) }); err != nil || ctx.Err() != nil {
		place.leave()
		return err
	}
	l.tasks.addLoad(b, 1)
	claimed := l.tasks.add(k, l.copier)
	end := func(r *result) {
		if r != nil {
			l.unsigned.add(*r, k)
		} else if claimed {
			l.tasks.remove(k)
		}
		place.leave()
		l.tasks.addLoad(b, -1)
		l.running.Release(1)
		select {
		case l.ended <- struct{}{}:
		default:
		}
	}
	var goes bool
	var err error
	if claimed {
		goes, err = l.prepare(ctx, &t)
	}
	switch {
	case !goes:
		end(nil)
	case l.DryRun: // in order, so that the plan is repeatable
		end(l.run(ctx, t))
	default:
		l.workers.Go(func() { end(l.run(ctx, t)) })
	}
	return err
}

// prepare brings a task up to date, and reserves what it needs. It reports whether the task is to run now.
func (l *launcher) prepare(ctx context.Context, t *task) (goes bool, err error) {
	now, err := l.newest.item(t.item.ID)
	if errors.Is(err, errDropped) || err == nil && t.ofGoal && (now.Size != t.item.Size || !slices.Equal(now.Holders, t.item.Holders)) {
		l.noteChanged() // the next pass plans for the item as it is
		return false, nil
	} else if err != nil {
		return false, err
	}
	if *t = l.lessenTrimming(l.lessenByNews(*t)); !t.owed && !t.hasWork() || l.leavesToPlace(*t) || l.awaitsStripe(*t) {
		return false, nil
	}
	if !l.last && l.unpromising(*t) {
		l.later = append(l.later, *t)
		return false, nil
	}
	if t.tries, err = l.admit(ctx, *t); err != nil {
		return false, err
	}
	t.chosen = l.choose(*t)
	return t.tries > 0 || t.step.Add == 0, nil
}

// admit returns how many of a task's copies may be tried, and sets their bytes
// aside. Copies that fail give theirs back, or items that cannot be read would
// starve the repair of all others. So it waits for those under way before it
// leaves any for later.
func (l *launcher) admit(ctx context.Context, t task) (int, error) {
	size, wanted := t.item.Size, t.step.Add
	noSource := size > 0 && len(t.item.Holders)+len(l.originals.Paths[t.item.ID]) == 0 && !t.aim.policy.Coding.IsCoded(t.item)
	switch {
	case noSource && l.originals.elsewhere[t.item.ID]:
		l.edit(func(r *Copied) { r.Elsewhere++ })
		return 0, nil
	case noSource && l.originals.outdated[t.item.ID]:
		l.edit(func(r *Copied) { r.Outdated++ })
		return 0, nil
	case noSource:
		l.fail(t, "no local file or holder is left to read it from")
		return 0, nil
	case l.MaxBytes == 0 || size == 0 || wanted == 0:
		return wanted, nil
	case l.unattended && size > l.MaxBytes:
		if t.owed || t.aim.recorded {
			l.fail(t, "it is larger than --max-bytes")
		}
		return 0, nil
	}
	fit := l.budget.take(size, wanted)
	if fit < wanted {
		if err := l.awaitSome(ctx, l.most-1); err != nil {
			return 0, err
		}
		fit += l.budget.take(size, wanted-fit)
	}
	if fit < wanted && t.owed {
		l.edit(func(r *Copied) { r.Deferred++ })
	}
	return fit, nil
}

func (c *copier) edit(change func(*Copied)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.report)
}

// fail reports a task. After the first failure of a recorded move, another pass may choose a different copy of the excess.
func (c *copier) fail(t task, why string) {
	problem := c.problem(t, why)
	c.edit(func(r *Copied) {
		if !t.aim.recorded {
			r.Fail(t.item.ID, problem)
			return
		}
		r.Stuck.Add(problem)
		c.chooseAgain = c.chooseAgain || len(c.over) > 0 && c.stuck[t.item.ID] == ""
		c.stuck[t.item.ID] = why
	})
}

func (l *launcher) awaitRunning(ctx context.Context) error { return l.awaitSome(ctx, l.most) }

// awaitSome waits until there is room for so many tasks, or ctx ends.
func (l *launcher) awaitSome(ctx context.Context, room int64) error {
	return l.signWhile(ctx, func(ctx context.Context) error {
		err := l.running.Acquire(ctx, room)
		if err == nil {
			l.running.Release(room)
		}
		return err
	})
}

// signWhile calls wait until it succeeds or ctx ends, and signs whenever a change is due. It fails only if signing does.
func (c *copier) signWhile(ctx context.Context, wait func(context.Context) error) error {
	for over := false; !over && ctx.Err() == nil; {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		over = wait(brief) == nil
		cancel()
		if err := c.signIfDue(); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) signIfDue() error {
	c.followNews(timePerChange)
	if !c.unsigned.due(cmp.Or(c.SignEvery, timePerChange)) {
		return nil
	}
	return c.signAndTell()
}

func (c *copier) signAndTell() error {
	err := c.sign()
	if err == nil && c.Listed != nil && !c.DryRun {
		c.Listed()
	}
	return err
}
