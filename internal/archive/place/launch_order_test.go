package place

import (
	"context"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
)

// A running task gives up the line while its target fetches, and needs it again if that fails.
func TestATaskThatWaitsForRoomKeepsNoRunningOneFromTheLine(t *testing.T) {
	f := archivetest.NewFixture(t, 0)
	f.How.Parallel = 1
	synctest.Test(t, func(t *testing.T) {
		l := &launcher{copier: newCopier(f.Archive, f.How), most: 1, running: semaphore.NewWeighted(1)}
		check(t, l.running.Acquire(t.Context(), 1))
		var upload task
		upload.step.Add = 1
		queue, _ := l.bottleneckOf(upload)
		l.queues = map[bottleneck][]task{queue: {upload}}

		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- l.advance(ctx, queue, func() bool { return ctx.Err() != nil }) }()
		synctest.Wait()
		if !l.newLinePlace(upload).tryTake() {
			t.Error("the waiting task has the line, so neither can end")
		}
		stop()
		check(t, <-ended)
	})
}
