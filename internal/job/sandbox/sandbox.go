// Package sandbox runs jobs, so that every machine gets the same result and no
// job can harm the machine. A module sees its arguments, its input, standard output and
// the files of its job: none of the host's, and no network, real clock or true randomness.
package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
	"github.com/tetratelabs/wazero/sys"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/jobfs"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	// ErrModule means that a module is invalid or uses what jobs may not.
	ErrModule = errors.New("unusable module")
	// ErrTimeout means that a job ran out of time on this machine.
	ErrTimeout = errors.New("job ran out of time")
	// ErrStack means that a job's calls went too deep. Frames differ in size
	// between processors, so unlike other traps this is not a result.
	ErrStack = errors.New("job overflowed its call stack")
	// ErrMemory means that a job's process outgrew its limit, most likely in compiling.
	ErrMemory = errors.New("job is too large")
	// ErrOutput means that this machine could not keep a job's output.
	ErrOutput = errors.New("cannot keep the job's output")
	// ErrReplaced means that a job was not run, since its process was of another release than its host.
	ErrReplaced = errors.New("the program's file is now of another release; restart the service")
	// ErrUnconfined means that a job was not run, since an escape from the engine could have read this machine's keys.
	ErrUnconfined = errors.New("a job's process cannot be confined here")
)

// OverLimit reports whether err means that a job needed more time, stack or memory than it had.
func OverLimit(err error) bool {
	return errors.Is(err, ErrTimeout) || errors.Is(err, ErrStack) || errors.Is(err, ErrMemory)
}

// Sandbox runs jobs, and keeps the last few modules compiled. It is safe for
// concurrent use; callers limit how many jobs run at once.
type Sandbox struct {
	runtime wazero.Runtime
	modules *moduleCache
	// watchesContext is set if the engine itself ends a job with its context.
	watchesContext bool
}

// New returns a Sandbox that uses engine.
func New(engine Engine) *Sandbox {
	s := newSandbox(engine.config())
	s.watchesContext = engine.Interprets()
	return s
}

func newSandbox(config wazero.RuntimeConfig) *Sandbox {
	ctx := context.Background()
	runtime := wazero.NewRuntimeWithConfig(ctx, config.WithCoreFeatures(api.CoreFeaturesV2&^api.CoreFeatureSIMD))
	wasi_snapshot_preview1.MustInstantiate(ctx, runtime)
	return &Sandbox{runtime: runtime, modules: newModuleCache(runtime)}
}

// Close frees the compiled modules. No job may be running.
func (s *Sandbox) Close() error { return s.runtime.Close(context.Background()) }

// Run runs j under the limits of params. named is its module or its manifest. The caller vouches that
// data yields the job's item, or with a manifest its volume; that is read only as far as the module asks.
//
// A Result is the same on every machine. An error means that this machine
// found none, and never shows that someone else's result is wrong.
func (s *Sandbox) Run(ctx context.Context, params mesh.Params, j job.Job, named []byte, data io.ReaderAt) (job.Result, error) {
	t, err := newTask(params, j, named)
	if err != nil {
		return job.Result{}, err
	}
	module, err := t.module(params, named, data)
	if err != nil {
		return job.Result{}, err
	}
	var output bytes.Buffer
	result, err := s.run(ctx, params, t, module, data, &output)
	if err == nil && result.Status != job.OutputLimit {
		result.Output = output.Bytes()
	}
	return result, err
}

// run is Run for a job that has been checked. It writes the job's output to output.
func (s *Sandbox) run(ctx context.Context, params mesh.Params, t task, module []byte, data io.ReaderAt, output io.Writer) (job.Result, error) {
	timed := &timedStreams{input: data, output: output}
	world := newWorld(timed, timed, t)
	instance, err := s.modules.instantiate(ctx, t.code(), module, world.config(t))
	if err != nil {
		return job.Result{}, err
	}
	defer instance.Close(ctx)
	start := instance.ExportedFunction("_start")
	if start == nil || len(start.Definition().ParamTypes()) > 0 {
		return job.Result{}, fmt.Errorf("%w: it must export a function _start with no parameters", ErrModule)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer timed.start(time.Duration(params.JobMillis)*time.Millisecond, func() { cancel(ErrTimeout) })()
	if s.watchesContext {
		_, err = start.Call(ctx)
	} else {
		err = callUntil(ctx, instance, start)
	}
	if ctx.Err() != nil {
		return job.Result{}, job.WithStderr(context.Cause(ctx), world.stderr)
	}
	result, err := resultOf(err)
	if err != nil {
		return job.Result{}, job.WithStderr(err, world.stderr)
	}
	return world.finish(result)
}

// resultOf turns the way that _start ended into a result, if it is one.
func resultOf(err error) (job.Result, error) {
	exit, exited := errors.AsType[*sys.ExitError](err)
	failed, hostFailed := errors.AsType[hostError](err)
	overflow, overflowed := errors.AsType[jobfs.Overflow](err)
	switch {
	case err == nil:
		return job.Result{}, nil
	case exited:
		return job.Result{ExitCode: exit.ExitCode()}, nil
	case hostFailed:
		return job.Result{}, failed.error
	case errors.Is(err, errOutputLimit):
		return job.Result{Status: job.OutputLimit}, nil
	case overflowed:
		return job.Result{Status: job.OutputLimit, Reason: overflow.Error()}, nil
	// wazero does not export its traps, only their text.
	case strings.Contains(firstLine(err), "stack overflow"):
		return job.Result{}, ErrStack
	case strings.HasPrefix(err.Error(), "wasm error: "):
		return job.Result{Status: job.Trapped, Reason: strings.TrimPrefix(firstLine(err), "wasm error: ")}, nil
	}
	return job.Result{}, fmt.Errorf("running the job: %s", firstLine(err))
}

func firstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}
