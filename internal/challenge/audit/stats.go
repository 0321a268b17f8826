package audit

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var errTooLarge = errors.New("a slot's results do not fit in a batch, so some are reported as not asked; raise the parameter batch_providers")

// Stats counts an auditor's work since it started.
type Stats struct {
	Batches uint64 `json:"batches"`
	Reads   Reads  `json:"reads"`
	Voided  uint64 `json:"voided"`  // challenges that were made while the link was not proven
	Skipped uint64 `json:"skipped"` // challenges that were not made, to relieve the auditor's network

	// The link's probes of peers that have ended, and those of them that were late or refused.
	Probes       uint64 `json:"probes"`
	MissedProbes uint64 `json:"missed_probes"`

	// Challenges as reported.
	Passed   uint64 `json:"passed"`
	NoAnswer uint64 `json:"no_answer"`
	BadData  uint64 `json:"bad_data"`
	NotAsked uint64 `json:"not_asked"` // planned for a live run, and not made
	Extra    uint64 `json:"extra"`     // of those made, contests and make-up challenges

	Contests  uint64 `json:"contests"`  // providers contested, summed over slots
	Inquiries uint64 `json:"inquiries"` // follow-ups, rechecks, spot checks and re-runs
	Reruns    uint64 `json:"reruns"`    // of jobs, that gave a result
	Claims    uint64 `json:"claims"`
	ShutOuts  uint64 `json:"shut_outs"`

	Trials trial.Stats `json:"trials"`

	// CutOff says that, as of its last slot, it fails to reach most providers while its peers reach them.
	CutOff bool `json:"cut_off"`

	Errors    uint64 `json:"errors"` // such as a damaged catalog file, or a module that could not be had
	LastError string `json:"last_error"`
}

// Reads counts the reads that have begun, by kind.
type Reads struct {
	Planned   uint64 `json:"planned"`
	MakeUp    uint64 `json:"make_up"`
	Contest   uint64 `json:"contest"`
	FollowUp  uint64 `json:"follow_up"`
	Recheck   uint64 `json:"recheck"`
	SpotCheck uint64 `json:"spot_check"`
	Sweep     uint64 `json:"sweep"`
	Patrol    uint64 `json:"patrol"`
	Trial     uint64 `json:"trial"`
}

var kindNames = [...]string{"planned", "make_up", "contest", "follow_up", "recheck", "spot_check", "sweep", "patrol", "trial"}

func (r *Reads) of(k Kind) *uint64 {
	return [...]*uint64{&r.Planned, &r.MakeUp, &r.Contest, &r.FollowUp, &r.Recheck, &r.SpotCheck, &r.Sweep, &r.Patrol, &r.Trial}[k]
}

// All yields each kind's name in JSON, and its count.
func (r Reads) All(yield func(kind string, count uint64) bool) {
	for kind, name := range kindNames {
		if !yield(name, *r.of(Kind(kind))) {
			return
		}
	}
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
