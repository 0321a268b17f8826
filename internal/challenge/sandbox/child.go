package sandbox

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// childMark in its environment turns any program that links this package
	// into a Pool's process.
	childMark = "AUDITMESH_SANDBOX_CHILD"
	// What that process may take beyond a job's own memory, for compiling and
	// for the call stack. Past softMemory the collector works harder.
	softMemory  = 32 << 20
	spareMemory = 256 << 20
)

// An order starts a job. Only a process's first order has the module.
type order struct {
	Engine Engine
	Params mesh.Params
	Job    job.Job
	Module []byte
}

// A report ends a job, or else asks for input, which comes as a count and that
// many plain bytes. A job with no result ends its process, with one of exitCodes.
type report struct {
	Done   bool
	Result job.Result
}

// exitCodes carry to the parent the errors that callers act on.
var exitCodes = map[int]error{10: ErrModule, 11: ErrTimeout, 12: ErrStack, 13: ErrMemory, 14: ErrUnconfined}

func init() {
	if os.Getenv(childMark) != "" {
		exitChild(serveParent())
	}
}

func exitChild(err error) {
	fmt.Fprintln(os.Stderr, err)
	for code, kind := range exitCodes {
		if errors.Is(err, kind) {
			os.Exit(code)
		}
	}
	os.Exit(1)
}

// serveParent runs jobs until one fails or the parent is gone.
func serveParent() error {
	// If memory runs out, Linux is to end this process and not its parent.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	signal.Ignore(syscall.SIGTERM) // systemd sends it to a whole service, which still finishes its jobs
	if err := confine(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnconfined, err)
	}
	stdin := bufio.NewReaderSize(os.Stdin, 64<<10)
	parent := &parent{pid: os.Getppid(), send: gob.NewEncoder(os.Stdout), receive: gob.NewDecoder(stdin), piece: io.LimitedReader{R: stdin}}
	var sandbox *Sandbox
	var module []byte
	for {
		var o order
		if err := parent.receive.Decode(&o); err != nil {
			return err
		}
		if sandbox == nil {
			sandbox, module = New(o.Engine), o.Module
		}
		if err := parent.run(sandbox, o, module); err != nil {
			return err
		}
		if heldMemory() > softMemory {
			debug.FreeOSMemory()
		}
	}
}

// parent is the child's end of a process. It reads a job's input.
type parent struct {
	pid     int
	send    *gob.Encoder
	receive *gob.Decoder
	piece   io.LimitedReader // what is unread of the input that was last sent
}

func (p *parent) run(sandbox *Sandbox, o order, module []byte) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	debug.SetMemoryLimit(int64(o.Params.JobMemoryBytes) + softMemory)
	go p.watch(ctx, 2*o.Params.JobMemoryBytes+spareMemory) // growing a memory copies it
	result, err := sandbox.Run(ctx, o.Params, o.Job, module, p)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, &p.piece); err != nil {
		return err
	}
	return p.send.Encode(report{true, result})
}

func (p *parent) Read(b []byte) (int, error) {
	if p.piece.N == 0 {
		if err := errors.Join(p.send.Encode(report{}), p.receive.Decode(&p.piece.N)); err != nil {
			return 0, err
		}
	}
	return p.piece.Read(b)
}

// watchEvery is how often the process looks at its memory and its parent.
const watchEvery = 10 * time.Millisecond

// watch ends the process once it holds more than limit bytes, or has no parent
// left to time it.
func (p *parent) watch(ctx context.Context, limit uint64) {
	for ticks := time.Tick(watchEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if heldMemory() > limit {
			exitChild(fmt.Errorf("%w: it needs more than %d MiB of memory", ErrMemory, limit>>20))
		}
		if os.Getppid() != p.pid {
			exitChild(errors.New("the parent process has ended"))
		}
	}
}

func heldMemory() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
