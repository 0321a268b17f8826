package sandbox

import (
	"bufio"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental/sysfs"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// tick is how far the job's clock moves at each reading, in nanoseconds.
// Language runtimes need a clock that advances, but not a true one.
const tick = 1000

// world is everything outside itself that a module can see. Its methods stop
// the job by panicking, which wazero turns into the call's error. An error
// code would let the module carry on and print something else.
type world struct {
	input      *input
	position   int64 // of standard input
	output     *bufio.Writer
	outputLeft uint64
	stderr     stderrEnds
	clock      int64
}

// outputPiece is how much output is gathered before it is passed on.
const outputPiece = 64 << 10

var errOutputLimit = errors.New("output limit")

// hostError is a failure of this machine's, which must not become a result.
type hostError struct{ error }

func newWorld(source io.ReaderAt, output io.Writer, j job.Job) *world {
	return &world{input: &input{source: source, size: int64(j.InputSize)}, output: bufio.NewWriterSize(output, outputPiece), outputLeft: j.OutputBytes}
}

// config spells out even what wazero fakes by default, so that results do not
// depend on its version.
func (w *world) config(j job.Job) wazero.ModuleConfig {
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions().
		WithArgs(append([]string{"job"}, j.Args...)...).
		WithStdin(w).WithStdout(w).WithStderr(&w.stderr).
		WithRandSource(randomBytes(j)).
		WithNanotime(w.now, tick).
		WithWalltime(func() (int64, int32) { t := w.now(); return t / 1e9, int32(t % 1e9) }, tick).
		WithNanosleep(func(ns int64) { w.clock += ns })
	if j.Features&job.InputFile != 0 {
		config = config.WithFSConfig(wazero.NewFSConfig().(sysfs.FSConfig).WithSysFSMount(&files{input: w.input}, "/"))
	}
	return config
}

func (w *world) now() int64 {
	w.clock += tick
	return w.clock
}

// Read is standard input.
func (w *world) Read(p []byte) (int, error) {
	if w.position == w.input.size {
		return 0, io.EOF
	}
	n := w.input.readAt(p, w.position)
	w.position += int64(n)
	return n, nil
}

// Write is standard output.
func (w *world) Write(p []byte) (int, error) {
	if uint64(len(p)) > w.outputLeft {
		panic(errOutputLimit)
	}
	w.outputLeft -= uint64(len(p))
	if _, err := w.output.Write(p); err != nil {
		panic(hostError{err})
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
func randomBytes(j job.Job) io.Reader {
	if !j.Tagged {
		return zeros{}
	}
	return rand.NewChaCha8(j.Seed())
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}
