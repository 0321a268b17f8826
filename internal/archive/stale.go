package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// CheckCurrent asks the auditors whether they hold changes that the folder lacks, for
// work that goes on without them. It returns ErrStale if they do. Otherwise it reports
// whether a quorum confirmed it, or there is no mesh yet.
//
// With anyRival, one auditor that holds a rival to the folder's changes is enough.
// That suits a mesh of which few are left.
func (a *Archive) CheckCurrent(ctx context.Context, anyRival bool) (confirmed bool, err error) {
	if a.Genesis == nil {
		return true, nil
	}
	s, err := a.survey(ctx, a.Version.Charter().Roster)
	if err != nil {
		return false, err
	}
	for i, err := range s.errs {
		if anyRival && errors.Is(err, catalog.ErrConflict) {
			return false, fmt.Errorf("%w: auditor %q: %w; unless a thief signed it, 'auditmesh archive recover' brings the folder up to date", ErrStale, s.targets[i].Name, err)
		}
	}
	return s.quorum(s.rosters[0]), ctx.Err()
}
