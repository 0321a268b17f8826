package remote

import (
	"runtime"
	"time"
)

// A fan is how many servers are asked at once.
type fan struct {
	now, most int
	since     time.Time
}

func newFan(most int) *fan { return &fan{1, most, time.Now()} }

// hops is about how often one request waits for a processor, from its dial to its answer.
const hops = 20

// double widens the fan when a timer that was due has fired, unless the silence
// may be this process's own doing. If it is short of processor time, more
// requests would only make all of them slower, and so call for yet more.
func (f *fan) double(due time.Time) {
	runtime.Gosched() // timers jump the queue, and answers do not
	if time.Since(f.since) > hops*time.Since(due) {
		f.now, f.since = min(2*f.now, f.most), time.Now()
	}
}
