package sandbox

import (
	"bufio"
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

// A process is the parent's end of a child.
type process struct {
	params  mesh.Params
	program job.Program
	expiry  *time.Timer

	kill      func() error
	stdin     *bufio.Writer
	stdout    *bufio.Reader
	piece     []byte // of input or output, on its way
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
	c.kill, c.stdin, c.stdout = cmd.Process.Kill, bufio.NewWriter(orders), bufio.NewReader(reports)
	c.send, c.receive, c.piece = gob.NewEncoder(c.stdin), gob.NewDecoder(c.stdout), make([]byte, inputPiece)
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

func (c *process) run(ctx context.Context, o order, input io.ReaderAt, output io.Writer) (job.Result, error) {
	var result job.Result
	done := make(chan error, 1)
	go func() { done <- c.converse(o, input, output, &result) }()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return job.Result{}, context.Cause(ctx)
	}
}

// converse sends an order, and then takes output and sends input for as long as the child asks.
// Trouble in a part of the input that the module never reads fails nothing.
func (c *process) converse(o order, input io.ReaderAt, output io.Writer, result *job.Result) error {
	var inputErr error
	outputLeft := int64(o.Job.OutputBytes)
	for err := c.tell(o, nil); err == nil; {
		var r report
		switch err = c.receive.Decode(&r); {
		case err != nil:
		case r.Protocol != protocol:
			return ErrReplaced
		case !r.within(o.DataSize, outputLeft):
			return errors.New("the job's process passed the limits on its input or output")
		case r.Done:
			*result = r.Result
			return nil
		case r.Output > 0:
			outputLeft -= int64(r.Output)
			if _, err := io.CopyBuffer(output, io.LimitReader(c.stdout, int64(r.Output)), c.piece); err != nil {
				return fmt.Errorf("%w: %w", ErrOutput, err)
			}
		default:
			var n int
			n, inputErr = input.ReadAt(c.piece[:r.Length], r.Offset)
			err = c.tell(n, c.piece[:n])
		}
	}
	cause := c.causeOfDeath()
	if errors.Is(cause, errInput) && inputErr != nil {
		return unreadInput(inputErr)
	}
	return cause
}

// within reports whether r keeps to a job's limits. A module that has escaped the engine could send any report.
func (r *report) within(inputSize, outputLeft int64) bool {
	return r.Output >= 0 && int64(r.Output) <= outputLeft &&
		r.Length >= 0 && r.Length <= inputPiece && r.Offset >= 0 && r.Offset <= inputSize-int64(r.Length)
}

// tell sends the child a message, and then plain bytes.
func (c *process) tell(message any, plain []byte) error {
	if err := c.send.Encode(message); err != nil {
		return err
	}
	_, _ = c.stdin.Write(plain) // Flush reports its failure
	return c.stdin.Flush()
}

// causeOfDeath turns the child's exit code and last words into an error.
func (c *process) causeOfDeath() error {
	c.end()
	line, stderr, _ := bytes.Cut(c.complaint.Bytes(), []byte("\n"))
	if exit, ok := errors.AsType[*exec.ExitError](c.exit); ok {
		if kind := exitCodes[exit.ExitCode()]; kind != nil {
			return job.WithStderr(fmt.Errorf("%w%.300s", kind, bytes.TrimPrefix(line, []byte(kind.Error()))), stderr)
		}
	}
	return fmt.Errorf("the job's process: %w: %.300s", c.exit, line)
}
