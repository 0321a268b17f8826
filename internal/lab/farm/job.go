package farm

import (
	"io"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// runJob really runs a job, and then perhaps spoils the result. All cheats
// spoil it alike, as a cartel would.
func (f *farm) runJob(w http.ResponseWriter, call *http.Request, p mesh.ProviderID) {
	module, unread := io.ReadAll(io.LimitReader(call.Body, int64(f.params.JobModuleBytes)))
	req, err := job.DecodeRequest(call.Header.Get(job.Header))
	number, known := f.number(req.Input)
	if unread != nil || err != nil || call.URL.Path != job.Path || !known || !f.RunsJobs(p) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	input := f.Content.Stored(number)
	result, err := f.sandbox.Run(call.Context(), f.params, req.Job, module, io.NewSectionReader(input.Data, 0, int64(input.Size)))
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	if f.Cheats(p, time.Now()) {
		result.Output = append([]byte("1"), result.Output...)
		f.ledger.log.Add(record.Entry{Kind: record.WrongJob, Who: f.ledger.farm, Provider: p, Hash: req.ID()})
	}
	_, _ = w.Write(job.Reply(world.ProviderKey(p), f.meshID, req.Job, result)) // the caller may have left
}
