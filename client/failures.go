package client

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A provider can serve auditors well and clients badly, and no verdict shows
// that. So one that failed this client is tried after the other passing holders
// for failedFor, and one that was slow for slowFor.
const (
	failedFor = 24 * time.Hour
	slowFor   = time.Hour
)

// failures records when each provider last failed a client of this state folder,
// or was slow. It only orders holders, so trouble with its file is not an error.
type failures struct {
	Version int                      `json:"version"`
	Mesh    Hash                     `json:"mesh"`
	Last    map[ProviderID]time.Time `json:"last"`
	Slow    map[ProviderID]time.Time `json:"slow"`
}

func (c *Client) failuresPath() string { return filepath.Join(c.options.StateDir, "failures.json") }

func (c *Client) loadFailures() failures {
	var f failures
	meshID, now := c.pool.Origin().Mesh, c.options.Now()
	data, err := os.ReadFile(c.failuresPath())
	if err != nil || json.Unmarshal(data, &f) != nil || f.Version != stateVersion || f.Mesh != meshID {
		f = failures{}
	}
	within := func(limit time.Duration, all map[ProviderID]time.Time) map[ProviderID]time.Time {
		recent := maps.Collect(maps.All(all))
		maps.DeleteFunc(recent, func(_ ProviderID, at time.Time) bool { return now.Sub(at).Abs() > limit })
		return recent
	}
	return failures{stateVersion, meshID, within(failedFor, f.Last), within(slowFor, f.Slow)}
}

// remember records that p has just failed, or else was slow.
func (c *Client) remember(p ProviderID, failed bool) {
	unlock, err := lock(c.options.StateDir, "failures.lock")
	if err != nil {
		return
	}
	defer unlock()
	f := c.loadFailures()
	if failed {
		f.Last[p] = c.options.Now()
	} else {
		f.Slow[p] = c.options.Now()
	}
	if data, err := json.Marshal(f); err == nil {
		_ = durable.WriteFile(c.failuresPath(), data)
	}
}
