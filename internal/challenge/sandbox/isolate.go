package sandbox

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// compileTime is what a job's process may take beyond the job's own time.
	compileTime = time.Minute
	// A Pool keeps this many processes between jobs, each for this long.
	maxIdle  = 4
	idleTime = time.Minute
	// inputPiece is the most input that a process gets for one request.
	inputPiece = 256 << 10
)

// Pool runs jobs in child processes. Compiling cannot be interrupted and can
// take gigabytes for a small module, so that is the only way to bound what a
// job costs its host.
//
// A process serves one program of one client, and is kept for a while, so that
// a run of jobs is compiled once. The zero value is ready. It is safe for
// concurrent use; callers limit how many jobs run at once.
type Pool struct {
	mu     sync.Mutex
	idle   []*process // the most recently used last
	closed bool
}

// RunIsolated is Pool.Run for a single job.
func RunIsolated(ctx context.Context, params mesh.Params, j job.Job, module []byte, input io.Reader) (job.Result, error) {
	return (&Pool{closed: true}).Run(ctx, params, j, module, input)
}

// Run is Sandbox.Run with limits on compiling too. If it fails, a read of input
// may still be waiting.
func (p *Pool) Run(ctx context.Context, params mesh.Params, j job.Job, module []byte, input io.Reader) (_ job.Result, err error) {
	if err := errors.Join(j.Check(params), j.CheckModule(module, params)); err != nil {
		return job.Result{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, time.Duration(params.JobMillis)*time.Millisecond+compileTime, ErrTimeout)
	defer cancel()
	o := order{Params: params, Job: j}
	child := p.take(func(c *process) bool { return c.program == j.Program && c.params == params })
	if child == nil {
		if child, err = startProcess(params, j.Program); err != nil {
			return job.Result{}, fmt.Errorf("starting the job's process: %w", err)
		}
		o.Module = module
	}
	result, err := child.run(ctx, o, input)
	if err != nil {
		child.end()
		return job.Result{}, err
	}
	p.keep(child).end()
	return result, nil
}

// take removes the most recently used idle process that fits, if there is one.
func (p *Pool) take(fits func(*process) bool) *process {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, child := range slices.Backward(p.idle) {
		if fits(child) {
			p.idle = slices.Delete(p.idle, i, i+1)
			if child.expiry.Stop(); child.alive() {
				return child
			}
			return nil
		}
	}
	return nil
}

// keep makes child idle, and returns the process for which there is no room, if any.
func (p *Pool) keep(child *process) (spare *process) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return child
	}
	child.expiry = time.AfterFunc(idleTime, func() { p.take(func(c *process) bool { return c == child }).end() })
	if p.idle = append(p.idle, child); len(p.idle) > maxIdle {
		spare = p.idle[0]
		spare.expiry.Stop()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	return spare
}

// Close ends the idle processes. Each of the others ends with its job.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, child := range p.idle {
		child.expiry.Stop()
		child.end()
	}
	p.idle, p.closed = nil, true
}

// A process is the parent's end of a child.
type process struct {
	params  mesh.Params
	program job.Program
	expiry  *time.Timer

	kill      func() error
	stdin     io.Writer
	send      *gob.Encoder
	receive   *gob.Decoder
	complaint bytes.Buffer
	exited    chan struct{}
	exit      error // set, like complaint, once exited is closed
}

func startProcess(params mesh.Params, program job.Program) (*process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &process{params: params, program: program, exited: make(chan struct{})}
	cmd := exec.Command(self)
	cmd.Env, cmd.Stderr = []string{childMark + "=1", "GOMAXPROCS=1"}, &c.complaint
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that Ctrl-C lets a daemon finish its jobs
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	reports, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c.kill, c.stdin, c.send, c.receive = cmd.Process.Kill, orders, gob.NewEncoder(orders), gob.NewDecoder(reports)
	// A child never exits with a report unread, so Wait may close the pipes.
	go func() {
		c.exit = cmd.Wait()
		close(c.exited)
	}()
	return c, nil
}

func (c *process) alive() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// end returns once the process is gone. It does nothing for nil.
func (c *process) end() {
	if c != nil {
		_ = c.kill() // fails only if it is gone already
		<-c.exited
	}
}

func (c *process) run(ctx context.Context, o order, input io.Reader) (job.Result, error) {
	var result job.Result
	done := make(chan error, 1)
	go func() { done <- c.converse(o, input, &result) }()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return job.Result{}, context.Cause(ctx)
	}
}

// converse sends an order, and then input for as long as the child asks for it.
// So trouble in a part of the input that the module never reads fails nothing.
func (c *process) converse(o order, input io.Reader, result *job.Result) error {
	var inputErr error
	piece, left := make([]byte, min(inputPiece, o.Job.InputSize)), o.Job.InputSize
	for err := c.send.Encode(o); ; {
		var r report
		if err != nil || c.receive.Decode(&r) != nil {
			return c.causeOfDeath()
		}
		if r.Done {
			*result = r.Result
			return nil
		}
		n := 0
		if inputErr == nil {
			n, inputErr = io.ReadFull(input, piece[:min(inputPiece, left)])
		}
		if left -= uint64(n); n == 0 {
			return fmt.Errorf("reading the job's input: %w", inputErr)
		}
		if err = c.send.Encode(n); err == nil {
			_, err = c.stdin.Write(piece[:n])
		}
	}
}

// causeOfDeath turns the child's exit code and last words into an error.
func (c *process) causeOfDeath() error {
	c.end()
	line, _, _ := bytes.Cut(c.complaint.Bytes(), []byte("\n"))
	if exit, ok := errors.AsType[*exec.ExitError](c.exit); ok {
		if kind := exitCodes[exit.ExitCode()]; kind != nil {
			return fmt.Errorf("%w%.300s", kind, bytes.TrimPrefix(line, []byte(kind.Error())))
		}
	}
	return fmt.Errorf("the job's process: %w: %.300s", c.exit, line)
}
