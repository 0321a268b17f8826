package client

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// leastOutputRate is the slowest that a job's output may arrive for long, in bytes a second.
const leastOutputRate = 32 << 10

// jobOutput holds the output of a job's latest attempt, until that is known to be the one that counts.
type jobOutput struct{ buffer *spool.Buffer }

// renew returns an empty buffer for the next attempt.
func (o *jobOutput) renew() *spool.Buffer {
	o.discard()
	o.buffer = new(spool.Buffer)
	return o.buffer
}

func (o *jobOutput) discard() {
	if o.buffer != nil {
		o.buffer.Close()
	}
}

// deliver copies the output to w, or into the result if w is nil.
func (o *jobOutput) deliver(w io.Writer, result *JobResult) error {
	output, err := o.buffer.Contents()
	switch {
	case err != nil:
	case w != nil:
		_, err = io.CopyN(w, output, output.Size())
	default:
		result.Output = make([]byte, output.Size())
		_, err = io.ReadFull(output, result.Output)
	}
	return err
}

// timedOutput runs the timer of one attempt. Output that arrives earns more time, though
// there is never more left than its patience. So a slow line can finish, and a stalled one cannot.
type timedOutput struct {
	output   io.Writer
	timer    *time.Timer
	patience time.Duration
	deadline time.Time
	arrived  atomic.Bool // some output has, since watchHolder last looked
}

// newTimedOutput allows for a job that is queued for so long before it begins.
func newTimedOutput(output io.Writer, queued, patience time.Duration, expire func()) *timedOutput {
	return &timedOutput{output: output, timer: time.AfterFunc(queued+patience, expire), patience: patience, deadline: time.Now().Add(queued + patience)}
}

func (t *timedOutput) Write(p []byte) (int, error) {
	left := min(time.Until(t.deadline)+time.Duration(len(p))*time.Second/leastOutputRate, t.patience)
	t.deadline = time.Now().Add(left)
	t.timer.Reset(left)
	t.arrived.Store(true)
	return t.output.Write(p)
}
