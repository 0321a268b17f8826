package cheat

import (
	"context"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/homeline"
)

// diskTurn is the most that a disk reads before it serves the next in its queue.
const diskTurn = 1 << 20

// Disk is an honest provider's slow disk, with one head and no cache.
type Disk struct {
	// Rate is in bytes a second. Each read, and each further MiB of it, first takes Seek.
	Rate float64
	Seek time.Duration

	mu   sync.Mutex
	free time.Time // when the work in its queue ends
}

// Supply reads a span, in turn with the disk's other work.
func (d *Disk) Supply(ctx context.Context, _ *homeline.Line, span Span) error {
	for at := span.Offset; at < span.end(); at += diskTurn {
		transfer := time.Duration(float64(span.part(at, diskTurn).Length) / d.Rate * float64(time.Second))
		if !sleep(ctx, d.queue(d.Seek+transfer)) {
			return ctx.Err()
		}
	}
	return nil
}

// Stall gives the disk other work, such as a backup, behind which every read waits.
func (d *Disk) Stall(work time.Duration) { d.queue(work) }

// queue adds work, and returns how long it is until that is done.
func (d *Disk) queue(work time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	wait := max(0, time.Until(d.free)) + work
	d.free = time.Now().Add(wait)
	return wait
}
