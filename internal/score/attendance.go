package score

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// missedLine is what "nearly all of the epoch" allows: an auditor attended to a
// provider if it missed at most one in this many of the slots of its runs. An
// outage that it could have missed is then no longer than rule 1 forgives.
const missedLine = mesh.FailLine

// attendance counts the slots in which runs were asked. Extra challenges do not
// make up for a missed slot, and a run that has failed misses no more of them.
type attendance struct {
	made   uint64  // slots of runs, over all auditors
	usual  int     // auditors that attended to a provider whose runs no batch singled out
	others []int32 // by provider: how many more did
}

func newAttendance(l Layout) attendance { return attendance{others: make([]int32, l.Providers())} }

// attended returns how many auditors asked p through nearly all of the epoch.
func (a *attendance) attended(p mesh.ProviderID) int {
	if int(p) >= len(a.others) {
		return 0
	}
	return a.usual + int(a.others[p])
}

// attend enters the slots that the recorder's seat missed, and clears them.
func (c *recorder) attend() {
	c.missed += c.slots - c.next
	attends := func(missed, runs int) int {
		if missedLine*missed > c.slots*runs {
			return 0
		}
		return 1
	}
	usual, made := attends(c.missed, 1), c.layout.Total()*(c.slots-c.missed)
	p, more := 0, 0 // the provider at hand, and how many more slots than usual its runs missed
	finish := func() {
		if more != 0 {
			runs := c.layout[p+1] - c.layout[p]
			c.others[p] += int32(attends(c.missed*runs+more, runs) - usual)
			made, more = made-more, 0
		}
	}
	for i := range c.tiles {
		t := &c.tiles[i]
		unusual := t.gapped
		if c.missed > 0 {
			unusual |= t.closed
		}
		for ; unusual != 0; unusual &= unusual - 1 {
			k := lowest(unusual)
			for ; c.layout[p+1] <= i*tileRuns+k; p++ {
				finish()
			}
			more += int(t.gap[k]) - c.missed*int(t.closed>>k&1)
			t.gap[k] = 0
		}
		t.gapped = 0
	}
	finish()
	c.attendance.usual, c.made = c.attendance.usual+usual, c.made+uint64(made)
}

// coverage sums up what judged rows rest on, apart from the pay that is held.
func (s *Sheet) coverage(rows *Rows, cutOff []int) verdict.Coverage {
	c := verdict.Coverage{Planned: uint64(s.layout.Total() * s.seats * s.slots), Made: s.made}
	for p := range rows.Providers {
		if row := &rows.Providers[p]; row.Runs > 0 && row.Standing != verdict.Retired {
			if c.Providers++; row.Verified() {
				c.Verified++
			}
		}
	}
	for _, seat := range cutOff {
		c.CutOff = append(c.CutOff, rows.Auditors[seat].ID)
	}
	return c
}
