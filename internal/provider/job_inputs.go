package provider

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/jobkeep"
)

// jobInputsNote, in Config.Notes, holds jobInputs.until.
const jobInputsNote = "job-inputs.json"

// jobInputs are the items that auditors may need for a re-run. The monthly limit
// does not stop their downloads. It is safe for concurrent use.
type jobInputs struct {
	mu      sync.Mutex
	until   map[mesh.ItemID]time.Time
	unsaved bool
}

func (j *jobInputs) has(id mesh.ItemID, now time.Time) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return now.Before(j.until[id])
}

// oweInput undertakes to serve a job's input for its re-runs, or refuses the job if
// the limits on downloads stand against that.
func (s *Server) oweInput(answer http.Header, asked job.Job, params mesh.Params) error {
	if rate := s.config.DownloadRate; rate > 0 && asked.InputSize/rate > uint64(asked.Patience(params)/time.Second) {
		return fault.Refuse(http.StatusForbidden, "at this provider's rate for downloads, auditors could not fetch the job's input in time")
	}
	now := time.Now()
	if err := s.traffic.admit(answer, now); err != nil || s.traffic.limit == 0 {
		return err
	}
	j, until := &s.jobInputs, s.config.Authority.genesis.Schedule.Start(asked.Epoch+jobkeep.RerunEpochs+1)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.until == nil {
		j.until = map[mesh.ItemID]time.Time{}
	}
	if j.until[asked.Input].Before(until) {
		j.until[asked.Input], j.unsaved = until, true
	}
	return nil
}

// saveJobInputs saves those that are still owed. A crash loses what came since.
func (s *Server) saveJobInputs() {
	j, now := &s.jobInputs, time.Now()
	j.mu.Lock()
	maps.DeleteFunc(j.until, func(_ mesh.ItemID, until time.Time) bool { return until.Before(now) })
	owed, changed := maps.Clone(j.until), j.unsaved
	j.unsaved = false
	j.mu.Unlock()
	if !changed {
		return
	}
	if err := s.writeNote(jobInputsNote, owed); err != nil && s.logRate.Allow() {
		s.config.Log.Warn("cannot save the list of recent jobs' inputs", "error", err)
	}
}

func (s *Server) recallJobInputs() {
	if err := s.readNote(jobInputsNote, &s.jobInputs.until); err != nil {
		s.config.Log.Warn("the inputs of earlier jobs are now subject to the monthly limit", "error", err)
	}
}
