package deliver

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// staleBy returns ErrStale with its evidence, and the remedy.
func staleBy(evidence error) error {
	return fmt.Errorf("%w: %w; unless a thief signed it, 'auditmesh archive recover' brings the folder up to date", ErrStale, evidence)
}

// CheckAdopted returns ErrStale if the folder lacks a change that a verdict has adopted.
func CheckAdopted(a *archive.Archive, adopted mesh.CatalogRef) error {
	if a.Store.Head().Seq < adopted.Seq { // another command may have signed it in this very folder
		if err := a.HoldNewest(); err != nil {
			return err
		}
	}
	if a.Store.Head().Seq >= adopted.Seq {
		if ours, err := a.Store.Header(adopted.Seq); err != nil {
			return err
		} else if ours.Ref() == adopted {
			a.NoteAdopted(adopted)
			return nil
		}
	}
	return staleBy(fmt.Errorf("the mesh has adopted a change that it lacks, number %d", adopted.Seq))
}

// CheckCurrent asks the auditors whether they hold changes that the folder lacks, for
// work that goes on without them. It returns ErrStale if they do. Otherwise it reports
// whether a quorum confirmed it, or there is no mesh yet.
//
// With anyRival, one auditor that holds a rival to the folder's changes is enough.
// That suits a mesh of which few are left.
func CheckCurrent(ctx context.Context, a *archive.Archive, anyRival bool) (confirmed bool, err error) {
	if a.Genesis == nil {
		return true, nil
	}
	s, err := newSurvey(ctx, a, a.Version.Charter().Roster)
	if err != nil {
		return false, err
	}
	for i, err := range s.errs {
		if anyRival && errors.Is(err, catalog.ErrConflict) {
			return false, staleBy(fmt.Errorf("auditor %q: %w", s.targets[i].Name, err))
		}
	}
	return s.quorum(s.rosters[0]), ctx.Err()
}

// CanAdopt is CheckCurrent before signing. It reports whether a quorum is on the folder's chain, or will come over to it.
func CanAdopt(ctx context.Context, a *archive.Archive) (bool, error) {
	s, err := newSurvey(ctx, a, a.Version.Charter().Roster)
	if err != nil {
		return false, err
	}
	return s.canAdopt(ctx, a, s.rosters[0]), ctx.Err()
}
