package place

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// A linePlace is a task's share of the few transfers that the archive itself runs at once.
// One goroutine uses it. A nil one bounds nothing.
type linePlace struct {
	room   *semaphore.Weighted
	weight int64
	held   bool
}

// take waits for the place, unless the task has it.
func (p *linePlace) take(ctx context.Context) error {
	if p == nil || p.held {
		return nil
	}
	err := p.room.Acquire(ctx, p.weight)
	p.held = err == nil
	return err
}

// tryTake takes the place if it is free.
func (p *linePlace) tryTake() bool {
	p.held = p.held || p.room.TryAcquire(p.weight)
	return p.held
}

// leave gives the place up, if the task has it.
func (p *linePlace) leave() {
	if p != nil && p.held {
		p.held = false
		p.room.Release(p.weight)
	}
}
