package sandbox

import (
	"errors"
	"io"

	"github.com/tetratelabs/wazero"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// tick is how far the job's clock moves at each reading, in nanoseconds.
// Language runtimes need a clock that advances, but not a true one.
const tick = 1000

// world is everything outside itself that a module can see. Its methods stop
// the job by panicking, which wazero turns into the call's error. An error
// code would let the module carry on and print something else.
type world struct {
	input       io.Reader
	inputLeft   uint64
	output      []byte
	outputLimit uint64
	stderr      stderrEnds
	clock       int64
}

var errOutputLimit = errors.New("output limit")

type inputError struct{ error }

func newWorld(input io.Reader, j job.Job) *world {
	return &world{input: input, inputLeft: j.InputSize, outputLimit: j.OutputBytes}
}

// config spells out even what wazero fakes by default, so that results do not
// depend on its version.
func (w *world) config(args []string) wazero.ModuleConfig {
	return wazero.NewModuleConfig().WithName("").WithStartFunctions().
		WithArgs(append([]string{"job"}, args...)...).
		WithStdin(w).WithStdout(w).WithStderr(&w.stderr).
		WithRandSource(zeros{}).
		WithNanotime(w.now, tick).
		WithWalltime(func() (int64, int32) { t := w.now(); return t / 1e9, int32(t % 1e9) }, tick).
		WithNanosleep(func(ns int64) { w.clock += ns })
}

func (w *world) now() int64 {
	w.clock += tick
	return w.clock
}

// Read always fills p until the input ends. A module can see short reads, and
// they would differ between a disk and a network.
func (w *world) Read(p []byte) (int, error) {
	if w.inputLeft == 0 {
		return 0, io.EOF
	}
	n, err := io.ReadFull(w.input, p[:min(uint64(len(p)), w.inputLeft)])
	if err != nil {
		panic(inputError{err})
	}
	w.inputLeft -= uint64(n)
	return n, nil
}

func (w *world) Write(p []byte) (int, error) {
	if uint64(len(w.output)+len(p)) > w.outputLimit {
		panic(errOutputLimit)
	}
	w.output = append(w.output, p...)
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

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}
