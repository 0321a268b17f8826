package provider

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/modulecache"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/jobqueue"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// clockSlack is how far a job's epoch may lie from the provider's clock.
const clockSlack = 5 * time.Minute

// replyPiece is how much of a reply is written at once.
const replyPiece = 256 << 10

// runJob runs a job for an authorized client, and signs the result.
func (s *Server) runJob(w http.ResponseWriter, r *http.Request) error {
	asked, params, err := s.admitJob(r.Header.Get(job.Header))
	if err != nil {
		return err
	}
	if err := s.admitInput(r.Context(), w.Header(), asked, params); err != nil {
		return err
	}
	call := &jobCall{Job: asked, params: params}
	if permit, err := job.DecodePermit(r.Header.Get(job.PermitHeader)); err == nil {
		call.permit = permit.Encode()
	}
	if r.ContentLength != 0 || asked.Module == job.ModuleHash(nil) {
		defer s.modules.Arriving(modulecache.Key{Client: asked.Client, Hash: asked.Module})()
	} else if call.named = s.findModule(r.Context(), call); call.named == nil {
		return errNoModule
	}
	stale := s.config.Authority.genesis.Schedule.Start(asked.Epoch + 1).Add(clockSlack)
	turn, err := s.turns.Take(r.Context(), asked, time.Duration(params.JobMillis)*time.Millisecond, stale)
	if err != nil {
		return err
	}
	defer s.turns.End(turn)
	if err = s.serveJob(turn, w, r, call); err != nil && turn.Context().Err() != nil && !errors.Is(err, fault.ErrCutOff) {
		return context.Cause(turn.Context())
	}
	return err
}

// admitInput refuses a job on an item that is withdrawn, or if the limits on downloads stand against it.
func (s *Server) admitInput(ctx context.Context, answer http.Header, asked job.Job, params mesh.Params) error {
	if s.withdrawn.RefusesJob(asked.Input) || s.unlisted.IsClosed(asked.Input) {
		return errWithdrawn
	}
	if !asked.HasInput() || s.mayFetch(ctx, asked.Input) { // auditors do not need it from here
		return s.traffic.admit(answer, time.Now())
	}
	return s.oweInput(answer, asked, params)
}

// serveJob reads the module if the call lacks it, runs it and answers. All three stop when the
// turn is taken away, so a client cannot keep its place by sending or reading slowly.
func (s *Server) serveJob(turn *jobqueue.Turn, w http.ResponseWriter, r *http.Request, call *jobCall) (err error) {
	ctx, control := turn.Context(), http.NewResponseController(w)
	if call.named == nil {
		_ = setDeadlines(control, stallLimit) // the wait for a turn was not the client's doing
	}
	detach := interruptWith(ctx, control)
	defer detach()
	if call.named == nil {
		if call.named, err = s.receiveModule(ctx, r.Body, call.params, call.Job); err != nil {
			return fault.WithStatus(http.StatusBadRequest, err)
		}
	}
	if err := s.keepModule(ctx, call); err != nil {
		return err
	}
	buffer := &spool.Buffer{Dir: s.config.Store.Scratch(), MinFree: s.config.MinFree}
	defer buffer.Close()
	outcome, err := s.run(ctx, call, buffer)
	if err != nil {
		job.Result{Stderr: job.StderrOf(err)}.SetNotes(w.Header())
		return err
	}
	// A home's line may need longer than a turn for a large output. So a few are sent without one.
	if outcome.Output.Size() > spool.InMemory && s.sending.TryAcquire(1) {
		defer s.sending.Release(1)
		detach()
		s.turns.End(turn)
		ctx = r.Context()
	}
	return s.sendResult(ctx, w, call.Job, outcome)
}

func setDeadlines(control *http.ResponseController, after time.Duration) error {
	return errors.Join(control.SetReadDeadline(time.Now().Add(after)), control.SetWriteDeadline(time.Now().Add(after)))
}

// interruptWith fails a request's reads and writes once ctx ends, unless detach was called first.
func interruptWith(ctx context.Context, control *http.ResponseController) (detach func()) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = setDeadlines(control, 0) // fails only if the connection has ended
	})
	return sync.OnceFunc(func() {
		if !stop() {
			<-interrupted
		}
	})
}

func (s *Server) receiveModule(ctx context.Context, body io.Reader, params mesh.Params, asked job.Job) ([]byte, error) {
	module, err := io.ReadAll(io.LimitReader(s.line.Receive(ctx, body), int64(params.JobModuleBytes)+1))
	if err != nil {
		return nil, err
	}
	if err := asked.CheckModule(module, params); err != nil {
		return nil, err
	}
	s.modules.Add(modulecache.Key{Client: asked.Client, Hash: asked.Module}, module)
	return module, nil
}

// sendResult signs a result and sends it. The operator's limits on downloads apply to a large output.
func (s *Server) sendResult(ctx context.Context, w http.ResponseWriter, asked job.Job, outcome sandbox.Outcome) error {
	size := outcome.Output.Size()
	head := job.ReplyHead(job.Sign(s.config.Secret, s.config.Authority.meshID, asked, outcome.Digest), outcome.Result, uint64(size))
	length := int64(len(head)) + size
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	outcome.Result.SetNotes(w.Header())
	answer := flushing{&patientWriter{w: w}}
	paced := s.line.Yielding(ctx, answer)
	if size > spool.InMemory {
		paced = s.line.Download(ctx, answer, s.traffic.add)
	}
	out := bufio.NewWriterSize(paced, int(min(length, replyPiece)))
	_, err := out.ReadFrom(io.MultiReader(bytes.NewReader(head), outcome.Output))
	if err = cmp.Or(err, out.Flush()); err != nil {
		return fmt.Errorf("%w: %w", fault.ErrCutOff, err)
	}
	return nil
}

func (s *Server) admitJob(header string) (asked job.Job, params mesh.Params, err error) {
	authority := s.config.Authority
	if s.config.Jobs <= 0 || authority == nil || authority.genesis == nil {
		return asked, params, fault.Refuse(http.StatusForbidden, "this provider runs no jobs")
	}
	if err := sandbox.Available(); err != nil {
		return asked, params, fault.Refuse(http.StatusForbidden, "this provider runs no jobs: %w", err)
	}
	req, err := job.DecodeRequest(header)
	if err != nil {
		return asked, params, fault.Refuse(http.StatusUnauthorized, "header %s: %w", job.Header, err)
	}
	limits, err := authority.admit(req.Key)
	if err != nil {
		return asked, params, err
	}
	if !job.MaySubmit(authority.charter.Load().For(req.Epoch), req.Key) {
		return asked, params, fault.Refuse(http.StatusForbidden, "the archive has not authorized key %x to submit jobs", req.Key)
	}
	if own := s.config.Secret.Public().Sign; !req.Verify(authority.meshID, own) {
		return asked, params, fault.Refuse(http.StatusForbidden, "the job is not signed for this mesh and this provider, whose key is %x", own)
	}
	if err := req.Check(*limits); err != nil {
		return asked, params, fault.WithStatus(http.StatusBadRequest, err)
	}
	return req.Job, *limits, checkEpoch(req.Epoch, authority.genesis.Schedule, time.Now())
}

func checkEpoch(epoch mesh.Epoch, schedule mesh.Schedule, now time.Time) error {
	first, _, _ := schedule.At(now.Add(-clockSlack))
	last, _, _ := schedule.At(now.Add(clockSlack))
	if epoch < first || epoch > max(last, schedule.First) {
		return fault.Refuse(http.StatusForbidden, "the job is of epoch %d, and here it is epoch %d; check both clocks", epoch, last)
	}
	return nil
}

// run verifies the input as the module reads it. A provider that signed a
// result from a damaged copy would be convicted of cheating.
func (s *Server) run(ctx context.Context, call *jobCall, output *spool.Buffer) (sandbox.Outcome, error) {
	data, release, err := s.openData(ctx, call)
	if err != nil {
		return sandbox.Outcome{}, err
	}
	defer release()
	result, err := s.sandbox.Run(ctx, call.manifest.Narrow(call.params), call.Job, call.named, data, output)
	stderr := job.StderrOf(err) // a refusal hides its cause
	tooLong := errors.Is(err, sandbox.ErrTimeout) || errors.Is(err, sandbox.ErrStack)
	switch {
	case errors.Is(err, sandbox.ErrUnconfined):
		err = fault.WithStatus(http.StatusForbidden, err)
	case errors.Is(err, sandbox.ErrReplaced):
		s.config.Log.Warn("a job gave no result", "error", err)
		err = fault.WithStatus(http.StatusServiceUnavailable, err)
	case errors.Is(err, sandbox.ErrOutput):
		s.config.Log.Warn("a job gave no result", "error", err)
		err = fault.WithStatus(http.StatusInsufficientStorage, sandbox.ErrOutput)
	case tooLong && s.sandbox.Engine.Interprets():
		err = fault.Refuse(http.StatusServiceUnavailable, "%w in this provider's interpreter", err)
	case tooLong || errors.Is(err, sandbox.ErrModule) || errors.Is(err, sandbox.ErrMemory):
		err = fault.WithStatus(http.StatusUnprocessableEntity, err)
	}
	return result, job.WithStderr(err, stderr)
}

// requestsFolder, in Config.Notes, has the job requests that were taken.
const requestsFolder = "job-requests"

// recallRequests keeps a restart from allowing a replay of earlier job requests.
func (s *Server) recallRequests() {
	if s.config.Notes != "" {
		s.turns.Remember(filepath.Join(s.config.Notes, requestsFolder), s.config.Log)
	}
}

var errNoModule = fault.Refuse(job.StatusNoModule, "send the request again, with the module as its body")
