package place

import (
	"errors"
	"maps"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// leavingFile says when a move or a release last took copies off each provider. The catalog
	// cannot tell those from a drop, or from the release of a lost copy.
	leavingFile = "leaving.json"
	// leavingFor is how long such a provider then gets no copies from mending, which would undo the command.
	leavingFor = 7 * 24 * time.Hour
)

// leavingProviders returns the providers that copies were recently taken off.
func leavingProviders(a *archive.Archive) map[mesh.ProviderID]time.Time {
	var since map[mesh.ProviderID]time.Time
	if found, _ := a.ReadNote(leavingFile, &since); !found || since == nil { // a damaged note must not stop a repair
		return map[mesh.ProviderID]time.Time{}
	}
	maps.DeleteFunc(since, func(_ mesh.ProviderID, at time.Time) bool { return a.Now().Sub(at) >= leavingFor })
	return since
}

// noteLeaving records that copies are being taken off a provider. The caller holds the folder.
func noteLeaving(a *archive.Archive, p mesh.ProviderID) error {
	since := leavingProviders(a)
	since[p] = a.Now()
	return a.WriteNote(leavingFile, since)
}

// beginLeaving is noteLeaving for a caller that does not hold the folder.
func beginLeaving(a *archive.Archive, p mesh.ProviderID) error {
	err := a.Begin()
	if err == nil {
		err = noteLeaving(a, p)
	}
	return errors.Join(err, a.Close())
}
