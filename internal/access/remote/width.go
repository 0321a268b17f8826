package remote

import (
	"runtime"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/fan"
)

// A width is how many servers are asked at once.
type width struct {
	rule       fan.Rule
	second     int // the least width after the first
	unanswered int // the widths before this one
	since      time.Time
}

func newWidth(pace Pace) *width {
	return &width{rule: fan.Rule{First: max(pace.First, 1), Growth: 1, Most: pace.Width}, second: pace.Needed, since: time.Now()}
}

func (w *width) now() int { return w.rule.Width(w.unanswered) }

// hops is about how often one request waits for a processor, from its dial to its answer.
const hops = 20

// double widens when a timer that was due has fired, unless the silence
// may be this process's own doing. If it is short of processor time, more
// requests would only make all of them slower, and so call for yet more.
func (w *width) double(due time.Time) {
	runtime.Gosched() // timers jump the queue, and answers do not
	if time.Since(w.since) > hops*time.Since(due) {
		w.unanswered, w.since = max(w.unanswered+w.now(), w.second-1), time.Now()
	}
}
