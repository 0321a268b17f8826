package sandbox

import (
	"io"
	"time"
)

// timedStreams runs a job's timer, and stops it while the module waits for its input or output.
// Otherwise a slow disk could time out a job at an auditor, and the job could not be judged.
type timedStreams struct {
	input   io.ReaderAt
	output  io.Writer
	timer   *time.Timer
	left    time.Duration // as of resumed
	resumed time.Time
}

// start calls expire once the job has had limit to itself.
func (t *timedStreams) start(limit time.Duration, expire func()) (stop func() bool) {
	t.timer, t.left, t.resumed = time.AfterFunc(limit, expire), limit, time.Now()
	return t.timer.Stop
}

func (t *timedStreams) pause() (resume func()) {
	if !t.timer.Stop() {
		return func() {}
	}
	t.left -= time.Since(t.resumed)
	return func() {
		t.resumed = time.Now()
		t.timer.Reset(t.left)
	}
}

func (t *timedStreams) ReadAt(p []byte, offset int64) (int, error) {
	defer t.pause()()
	return t.input.ReadAt(p, offset)
}

func (t *timedStreams) Write(p []byte) (int, error) {
	defer t.pause()()
	return t.output.Write(p)
}
