package client

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A provider can serve auditors well and clients badly, and no verdict shows that. So one
// that failed this client is held back, behind the other passing holders: for firstHold, and
// holdGrowth times as long for each further strike. One that was slow is held back for slowFor.
const (
	firstHold   = 30 * time.Second
	holdGrowth  = 4
	maxStrikes  = 7
	longestHold = 24 * time.Hour
	slowFor     = time.Hour
)

// failures records when each provider last failed a client of this state folder,
// or was slow. It only orders holders, so trouble with its file is not an error.
type failures struct {
	Version int                      `json:"version"`
	Mesh    Hash                     `json:"mesh"`
	Last    map[ProviderID]time.Time `json:"last"`
	Slow    map[ProviderID]time.Time `json:"slow"`
	// Strikes counts failures, apart from those during a hold. Each later success takes one away.
	Strikes map[ProviderID]int `json:"strikes"`

	now time.Time
}

// heldSince returns when a provider that is held back last failed, or else the zero time.
func (f failures) heldSince(p ProviderID) time.Time {
	hold := firstHold
	for range min(f.Strikes[p], maxStrikes) - 1 {
		hold *= holdGrowth
	}
	if last := f.Last[p]; f.now.Sub(last).Abs() < min(hold, longestHold) {
		return last
	}
	return time.Time{}
}

func (c *Client) failuresPath() string { return filepath.Join(c.options.StateDir, "failures.json") }

func (c *Client) loadFailures() failures {
	var f failures
	meshID, now := c.pool.Origin().Mesh, c.options.Now()
	data, err := osfile.ReadFile(c.failuresPath())
	if err != nil || json.Unmarshal(data, &f) != nil || f.Version != stateVersion || f.Mesh != meshID {
		f = failures{}
	}
	within := func(limit time.Duration, all map[ProviderID]time.Time) map[ProviderID]time.Time {
		recent := maps.Collect(maps.All(all))
		maps.DeleteFunc(recent, func(_ ProviderID, at time.Time) bool { return now.Sub(at).Abs() > limit })
		return recent
	}
	last, strikes := within(2*longestHold, f.Last), map[ProviderID]int{}
	for p := range last {
		strikes[p] = max(f.Strikes[p], 1)
	}
	return failures{stateVersion, meshID, last, within(slowFor, f.Slow), strikes, now}
}

// noteFailure records that p has just failed.
func (c *Client) noteFailure(p ProviderID) {
	c.editFailures(func(f failures) {
		if f.heldSince(p).IsZero() {
			f.Strikes[p] = min(f.Strikes[p]+1, maxStrikes)
		}
		f.Last[p] = f.now
	})
}

// noteSlowness records that p has just been slow.
func (c *Client) noteSlowness(p ProviderID) {
	c.editFailures(func(f failures) { f.Slow[p] = f.now })
}

// noteSuccess takes a strike from p, unless it is held back.
func (c *Client) noteSuccess(p ProviderID) {
	c.editFailures(func(f failures) {
		if !f.heldSince(p).IsZero() {
			return
		}
		if f.Strikes[p]--; f.Strikes[p] <= 0 {
			delete(f.Strikes, p)
			delete(f.Last, p)
		}
	})
}

func (c *Client) editFailures(edit func(failures)) {
	unlock, err := lock(c.options.StateDir, "failures.lock", c.options.CheckStateDir)
	if err != nil {
		return
	}
	defer unlock()
	f := c.loadFailures()
	edit(f)
	if data, err := json.Marshal(f); err == nil {
		_ = durable.WriteFile(c.failuresPath(), data)
	}
}
