package place

import (
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A copy that a stolen key listed is treated as one in which the archive has met damage: it does not
// count, and repair reads it whole. A note says that it was whole, until a change takes it off the catalog's list.

// addUnproved adds to a set of damaged copies those that are yet to be proved.
func addUnproved(a *archive.Archive, damaged map[health.Placed]bool) {
	noted := transfer.ProofNotes.List(a)
	_ = settings.EachUnproved(a.Version, func(u settings.Unproved) error { // whatever reads the items reports a damaged catalog
		for _, holder := range u.Holders {
			if c := (health.Placed{Item: u.Item, Provider: holder}); !noted[c] || !isProved(a, c, u) {
				damaged[c] = true
			}
		}
		return nil
	})
}

// isProved reports whether a copy has been read whole since it came into doubt.
func isProved(a *archive.Archive, c health.Placed, u settings.Unproved) bool {
	return transfer.ProofNotes.Read(a, c) >= u.Since
}

// noteWhole takes a whole read of a copy.
func (v *verifier) noteWhole(placed health.Placed) {
	if v.health.Load().Damaged[placed] {
		transfer.ProofNotes.Write(v.archive, placed, v.began)
	}
	transfer.DamageNotes.Remove(v.archive, placed)
}

// RecordProofs signs a change that takes copies off the list of unproved ones, if they have been read whole or are no longer listed.
func RecordProofs(a *archive.Archive) error {
	noted := transfer.ProofNotes.List(a)
	if len(noted) == 0 {
		return nil
	}
	defer a.Close()
	if err := a.Begin(); err != nil || !a.May(mesh.MayRelease) {
		return err
	}
	var d catalog.Draft
	err := settings.EachUnproved(a.Version, func(u settings.Unproved) error {
		it, _, err := a.Version.Item(u.Item)
		before := len(u.Holders)
		u.Holders = slices.DeleteFunc(u.Holders, func(p mesh.ProviderID) bool {
			_, listed := it.Holder(p)
			c := health.Placed{Item: u.Item, Provider: p}
			return !listed || noted[c] && isProved(a, c, u)
		})
		if len(u.Holders) < before {
			settings.PutUnproved(&d, u)
		}
		return err
	})
	if err == nil {
		err = a.Commit(d)
	}
	if err != nil && !errors.Is(err, archive.ErrNoChange) {
		return err
	}
	for c := range noted {
		transfer.ProofNotes.Remove(a, c)
	}
	return nil
}
