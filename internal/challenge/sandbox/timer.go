package sandbox

import (
	"io"
	"time"
)

// timedInput runs a job's timer, and stops it while the module waits for input.
// Otherwise a large input that a provider reads from its disk would time out at
// every auditor, which reads it over a network, and the job could not be judged.
type timedInput struct {
	input   io.Reader
	timer   *time.Timer
	left    time.Duration // as of resumed
	resumed time.Time
}

// start calls expire once the job has had limit to itself.
func (t *timedInput) start(limit time.Duration, expire func()) (stop func() bool) {
	t.timer, t.left, t.resumed = time.AfterFunc(limit, expire), limit, time.Now()
	return t.timer.Stop
}

func (t *timedInput) Read(p []byte) (int, error) {
	if t.timer.Stop() {
		t.left -= time.Since(t.resumed)
		defer func() {
			t.resumed = time.Now()
			t.timer.Reset(t.left)
		}()
	}
	return t.input.Read(p)
}
