package sandbox

import (
	"bufio"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental/sysfs"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/jobfs"
)

// tick is how far the job's clock moves at each reading, in nanoseconds.
// Language runtimes need a clock that advances, but not a true one.
const tick = 1000

// world is everything outside itself that a module can see. Its methods stop
// the job by panicking, which wazero turns into the call's error. An error
// code would let the module carry on and print something else.
type world struct {
	input      *input
	inputSize  int64
	position   int64     // of standard input
	files      *jobfs.FS // nil unless the job has a manifest
	output     *bufio.Writer
	outputLeft uint64
	stderr     stderrEnds
	// clock is how long the job seems to have run, and start when it began. Both are in nanoseconds.
	clock, start int64
}

// outputPiece is how much output is gathered before it is passed on.
const outputPiece = 64 << 10

var errOutputLimit = errors.New("output limit")

// hostError is a failure of this machine's, which must not become a result.
type hostError struct{ error }

func newWorld(data io.ReaderAt, output io.Writer, t task) *world {
	w := &world{
		input: &input{source: data, size: t.layout().End}, inputSize: int64(t.InputSize),
		output: bufio.NewWriterSize(output, outputPiece), outputLeft: t.OutputBytes,
	}
	if t.manifest != nil {
		w.files = jobfs.New(t.Job, t.manifest, func(p []byte, offset int64) { w.input.readAt(p, offset) }, w.date)
		start, _ := job.StartField.Get(t.manifest.Fields)
		w.start = int64(start) * 1e9
	}
	return w
}

// config spells out even what wazero fakes by default, so that results do not
// depend on its version.
func (w *world) config(t task) wazero.ModuleConfig {
	var args, env []string
	if t.manifest != nil {
		args, env = t.manifest.Args, t.manifest.Env
	}
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions().
		WithArgs(slices.Concat([]string{"job"}, args, t.Args)...).
		WithStdin(w).WithStdout(w).WithStderr(&w.stderr).
		WithRandSource(randomBytes(t)).
		WithNanotime(w.now, tick).
		WithWalltime(func() (int64, int32) { now := w.date(); return now / 1e9, int32(now % 1e9) }, tick).
		WithNanosleep(func(ns int64) { w.clock += ns })
	for _, entry := range env {
		name, value, _ := strings.Cut(entry, "=")
		config = config.WithEnv(name, value)
	}
	mounts := wazero.NewFSConfig().(sysfs.FSConfig)
	switch {
	case w.files != nil:
		return config.WithFSConfig(mounts.WithSysFSMount(w.files, "/"))
	case t.Features&job.InputFile != 0:
		return config.WithFSConfig(mounts.WithSysFSMount(&files{input: w.input}, "/"))
	}
	return config
}

// finish ends the output of a job that has given a result, and adds to that what is not signed.
func (w *world) finish(result job.Result) (job.Result, error) {
	if w.files != nil && result.Status != job.OutputLimit {
		out, err := w.files.Out()
		if err == nil {
			err = job.WriteFolder(limitedOutput{w}, out)
		}
		if err != nil {
			if result, err = resultOf(err); err != nil {
				return job.Result{}, err
			}
		}
		if result.Failed() && result.Reason == "" && w.files.Refusal() != "" {
			result.Reason = "the sandbox had refused " + w.files.Refusal()
		}
	}
	result.Stderr, result.Reason = w.stderr, result.Reason[:min(len(result.Reason), job.MaxReasonBytes)]
	return result, w.output.Flush()
}

func (w *world) now() int64 {
	w.clock += tick
	return w.clock
}

func (w *world) date() int64 { return w.start + w.now() }

// Read is standard input.
func (w *world) Read(p []byte) (int, error) {
	if w.position == w.inputSize {
		return 0, io.EOF
	}
	n := w.input.readAt(p[:min(int64(len(p)), w.inputSize-w.position)], w.position)
	w.position += int64(n)
	return n, nil
}

// Write is standard output.
func (w *world) Write(p []byte) (int, error) {
	if _, err := (limitedOutput{w}).Write(p); err != nil {
		panic(err)
	}
	return len(p), nil
}

// limitedOutput is the job's output. It returns the errors that would stop a job.
type limitedOutput struct{ *world }

func (o limitedOutput) Write(p []byte) (int, error) {
	if uint64(len(p)) > o.outputLeft {
		return 0, errOutputLimit
	}
	o.outputLeft -= uint64(len(p))
	if _, err := o.output.Write(p); err != nil {
		return 0, hostError{err}
	}
	return len(p), nil
}

// stderrEnds keeps what is written to it, less the middle once that is too long.
// A program that crashes names the cause first, and one that logs names it last.
type stderrEnds []byte

// cutMark stands for the middle that was left out.
const cutMark = "\n[...]\n"

func (e *stderrEnds) Write(p []byte) (int, error) {
	const half = job.MaxStderrBytes / 2
	all := append(*e, p[:min(len(p), job.MaxStderrBytes)]...)
	if len(*e)+len(p) > job.MaxStderrBytes {
		if len(p) < half {
			copy(all[half:], all[len(all)-half:])
		} else {
			copy(all[half:], p[len(p)-half:])
		}
		copy(all[half-len(cutMark):], cutMark)
		all = all[:job.MaxStderrBytes]
	}
	*e = all
	return len(p), nil
}

// randomBytes returns the source of a job's random bytes. A job of the first format has only zeros, and must re-run as it ran.
func randomBytes(t task) io.Reader {
	switch {
	case !t.Tagged:
		return zeros{}
	case t.manifest != nil:
		return rand.NewChaCha8(t.manifest.SeedOf(t.Job))
	}
	return rand.NewChaCha8(t.Seed())
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}
