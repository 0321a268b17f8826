package farm

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
)

// runJob really runs a job, and then perhaps spoils the result. All cheats
// spoil it alike, as a cartel would.
func (f *farm) runJob(ctx context.Context, call *http.Request) (answer []byte) {
	p, path, ok := f.provider(call.URL.Path)
	if !ok || path != job.Path {
		return reply(http.StatusNotFound, nil)
	}
	module, err := io.ReadAll(io.LimitReader(call.Body, int64(f.params.JobModuleBytes)))
	if err != nil {
		return nil
	}
	req, err := job.DecodeRequest(call.Header.Get(job.Header))
	number, known := f.number(req.Input)
	if err != nil || !known || !f.RunsJobs(p) {
		return reply(http.StatusBadRequest, nil)
	}
	result, err := f.sandbox.Run(ctx, f.params, req.Job, module, bytes.NewReader(f.Content.Bytes(number)))
	if err != nil {
		return reply(http.StatusUnprocessableEntity, []byte(err.Error()))
	}
	if f.Cheats(p, time.Now()) {
		result.Output = append([]byte("1"), result.Output...)
		f.ledger.log.Add(record.Entry{Kind: record.WrongJob, Who: f.ledger.farm, Provider: p, Hash: req.ID()})
	}
	return reply(http.StatusOK, job.Reply(world.ProviderKey(p), f.meshID, req.Job, result))
}
