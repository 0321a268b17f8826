package service

import (
	"cmp"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/uptime"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// clockFile holds the steady clock, so that a restart under a wrong clock does not confirm that one.
	clockFile = "clock"
	// clockDrift is how far the stored clock may be off. It is well under the smallest step that is doubted.
	clockDrift = 250 * time.Millisecond
)

// A reading is one look at the machine's clocks.
type reading struct {
	wall time.Time
	up   uptime.Reading
}

func readClocks() reading { return reading{time.Now(), uptime.Read()} }

// since returns the time that has passed, whatever the wall clock did. It counts sleep where the system tells it.
func (r reading) since(earlier reading) time.Duration {
	if r.up.Boot != "" && r.up.Boot == earlier.up.Boot {
		return r.up.Up - earlier.up.Up
	}
	return r.wall.Sub(earlier.wall) // by the monotonic clock
}

// A steadyClock gives the time for the archive's word.
//
// Auditors take that time as proof that a jump of their clocks was right, and the service may share their
// bad source. So once a verdict has borne its wall clock out, it leaves out jumps ahead as they do.
// Until then it follows the wall clock, which may have been wrong at the start.
type steadyClock struct {
	schedule mesh.Schedule
	path     string
	last     reading
	mono     time.Duration // from the first reading to the last
	steady   replica.Steady
	stored   time.Time  // as of the boot
	found    mesh.Epoch // the first verdict seen, which may be from before an outage
}

// loadClock takes over the clock of an earlier process, unless the machine has rebooted since.
func loadClock(dir string, schedule mesh.Schedule, r reading) *steadyClock {
	durable.RemoveStale(dir, "."+clockFile+"*", time.Hour)
	c := &steadyClock{schedule: schedule, path: filepath.Join(dir, clockFile), last: r}
	c.steady = replica.SteadyAt(schedule, c.now(), uptime.Load(c.path, r.up))
	return c
}

func (c *steadyClock) now() replica.Now { return replica.Now{Wall: c.last.wall.Round(0), Mono: c.mono} }

// advance returns the time at r, less any jump ahead. seen is the epoch of the newest verdict.
func (c *steadyClock) advance(r reading, seen mesh.Epoch) time.Time {
	c.last, c.mono = r, c.mono+r.since(c.last)
	now, begun := c.now(), c.schedule.Start(max(seen+1, c.schedule.First))
	t, set := c.steady.Confirmed(now)
	c.found = cmp.Or(c.found, seen)
	// A machine may boot with the time at which it went down, and its last verdict would bear that out.
	telling := set || seen == 0 || seen > c.found
	if set && seen > 0 && begun.Sub(t) > replica.LargestStep(c.schedule) { // the verdict proves it slow
		c.steady, set = replica.Steady{}, false
	}
	read := c.steady.Read(now)
	borneOut := telling && !read.Before(begun) && read.Before(lateAt(c.schedule, seen))
	if read.Equal(now.Wall) && (borneOut || set && read.After(t)) {
		c.steady = replica.SteadyAt(c.schedule, now, read)
	}
	return read
}

// save stores the clock if it has moved against the machine's uptime.
func (c *steadyClock) save() error {
	t, set := c.steady.Confirmed(c.now())
	booted := t.Add(-c.last.up.Up)
	if !set || c.last.up.Boot == "" || booted.Sub(c.stored).Abs() <= clockDrift {
		return nil
	}
	err := uptime.Save(c.path, c.last.up, t)
	if err == nil {
		c.stored = booted
	}
	return err
}
