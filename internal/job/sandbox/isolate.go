package sandbox

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

const (
	// A Pool keeps this many processes between jobs, each for this long.
	maxIdle  = 4
	idleTime = time.Minute
)

// Pool runs jobs in child processes. Compiling cannot be interrupted and can
// take gigabytes for a small module, so that is the only way to bound what a
// job costs its host.
//
// A process serves one program of one client, and is kept for a while, so that
// a run of jobs is compiled once. The zero value is ready. It is safe for
// concurrent use; callers limit how many jobs run at once.
type Pool struct {
	Engine Engine
	// AtOnce is how many jobs the caller runs at once. The pool keeps that many processes, if it is over maxIdle.
	AtOnce int
	// Code keeps compiled code for later processes.
	Code CodeCache

	mu     sync.Mutex
	idle   []*process // the most recently used last
	closed bool
}

// Outcome is a job's result, with its output apart from it.
type Outcome struct {
	Result job.Result
	Output *io.SectionReader
	Digest job.Digest
}

// Run is Sandbox.Run with limits on compiling too. It keeps the output in an empty buffer
// of the caller's. If it fails, a read of data may still be waiting.
func (p *Pool) Run(ctx context.Context, params mesh.Params, j job.Job, named []byte, data io.ReaderAt, buffer *spool.Buffer) (Outcome, error) {
	result, err := p.run(ctx, params, j, named, data, buffer)
	if err != nil {
		return Outcome{}, err
	}
	output, err := buffer.Contents()
	if err != nil {
		return Outcome{}, fmt.Errorf("%w: %w", ErrOutput, err)
	}
	if result.Status == job.OutputLimit {
		output = io.NewSectionReader(output, 0, 0)
	}
	digest, err := result.DigestWith(output)
	if err != nil {
		return Outcome{}, fmt.Errorf("%w: %w", ErrOutput, err)
	}
	return Outcome{result, output, digest}, nil
}

func (p *Pool) run(ctx context.Context, params mesh.Params, j job.Job, named []byte, data io.ReaderAt, output io.Writer) (job.Result, error) {
	t, err := newTask(params, j, named)
	if err != nil {
		return job.Result{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, j.Patience(params)+t.manifest.FetchTime(), ErrTimeout)
	defer cancel()
	o := order{Protocol: protocol, Engine: p.Engine, Params: params, Job: j, DataSize: t.layout().End, Code: p.Code}
	if t.manifest != nil {
		o.Manifest = named
	}
	child := p.take(func(c *process) bool { return c.program == t.code() && c.params == params })
	if child == nil {
		if o.Module, err = t.module(params, named, data); err != nil {
			return job.Result{}, err
		}
		if child, err = startProcess(params, t.code()); err != nil {
			return job.Result{}, fmt.Errorf("starting the job's process: %w", err)
		}
	}
	result, err := child.run(ctx, o, data, output)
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
	if p.idle = append(p.idle, child); len(p.idle) > max(maxIdle, p.AtOnce) {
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
