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
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// inputPiece is the most input that a process gets for one request.
const inputPiece = 256 << 10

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
	cmd.SysProcAttr = ownGroup() // so that Ctrl-C lets a daemon finish its jobs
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
