package audit

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var errTooLarge = errors.New("a slot's results do not fit in a batch, so some are reported as not asked; raise the parameter batch_providers")

// Stats counts an auditor's work since it started.
type Stats struct {
	Batches        uint64 `json:"batches"`
	DiscardedSlots uint64 `json:"discarded_slots"` // whose challenges were dropped as own trouble

	// Challenges as reported.
	Passed   uint64 `json:"passed"`
	NoAnswer uint64 `json:"no_answer"`
	BadData  uint64 `json:"bad_data"`
	NotAsked uint64 `json:"not_asked"` // planned for a live run, and not made
	Extra    uint64 `json:"extra"`     // of those made, contests and make-up challenges

	Contests  uint64 `json:"contests"`  // providers contested
	Inquiries uint64 `json:"inquiries"` // follow-ups, rechecks, spot checks and re-runs
	Reruns    uint64 `json:"reruns"`    // of jobs, that gave a result
	Claims    uint64 `json:"claims"`
	ShutOuts  uint64 `json:"shut_outs"`

	Errors    uint64 `json:"errors"` // such as a damaged catalog file, or a module that could not be had
	LastError string `json:"last_error"`
}

// Stats returns the counts so far.
func (d *Desk) Stats() Stats { return d.stats }

func (s *Stats) count(result batch.Result, planned bool) {
	s.Passed += uint64(result.Passes)
	s.Extra += uint64(max(0, result.Challenges()-1))
	switch {
	case result.End == mesh.NoAnswer:
		s.NoAnswer++
	case result.End == mesh.BadData:
		s.BadData++
	case planned && result.Passes == 0:
		s.NotAsked++
	}
}

// note records trouble that costs some work but stops nothing.
func (d *Desk) note(err error) {
	if err != nil {
		d.stats.Errors++
		d.stats.LastError = err.Error()
	}
}
