package world

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
)

// Files and folders in a run's output folder.
const (
	planFile     = "plan.json"
	scenarioFile = "scenario.yaml"
	GenesisFile  = "genesis.json"
	LogsDir      = "logs"
	ReportFile   = "report.json"
)

// Plan is what a run adds to its scenario.
type Plan struct {
	Hosts Hosts     `json:"hosts"`
	Start time.Time `json:"start"`
	// Work holds this machine's catalogs and its processes' data.
	Work string `json:"work"`
	// Slow is the factor that stretches the scenario's time.
	Slow int `json:"slow"`
	// Shuffle, unless it is 0, is the seed of random faults that replace a real scenario's own.
	Shuffle uint64 `json:"shuffle,omitzero"`
	// Product is the auditmesh program. Setup holds a real run's keys and items.
	Product string `json:"product,omitzero"`
	Setup   string `json:"setup,omitzero"`
	// Self is this machine's name among the hosts. Empty means that it is all of them.
	Self string `json:"self,omitzero"`
	// Watch adds an outsider, which records all that the auditors of a simulated run serve.
	Watch bool `json:"watch,omitzero"`
	// Trace has the closes traced, which takes about 1% of a core for each auditor.
	Trace bool `json:"trace"`
}

// Scenario reads a scenario file, and changes it as the plan says.
func (p Plan) Scenario(path string) (*scenario.Scenario, error) {
	s, err := scenario.Load(path)
	switch {
	case err != nil:
		return nil, err
	case p.Shuffle != 0 && !s.Real:
		return nil, errors.New("only a real scenario can have random faults")
	case p.Shuffle != 0:
		s.Shuffle(p.Shuffle)
	}
	return s, s.SlowDown(p.Slow)
}

// Save writes the plan and the scenario's text to the output folder.
func (p Plan) Save(out string, scenarioText []byte) error {
	data, err := json.MarshalIndent(p, "", "  ")
	return errors.Join(err,
		os.WriteFile(filepath.Join(out, planFile), data, 0o644),
		os.WriteFile(filepath.Join(out, scenarioFile), scenarioText, 0o644))
}

// Load returns the world and plan of the run in an output folder.
func Load(out string) (*World, Plan, error) {
	p := Plan{Slow: 1}
	data, err := os.ReadFile(filepath.Join(out, planFile))
	if err != nil {
		return nil, p, err
	}
	if err := json.Unmarshal(data, &p); err != nil {
		return nil, p, fmt.Errorf("%s: %w", planFile, err)
	}
	s, err := p.Scenario(filepath.Join(out, scenarioFile))
	if err != nil {
		return nil, p, err
	}
	return New(s, p.Hosts, p.Start), p, nil
}

// DataDir returns the folder of the process with the given name.
func (p Plan) DataDir(name string) string { return filepath.Join(p.Work, "data", name) }

// Begins returns when the first epoch that is not skipped begins.
func (w *World) Begins() time.Time {
	if w.SkipFirstEpoch {
		return w.Schedule.Start(w.Schedule.First + 1)
	}
	return w.Schedule.Start(w.Schedule.First)
}

// Ends returns the last cutoff, or the scenario's end if that is later.
func (w *World) Ends() time.Time {
	cutoff := w.Schedule.Cutoff(w.LastEpoch())
	if w.End.Set() && w.End.Time(w.Schedule).After(cutoff) {
		return w.End.Time(w.Schedule)
	}
	return cutoff
}

// Deadline returns when a run stops waiting for its last verdict.
func (w *World) Deadline() time.Time {
	last := w.Ends()
	for _, act := range w.Acts {
		if act.Until.Set() && act.Until.Time(w.Schedule).After(last) {
			last = act.Until.Time(w.Schedule)
		}
	}
	return last.Add(w.Patience)
}
