package display

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"
)

// progressPace lets a line through once a second, and none in the first
// second, so quick work is silent.
func progressPace() *rate.Sometimes {
	pace := &rate.Sometimes{Interval: time.Second}
	pace.Do(func() {})
	return pace
}

// SlowProgress prints at most one phrase a second, and none in the first second. A phrase that tells of a
// wait is printed at once.
func SlowProgress(cmd *cobra.Command) func(string) {
	pace := progressPace()
	return func(phrase string) {
		if strings.HasPrefix(phrase, "waiting") {
			cmd.PrintErrln(phrase)
		} else {
			pace.Do(func() { cmd.PrintErrln(phrase) })
		}
	}
}

// A WorkProgress prints how much of the archive's long work is done, and the time left if the total is known.
type WorkProgress struct {
	cmd  *cobra.Command
	pace *rate.Sometimes

	mu    sync.Mutex
	total workAmount
	// first is the first report since the total was given, and began its time.
	first workAmount
	began time.Time
}

type workAmount struct{ items, bytes uint64 }

// bytesPerItem is how many bytes take about as long as handling one more item does.
const bytesPerItem = 64 << 10

func (w workAmount) cost() float64 { return float64(w.items)*bytesPerItem + float64(w.bytes) }

func NewWorkProgress(cmd *cobra.Command) *WorkProgress {
	return &WorkProgress{cmd: cmd, pace: progressPace()}
}

func (p *WorkProgress) Expect(items, bytes uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total, p.began = workAmount{items, bytes}, time.Time{}
}

func (p *WorkProgress) Report(items, bytes uint64) {
	p.pace.Do(func() { p.cmd.PrintErrln(p.line(workAmount{items, bytes}, time.Now())) })
}

func (p *WorkProgress) line(done workAmount, now time.Time) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	text := fmt.Sprintf("%s done so far, %s", humanize.Comma(int64(done.items)), humanize.IBytes(done.bytes))
	if p.total.items < done.items || p.total.cost() <= done.cost() {
		return text
	}
	if p.began.IsZero() {
		p.first, p.began = done, now
	}
	text += fmt.Sprintf("; of %s, %s", humanize.Comma(int64(p.total.items)), humanize.IBytes(p.total.bytes))
	if since := done.cost() - p.first.cost(); since > 0 {
		left := now.Sub(p.began).Seconds() * (p.total.cost() - done.cost()) / since
		text += fmt.Sprintf("; about %v left", time.Duration(math.Ceil(min(left, math.MaxInt32)))*time.Second)
	}
	return text
}
