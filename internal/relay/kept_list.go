package relay

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Reads must not depend on the auditors, so a relay that restarts goes by its last list of providers until they give it another.

// loadProviders takes the list that keepProviders saved, if there is one.
func (r *Relay) loadProviders() {
	var listed map[keys.SignKey]bool
	data, err := os.ReadFile(r.config.ProvidersFile)
	if err == nil {
		err = json.Unmarshal(data, &listed)
	}
	if err == nil {
		r.SetProviders(listed)
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.config.Log.Warn("cannot read the saved list of providers", "error", err)
	}
}

// keepProviders is SetProviders that first saves the list.
func (r *Relay) keepProviders(listed map[keys.SignKey]bool) {
	data, err := json.Marshal(listed)
	if err == nil && r.config.ProvidersFile != "" {
		err = durable.Ensure(r.config.ProvidersFile, data)
	}
	if err != nil {
		r.config.Log.Warn("cannot save the list of providers", "error", err)
	}
	r.SetProviders(listed)
}
