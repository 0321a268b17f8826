package auditor

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// findingsFile, in Config.DataDir, has the reads behind this auditor's findings, so that a restart lifts no suspension.
const findingsFile = "findings.json"

// savedFindings returns what findingsFile has.
func (n *node) savedFindings() (records []trial.Record) {
	data, err := os.ReadFile(filepath.Join(n.cfg.DataDir, findingsFile))
	if err == nil {
		err = json.Unmarshal(data, &records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot use the saved findings; the suspended providers will be read again", "error", err)
		return nil
	}
	return records
}

// keepSavingFindings writes findingsFile when it is out of date.
func (n *node) keepSavingFindings(ctx context.Context) {
	durable.RemoveStale(n.cfg.DataDir, "."+findingsFile+"*", 0)
	for saved := n.savedFindings(); wait.For(ctx, saveBulletinEvery); {
		records, known := n.runner.Findings()
		if !known || slices.Equal(records, saved) {
			continue
		}
		data, err := json.Marshal(records)
		if err == nil {
			err = durable.WriteFile(filepath.Join(n.cfg.DataDir, findingsFile), data)
		}
		if err != nil {
			n.log.Debug("cannot save the findings", "error", err) // the session reports a failing disk
			continue
		}
		saved = records
	}
}

// trialRates returns those that the catalog of one of its views states.
func (n *node) trialRates(c challenge.Catalog) map[mesh.ProviderID]uint32 {
	if n.cfg.TrialRates == nil {
		return nil
	}
	rates, err := n.cfg.TrialRates(c.(watchedCatalog).Version)
	if err != nil {
		n.log.Warn("cannot read the providers' rates of trials, so the usual rates apply in this epoch", "error", err)
	}
	return rates
}
