package upgrade

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// keysStep makes the root key, and a working key in place of the archive's one key. Backups have that one in
// plain, and a search may have missed a copy that is public by now, so it must lose all power.
// The step comes after settingsStep, whose networks it encrypts anew.
var keysStep = step{name: "the keys", convert: func(_ context.Context, r *run, d *catalog.Draft) error {
	a, next := r.Archive, keys.Generate()
	phrase, networks, err := a.Divide(d, next)
	if err != nil {
		return err
	}
	if err := settings.Rekey(d, a.Version, a.Secret, networks); err != nil {
		return err
	}
	// Both come before the change is signed, so that no crash can leave the mesh with keys that nobody has.
	if err := a.ReplaceKeyFile(next); err != nil {
		return err
	}
	return r.Options.ShowPhrase(phrase)
}}
