package jobbatch

import (
	"fmt"
	"time"
)

// rateWindow is about how far back a pace looks.
const rateWindow = time.Minute

// A pace works out how fast jobs end. It goes by the last minute or two, so a slow start or a pause is soon forgotten.
type pace struct {
	older, newer paceMark
	ended        int
}

type paceMark struct {
	at    time.Time
	ended int
}

func newPace(now time.Time) pace { return pace{older: paceMark{at: now}, newer: paceMark{at: now}} }

// note counts a job that has ended, and describes the rate and the time for those that are left.
func (p *pace) note(now time.Time, left int) string {
	p.ended++
	if now.Sub(p.newer.at) >= rateWindow {
		p.older, p.newer = p.newer, paceMark{now, p.ended}
	}
	each := max(now.Sub(p.older.at)/time.Duration(p.ended-p.older.ended), time.Microsecond)
	rate := fmt.Sprintf("%.1f a second", 1/each.Seconds())
	if each > time.Second {
		rate = fmt.Sprintf("%.2g a minute", 1/each.Minutes())
	}
	return fmt.Sprintf("%s; about %v left", rate, (each * time.Duration(left)).Round(time.Second))
}
