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

func TestASlowFirstPassPausesExtraChallenges(t *testing.T) {
	const patience = 5 * time.Second
	began := time.Unix(1000, 0)
	for took, want := range map[time.Duration]bool{patience / 10: false, patience / 2: true} {
		var s strain
		now := began.Add(took)
		s.note(now, &flight{Read: Read{Patience: patience}, began: began}, time.Hour)
		if s.behind(now, 0) != want || s.behind(now.Add(restAnswers*patience), 0) {
			t.Errorf("after a first pass in %v, the provider is behind: want %v, and only for a while", took, want)
		}
	}
}
