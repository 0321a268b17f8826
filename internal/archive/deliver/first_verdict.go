package deliver

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// VerdictIsDue reports whether anything that the archive knows says that its mesh can have had a verdict: its own clock,
// the auditors' clocks, or a verdict that it has verified. All of those can miss one, so a caller asks the mesh first.
func VerdictIsDue(a *archive.Archive) bool {
	if a.Genesis == nil {
		return false
	}
	schedule := a.Genesis.Schedule
	latest := a.Now().Add(max(time.Duration(a.Skew.Load()), 0))
	if !latest.Before(schedule.Cutoff(schedule.First)) {
		return true
	}
	f, err := loadFinality(a)
	return err != nil || f.epoch() >= schedule.First
}
