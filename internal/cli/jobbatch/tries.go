package jobbatch

import (
	"slices"
	"sync"
)

// batchTries follows the tries of a batch's jobs. The zero value is ready. It is safe for concurrent use.
type batchTries struct {
	mu         sync.Mutex
	changed    sync.Cond
	begun      int
	open       []int // the numbers of the tries under way, rising
	withResult int
}

// begin notes a try. Call end once it is over.
func (t *batchTries) begin() (end func(gaveResult bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun++
	own := t.begun
	t.open = append(t.open, own)
	return func(gaveResult bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.open = slices.DeleteFunc(t.open, func(n int) bool { return n == own })
		if gaveResult {
			t.withResult++
		}
		t.changed.Broadcast()
	}
}

// results returns how many tries have given a result.
func (t *batchTries) results() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.withResult
}

// awaitResult returns once there are more results than known, or the tries that are now under way have ended.
func (t *batchTries) awaitResult(known int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed.L == nil {
		t.changed.L = &t.mu
	}
	for last := t.begun; t.withResult == known && len(t.open) > 0 && t.open[0] <= last; {
		t.changed.Wait()
	}
}
