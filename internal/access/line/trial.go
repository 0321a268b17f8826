package line

import (
	"context"
	"sync"
	"time"
)

// clearing is how long a trial waits for an empty line before it tries beside what is left.
// By then every transfer that can be resumed has made room or starved.
const clearing = 2 * turn

// A trial finds out whether a transfer starved for its company or for its peer.
type trial struct {
	peer    *peer
	crowd   int   // in which it starved
	failure error // with which it did
	starved func(error) bool
	try     func() error
}

// judge decides about a transfer that starved when its peer had been cleared
// so often. It returns the transfer's result, or that it goes again.
func (l *Line) judge(ctx context.Context, t trial, cleared int) (again bool, err error) {
	p := t.peer
	l.await(p, 1)
	defer l.await(p, -1)
	if err := p.trial.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer p.trial.Release(1)
	l.mu.Lock()
	silent, again := p.silent, p.cleared > cleared
	l.mu.Unlock()
	if silent || again {
		return !silent, t.failure
	}

	// An upload cannot make room, and while the trial waits for it nothing else starts.
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	var held error
	emptied := make(chan struct{})
	go func() { held = l.room.Acquire(waiting, capacity); close(emptied) }()
	// The line stays held until the finding is noted, so that nothing starts without it.
	defer func() {
		stopWaiting()
		if <-emptied; held == nil {
			l.room.Release(capacity)
		}
	}()
	for tried := l.Mute == nil; ; {
		var patience <-chan time.Time
		if !tried {
			patience = time.After(clearing)
		}
		select {
		case <-emptied:
			if held != nil {
				return false, held
			}
			return false, l.tryAlone(ctx, t)
		case <-patience:
		}
		if tried = l.trials.TryAcquire(1); tried {
			decided, err := l.tryBeside(ctx, t)
			if l.trials.Release(1); decided {
				return false, err
			}
		}
	}
}

// tryAlone runs a trial on an empty line.
func (l *Line) tryAlone(ctx context.Context, t trial) error {
	if err := l.trials.Acquire(ctx, capacity); err != nil {
		return err
	}
	defer l.trials.Release(capacity)
	if l.isSilent(t.peer) { // another's trial may have shown it
		return t.failure
	}
	err := t.try()
	if l.find(ctx, t, err, 1) {
		l.callAwaited(ctx)
	}
	return err
}

// tryBeside runs a trial beside other transfers. If it starves again, that decides only if a
// witness was prompt all the while: transfers that starve another keep a long queue on the line.
func (l *Line) tryBeside(ctx context.Context, t trial) (decided bool, err error) {
	if l.isSilent(t.peer) {
		return true, t.failure
	}
	_, known := l.roll()
	w := findWitness(ctx, known, l.Mute)
	prompt := w.name != "" && w.took <= promptly
	watched, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	if prompt {
		watching.Go(func() { prompt = w.watch(watched, promptly) })
	}
	err = t.try()
	stop()
	if watching.Wait(); err != nil && ctx.Err() == nil && t.starved(err) && !prompt {
		return false, nil
	}
	l.find(ctx, t, err, 2) // it got through in company, so the next need not wait for an empty line
	return true, err
}

// find notes the result of a trial, and reports whether the peer is at fault. If not,
// fewer run at once from now on, down to least.
func (l *Line) find(ctx context.Context, t trial, err error, least int) (silent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := t.peer
	if p.answers = err == nil; err == nil {
		p.cleared, l.allowed = p.cleared+1, min(l.allowed, float64(max(t.crowd/backOff, least)))
	} else if ctx.Err() == nil {
		p.silent = t.starved(err)
	}
	return p.silent && err != nil
}

func (l *Line) isSilent(p *peer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return p.silent
}

// roll returns the peers that await a trial, and the others that are likely to answer.
func (l *Line) roll() (awaited, known []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, p := range l.peers {
		switch {
		case p.silent:
		case p.awaited > 0:
			awaited = append(awaited, name)
		case p.answers || p.running > 0:
			known = append(known, name)
		}
	}
	return awaited, known
}

// callAwaited spares the mute among the peers their trials, each of which would hold the line for a time limit.
func (l *Line) callAwaited(ctx context.Context) {
	if l.Mute == nil {
		return
	}
	awaited, known := l.roll()
	absent := callAll(ctx, awaited, known, l.Mute, unwitnessedAwaited)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range absent {
		l.peers[name].silent = true
	}
}
