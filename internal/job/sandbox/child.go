package sandbox

import (
	"bufio"
	"cmp"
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

	"github.com/tetratelabs/wazero/experimental"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// childMark in its environment turns any program that links this package
	// into a Pool's process.
	childMark = "AUDITMESH_SANDBOX_CHILD"
	// What that process may take beyond a job's own memory, for compiling and
	// for the call stack. Past softMemory the collector works harder.
	softMemory  = 96 << 20
	spareMemory = 256 << 20
)

// protocol is the version of orders and reports. A child is started from the program's file, which
// may by then be of another release. Raise it whenever the meaning of a message changes.
const protocol = 3

// An order starts a job. Only a process's first order has the module.
type order struct {
	Protocol int
	Engine   Engine
	Params   mesh.Params
	Job      job.Job
	DataSize int64 // of the job's input, or of its volume
	Manifest []byte
	Module   []byte
	Code     CodeCache
}

func (o order) task() (task, error) { return newTask(o.Params, o.Job, o.Manifest) }

// A report is a message from the child. A job with no result ends its process instead, with one of exitCodes.
type report struct {
	Protocol int
	// Done ends the job with Result, which lacks the output.
	Done   bool
	Result job.Result
	// Output is how many plain bytes of output follow the report.
	Output int
	// Length asks for so much input from Offset. That comes as a count, and that many plain bytes.
	Length int
	Offset int64
}

// exitCodes carry to the parent the errors that callers act on.
var exitCodes = map[int]error{10: ErrModule, 11: ErrTimeout, 12: ErrStack, 13: ErrMemory, 14: ErrUnconfined, 15: errInput, 16: ErrReplaced}

func init() {
	if os.Getenv(childMark) != "" {
		exitChild(serveParent())
	}
}

// exitChild says why in one line, which the module's standard error follows.
func exitChild(err error) {
	fmt.Fprintf(os.Stderr, "%s\n%s", firstLine(err), job.StderrOf(err))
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
	stdin, stdout := bufio.NewReader(os.Stdin), bufio.NewWriter(os.Stdout)
	parent := &parent{pid: os.Getppid(), in: stdin, out: stdout, send: gob.NewEncoder(stdout), receive: gob.NewDecoder(stdin)}
	var rested uint64 // the memory held after it was last given back
	var sandbox *Sandbox
	var module []byte
	for {
		var o order
		if err := parent.receive.Decode(&o); err != nil {
			return err
		}
		if sandbox == nil {
			var err error
			if sandbox, err = parent.start(o); err != nil {
				return err
			}
			module = o.Module
		}
		if err := parent.run(sandbox, o, module); err != nil {
			return err
		}
		if heldMemory() > 2*rested {
			debug.FreeOSMemory()
			rested = heldMemory()
		}
	}
}

// parent is the child's end of a process. It reads a job's input, and writes its output.
type parent struct {
	pid     int
	send    *gob.Encoder
	receive *gob.Decoder
	in      *bufio.Reader
	out     *bufio.Writer
	memory  linearMemory
}

// start confines the process, and returns the sandbox for its first order. Compiled code from the disk is loaded before that.
func (p *parent) start(o order) (*Sandbox, error) {
	t, stop, err := p.begin(o)
	if err != nil {
		return nil, err
	}
	defer stop()
	sandbox := o.Code.open(o.Engine, t.code(), o.Module)
	if err := confine(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnconfined, err)
	}
	if sandbox == nil {
		sandbox = New(o.Engine)
	}
	return sandbox, nil
}

// begin reads an order, and holds the process to its memory until stop is called.
func (p *parent) begin(o order) (t task, stop func(), err error) {
	if o.Protocol != protocol {
		return t, nil, ErrReplaced
	}
	if t, err = o.task(); err != nil {
		return t, nil, err
	}
	// A job that asks for little memory needs no less room to be compiled.
	memory := max(t.MemoryBytes, min(job.DefaultMemoryBytes, o.Params.JobMemoryBytes))
	var files uint64
	if t.manifest != nil {
		files = t.manifest.DiskBytes
	}
	debug.SetMemoryLimit(int64(memory+files) + softMemory)
	ctx, stop := context.WithCancel(context.Background())
	go p.watch(ctx, 2*memory+files+spareMemory)
	return t, stop, nil
}

func (p *parent) run(sandbox *Sandbox, o order, module []byte) error {
	t, stop, err := p.begin(o)
	if err != nil {
		return err
	}
	defer stop()
	result, err := sandbox.run(experimental.WithMemoryAllocator(context.Background(), &p.memory), o.Params, t, module, p, p)
	if err != nil {
		return err
	}
	return p.tell(report{Protocol: protocol, Done: true, Result: result})
}

func (p *parent) tell(r report) error { return cmp.Or(p.send.Encode(r), p.out.Flush()) }

func (p *parent) ReadAt(b []byte, offset int64) (n int, err error) {
	if err := p.tell(report{Protocol: protocol, Offset: offset, Length: len(b)}); err != nil {
		return 0, err
	}
	if err := p.receive.Decode(&n); err != nil {
		return 0, err
	}
	return io.ReadFull(io.LimitReader(p.in, int64(n)), b)
}

func (p *parent) Write(b []byte) (int, error) {
	if err := p.send.Encode(report{Protocol: protocol, Output: len(b)}); err != nil {
		return 0, err
	}
	return p.out.Write(b)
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
