package deliver

import (
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// rosters returns newest and those before it, back to the one in office, since a change of
// roster is adopted by the auditors that it replaces. It always has the one before newest.
func rosters(ctx context.Context, a *archive.Archive, newest mesh.Roster) ([]mesh.Roster, error) {
	rosters, adopted := []mesh.Roster{newest}, uint64(0)
	spans, err := a.RosterSpans()
	if err != nil {
		return nil, err
	}
	for _, span := range spans {
		seq := span.Last
		if seq < max(a.Genesis.Catalog.Seq, adopted) {
			break
		}
		charter, _, err := a.Store.Charter(span.First)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(charter.Roster, rosters[len(rosters)-1]) {
			if len(rosters) == 2 {
				// Newcomers may not have caught up, so the roster before theirs has a say too.
				for i := 0; i < len(rosters) && adopted <= seq; i++ {
					adopted = max(adopted, adoptedChange(ctx, a, rosters[i]))
				}
				if adopted == 0 || adopted > seq {
					break
				}
			}
			rosters = append(rosters, charter.Roster)
		}
	}
	return rosters, nil
}

// adoptedChange returns the change that the middle one of a roster's auditors calls adopted, or 0 if none answers.
func adoptedChange(ctx context.Context, a *archive.Archive, roster mesh.Roster) uint64 {
	return RosterStatus{roster, statuses(ctx, a, roster)}.adopted()
}

// rostersSince returns the roster of a change, and all later ones. The newest is first.
func rostersSince(a *archive.Archive, change uint64) (rosters []mesh.Roster, err error) {
	for seq := a.Store.Head().Seq; len(rosters) == 0 || seq >= change; seq-- {
		var charter *mesh.Charter
		if charter, seq, err = a.Store.Charter(seq); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(rosters, func(r mesh.Roster) bool { return slices.Equal(r, charter.Roster) }) {
			rosters = append(rosters, charter.Roster)
		}
	}
	return rosters, nil
}

// isInOffice reports whether a roster's auditors say that a change which names them is adopted.
// Whatever answers at the addresses of earlier rosters then has no say.
func isInOffice(ctx context.Context, a *archive.Archive, roster mesh.Roster) bool {
	charter, _, err := a.Store.Charter(min(adoptedChange(ctx, a, roster), a.Store.Head().Seq))
	return err == nil && slices.Equal(charter.Roster, roster)
}
