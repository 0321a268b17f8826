package route

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers is enough for the connections that one step begins.
const maxIdleWorkers = 256

// workers runs each job at once, on a goroutine that has run one before if it can.
// A new one must grow its stack several times for a read, the more so with TLS.
type workers struct {
	jobs    chan func()
	idle    atomic.Int32
	running sync.WaitGroup
}

func newWorkers() *workers { return &workers{jobs: make(chan func())} }

func (w *workers) run(job func()) {
	select {
	case w.jobs <- job:
	default:
		w.running.Go(func() {
			for ; job != nil; job = w.next() {
				job()
			}
		})
	}
}

// next waits for a job, and returns nil if the caller is not needed.
func (w *workers) next() func() {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > maxIdleWorkers {
		return nil
	}
	return <-w.jobs
}

// close waits for the jobs under way. No other may be run.
func (w *workers) close() {
	close(w.jobs)
	w.running.Wait()
}
