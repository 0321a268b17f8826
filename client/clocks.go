package client

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// datesFor is how long a server's date counts. The monotonic clock drifts, and servers retire.
const datesFor = 24 * time.Hour

// serverClocks tells the time by the dates on the servers' latest verdicts, in case the
// client's own clock is slow. They are not signed, so they may only bring doubt forward.
type serverClocks struct {
	mu     sync.Mutex
	dates  map[string]serverDate // by host
	chosen *serverDate           // nil if dates has changed
}

type serverDate struct{ said, heard time.Time }

func (d serverDate) at(now time.Time) time.Time { return d.said.Add(now.Sub(d.heard)) }

func (c *serverClocks) hear(from *url.URL, header http.Header) {
	said, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dates == nil {
		c.dates = map[string]serverDate{}
	}
	c.dates[from.Host], c.chosen = serverDate{said, time.Now()}, nil
}

// now returns the time that a third of the servers have reached, or zero if none has been heard.
// Once all auditors have been, it lies between two honest ones' times.
func (c *serverClocks) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.chosen == nil {
		maps.DeleteFunc(c.dates, func(_ string, d serverDate) bool { return now.Sub(d.heard) > datesFor })
		if len(c.dates) == 0 {
			return time.Time{}
		}
		latestFirst := slices.SortedFunc(maps.Values(c.dates), func(a, b serverDate) int { return b.at(now).Compare(a.at(now)) })
		c.chosen = &latestFirst[(len(latestFirst)-1)/3]
	}
	return c.chosen.at(now)
}
