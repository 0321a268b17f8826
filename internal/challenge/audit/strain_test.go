package audit

import (
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

func TestMakeUpsDoNotOverloadAProviderThatServesItsPlan(t *testing.T) {
	const runs = 100 // for each auditor
	withRig(t, 1, 20, runs, func(r *rig) {
		var mu sync.Mutex
		var free time.Time
		service := r.schedule.SlotLength() * 65 / 100 / (7 * runs)
		r.delay(func(batch.Target) time.Duration {
			mu.Lock()
			defer mu.Unlock()
			if now := time.Now(); free.Before(now) {
				free = now
			}
			free = free.Add(service)
			return time.Until(free)
		})
		r.until(1, 2.5)
		r.startAll()
		r.verdict()
		r.expectNoFailures(1)
	})
}
