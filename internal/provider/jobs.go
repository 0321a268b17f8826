package provider

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/sandbox"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// clockSlack is how far a job's epoch may lie from the provider's clock.
const clockSlack = 5 * time.Minute

// runJob runs a job for an authorized client, and signs the result.
func (s *Server) runJob(w http.ResponseWriter, r *http.Request) error {
	asked, params, err := s.admitJob(r.Header.Get(job.Header))
	if err != nil {
		return err
	}
	if err := s.oweInput(w.Header(), asked, params); err != nil {
		return err
	}
	stale := s.config.Authority.genesis.Schedule.Start(asked.Epoch + 1).Add(clockSlack)
	turn, err := s.turns.take(r.Context(), asked, time.Duration(params.JobMillis)*time.Millisecond, stale)
	if err != nil {
		return err
	}
	defer s.turns.end(turn)
	if err = s.serveJob(turn.ctx, w, r, params, asked); err != nil && turn.ctx.Err() != nil && !errors.Is(err, errCutOff) {
		return context.Cause(turn.ctx)
	}
	return err
}

// serveJob reads the module, runs it and answers. All three stop when ctx ends,
// so a client cannot keep its place by sending or reading slowly.
func (s *Server) serveJob(ctx context.Context, w http.ResponseWriter, r *http.Request, params mesh.Params, asked job.Job) error {
	control, stopped := http.NewResponseController(w), make(chan struct{})
	allow := func(d time.Duration) {
		_, _ = control.SetReadDeadline(time.Now().Add(d)), control.SetWriteDeadline(time.Now().Add(d))
	}
	allow(stallLimit) // the wait for a turn was not the client's doing
	stop := context.AfterFunc(ctx, func() {
		defer close(stopped)
		allow(0)
	})
	defer func() {
		if !stop() {
			<-stopped
		}
	}()
	module, err := io.ReadAll(io.LimitReader(s.downlink.Receive(ctx, r.Body), int64(params.JobModuleBytes)+1))
	if err == nil {
		err = asked.CheckModule(module, params)
	}
	if err != nil {
		return refusal{http.StatusBadRequest, err}
	}
	result, err := s.run(ctx, params, asked, module)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if len(result.Stderr) > 0 {
		w.Header().Set(job.StderrHeader, base64.StdEncoding.EncodeToString(result.Stderr))
	}
	reply := job.Reply(s.config.Secret, s.config.Authority.meshID, asked, result)
	w.Header().Set("Content-Length", strconv.Itoa(len(reply))) // so that one cut short does not pass for whole
	if _, err := s.uplink.Yielding(ctx, flushing{&patientWriter{w: w}}).Write(reply); err != nil {
		return fmt.Errorf("%w: %w", errCutOff, err)
	}
	return nil
}

func (s *Server) admitJob(header string) (asked job.Job, params mesh.Params, err error) {
	authority := s.config.Authority
	if s.config.Jobs <= 0 || authority == nil || authority.genesis == nil {
		return asked, params, refuse(http.StatusForbidden, "this provider runs no jobs")
	}
	if err := sandbox.Available(); err != nil {
		return asked, params, refuse(http.StatusForbidden, "this provider runs no jobs: %w", err)
	}
	req, err := job.DecodeRequest(header)
	if err != nil {
		return asked, params, refuse(http.StatusUnauthorized, "header %s: %w", job.Header, err)
	}
	limits, err := authority.admit(req.Key)
	if err != nil {
		return asked, params, err
	}
	if own := s.config.Secret.Public().Sign; !req.Verify(authority.meshID, own) {
		return asked, params, refuse(http.StatusForbidden, "the job is not signed for this mesh and this provider, whose key is %x", own)
	}
	if err := req.Check(*limits); err != nil {
		return asked, params, refusal{http.StatusBadRequest, err}
	}
	return req.Job, *limits, checkEpoch(req.Epoch, authority.genesis.Schedule, time.Now())
}

func checkEpoch(epoch mesh.Epoch, schedule mesh.Schedule, now time.Time) error {
	first, _, _ := schedule.At(now.Add(-clockSlack))
	last, _, _ := schedule.At(now.Add(clockSlack))
	if epoch < first || epoch > max(last, schedule.First) {
		return refuse(http.StatusForbidden, "the job is of epoch %d, and here it is epoch %d; check both clocks", epoch, last)
	}
	return nil
}

// run verifies the input as the module reads it. A provider that signed a
// result from a damaged copy would be convicted of cheating.
func (s *Server) run(ctx context.Context, params mesh.Params, asked job.Job, module []byte) (job.Result, error) {
	whole := content.Range{Length: asked.InputSize}
	item, release, err := s.config.Store.open(ctx, asked.Input, whole)
	if err != nil {
		return job.Result{}, s.noteTrouble(ctx, asked.Input, whole, err)
	}
	if item.Size != asked.InputSize {
		release()
		return job.Result{}, refuse(http.StatusConflict, "the input has %d bytes here, not %d", item.Size, asked.InputSize)
	}
	input, feed := io.Pipe()
	defer input.Close()
	go func() {
		defer release()
		feed.CloseWithError(s.noteTrouble(ctx, asked.Input, whole, item.Copy(feed, asked.Input, whole)))
	}()
	result, err := s.sandbox.Run(ctx, params, asked, module, input)
	tooLong := errors.Is(err, sandbox.ErrTimeout) || errors.Is(err, sandbox.ErrStack)
	switch {
	case errors.Is(err, sandbox.ErrUnconfined):
		err = refusal{http.StatusForbidden, err}
	case tooLong && s.sandbox.Engine.Interprets():
		err = refuse(http.StatusServiceUnavailable, "%w in this provider's interpreter", err)
	case tooLong || errors.Is(err, sandbox.ErrModule) || errors.Is(err, sandbox.ErrMemory):
		err = refusal{http.StatusUnprocessableEntity, err}
	}
	return result, err
}
