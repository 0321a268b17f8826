package client

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// leastOutputRate is the slowest that a job's output may arrive for long, in bytes a second.
const leastOutputRate = 32 << 10

// jobOutput holds the output of a job's latest attempt, until that is known to be the one that counts.
type jobOutput struct{ buffer *spool.Buffer }

// take replaces the output with another.
func (o *jobOutput) take(buffer *spool.Buffer) {
	o.discard()
	o.buffer = buffer
}

func (o *jobOutput) discard() {
	if o.buffer != nil {
		o.buffer.Close()
	}
}

// deliver copies the standard output to w, or into the result if w is nil, and gives the run its files.
func (o *jobOutput) deliver(w io.Writer, run *JobRun) error {
	output, err := o.buffer.Contents()
	if err == nil {
		run.Files, err = bundle.Unpack(run.manifest, output, w, &run.Result)
	}
	return err
}

// tryOutput keeps what one provider sends, until the job no longer needs it. It is safe for concurrent use.
type tryOutput struct {
	mu     sync.Mutex
	buffer *spool.Buffer // nil once it is detached
	size   uint64
}

func (o *tryOutput) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.buffer == nil {
		return len(p), nil
	}
	o.size += uint64(len(p))
	return o.buffer.Write(p)
}

// received returns how many bytes were kept.
func (o *tryOutput) received() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.size
}

// check discards an output that could not be kept, as on a full disk, and says why.
func (o *tryOutput) check() error {
	o.mu.Lock()
	_, err := o.buffer.Contents()
	o.mu.Unlock()
	if err != nil {
		o.discard()
		return fmt.Errorf("keeping the job's output: %w", err)
	}
	return nil
}

// checkForm refuses an output that no sandbox gives, such as one with a path that leaves /out.
func (o *tryOutput) checkForm(manifest *job.Manifest, result JobResult) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.buffer == nil {
		return nil
	}
	output, err := o.buffer.Contents()
	if err == nil {
		_, _, err = manifest.Split(result.Status, output)
	}
	return err
}

// detach hands the buffer to the caller. Later writes are dropped.
func (o *tryOutput) detach() (buffer *spool.Buffer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	buffer, o.buffer = o.buffer, nil
	return buffer
}

func (o *tryOutput) discard() {
	if buffer := o.detach(); buffer != nil {
		buffer.Close()
	}
}

// timedOutput runs the timer of one attempt. Output that arrives earns more time, though
// there is never more left than its patience. So a slow line can finish, and a stalled one cannot.
type timedOutput struct {
	output   io.Writer
	timer    *time.Timer
	patience time.Duration
	deadline time.Time
}

// newTimedOutput allows for a job that is queued for so long before it begins.
func newTimedOutput(output io.Writer, queued, patience time.Duration, expire func()) *timedOutput {
	return &timedOutput{output: output, timer: time.AfterFunc(queued+patience, expire), patience: patience, deadline: time.Now().Add(queued + patience)}
}

func (t *timedOutput) Write(p []byte) (int, error) {
	left := min(time.Until(t.deadline)+time.Duration(len(p))*time.Second/leastOutputRate, t.patience)
	t.deadline = time.Now().Add(left)
	t.timer.Reset(left)
	return t.output.Write(p)
}
