package judge

import "github.com/auditmesh/auditmesh/internal/format/verdict"

// listCountedJobs tells each provider which of its jobs the verdict counts.
func (e *scoring) listCountedJobs() error {
	counted := verdict.CountedJobs{}
	for j := range e.settled.Counted {
		counted[j.Provider] = append(counted[j.Provider], j.ShortID)
	}
	e.sections[verdict.CountedJobsSection] = counted.Section()
	return nil
}
