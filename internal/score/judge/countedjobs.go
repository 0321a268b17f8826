package judge

import "github.com/auditmesh/auditmesh/internal/format/verdict"

// listCountedJobs tells each provider which of its jobs the verdict counts.
func (e *scoring) listCountedJobs() error {
	counted := verdict.CountedJobs{IDs: make([]uint64, len(e.settled.Counted)), Ends: make([]uint32, len(e.settled.Providers))}
	for p := 1; p < len(counted.Ends); p++ { // Each list ends where it begins, until its jobs are entered.
		counted.Ends[p] = counted.Ends[p-1] + e.settled.Providers[p-1].Jobs
	}
	for _, j := range e.settled.Counted {
		counted.IDs[counted.Ends[j.Provider]] = j.ShortID
		counted.Ends[j.Provider]++
	}
	e.sections[verdict.CountedJobsSection] = counted.Section(e.Like.Section(verdict.CountedJobsSection))
	return nil
}
