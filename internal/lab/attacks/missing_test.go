package attacks

import "testing"

// With -v this prints the table in journal/bugs/scoring/missing-auditors-fail-providers.md.
func TestPromise6AuditorsThatAreDownProveNoFailureOfAProviderThatDropsLittle(t *testing.T) {
	drops := []float64{0.01, 0.02, 0.03, 0.04, 0.05, 0.10, 0.15, 1}
	for _, c := range []struct {
		name   string
		world  world
		lie    lie
		spared float64 // no provider that drops this or less is proved to fail
	}{
		{"no fault", world{}, lie{}, 0.04},
		{"30 down", world{cutOff: 30}, lie{}, 0.04},
		{"60 down", world{cutOff: 60}, lie{}, 0.04},
		{"99 down", world{cutOff: 99}, lie{}, 0.05},
		{"99 slander", world{liars: faulty}, slander, 0.01},
		{"99 cover", world{liars: faulty}, cover, 0.05},
	} {
		for _, drop := range drops {
			c.world.cohorts = append(c.world.cohorts, cohort{count: 200, behaviour: behaviour{drop: drop}, lie: c.lie})
		}
		c.world.cohorts = append(c.world.cohorts, cohort{count: 2000})
		trial, failed, proven := newTrial(c.world, 1), make([]int, len(drops)), make([]int, len(drops))
		for range 5 {
			trial.play()
			for i := range drops {
				for _, row := range trial.rowsOf(i) {
					if row.Standing.Failed() {
						failed[i]++
					}
					if row.ProvenFailed() {
						proven[i]++
					}
				}
			}
		}
		t.Logf("%s: of 1,000 that drop %v, %v fail, and %v undisputed", c.name, drops, failed, proven)
		for i, drop := range drops {
			if drop <= c.spared && proven[i] > 0 || drop >= 0.15 && proven[i] < 1000 {
				t.Errorf("%s: of 1,000 that drop %s, %d fail undisputed", c.name, percent(drop), proven[i])
			}
		}
	}
}
