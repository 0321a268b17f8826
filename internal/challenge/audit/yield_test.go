package audit

import (
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestYieldingPausesChallengesAndLosesNone(t *testing.T) {
	m := rigMesh(t, 50, 5, 20)
	m.Genesis.Schedule = mesh.NewSchedule(m.Genesis.Schedule.Start(1), time.Minute)
	for _, held := range []time.Duration{400 * time.Millisecond, time.Minute} {
		onRig(t, m, func(r *rig) {
			var mu sync.Mutex
			var asked []time.Time
			r.answer = func(int, batch.Target) mesh.Outcome {
				mu.Lock()
				defer mu.Unlock()
				asked = append(asked, r.now())
				return mesh.Pass
			}
			r.start(0)
			r.until(1, 3.25)
			from, resume := r.now(), r.runners[0].Yield()
			time.Sleep(held)
			resume()
			r.until(2, 5)
			r.stop(0)

			const window = 300 * time.Millisecond
			count := func(from time.Time) (n int) {
				for _, at := range asked {
					if !at.Before(from) && at.Sub(from) < window {
						n++
					}
				}
				return n
			}
			plan := must(challenge.NewPlan(r.Version, 1))
			usual := plan.Runs() * int(window) / int(r.schedule.SlotLength())
			if n := count(from.Add(50 * time.Millisecond)); n > 0 {
				t.Errorf("%d challenges began while yielding", n)
			}
			for at := from; at.Before(r.at(1, 5)); at = at.Add(window / 3) {
				if n := count(at); n > 2*usual {
					t.Errorf("a burst of %d challenges, where %d are usual", n, usual)
				}
			}
			for run := range plan.Runs() {
				if passes, _ := r.reported(0, 1, run); passes != r.schedule.Slots {
					t.Fatalf("after yielding for %v, run %d has %d passes", held, run, passes)
				}
			}
		})
	}
}
