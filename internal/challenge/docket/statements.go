package docket

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// CountStatements returns the parts that more than f auditors have carried, so that an honest one has
// each from its provider's listed address. The batches are those of one epoch.
//
// Such a part is in the batches of somebody besides the f authors that carry most. So only the others' parts are
// remembered, and liars that fill their batches take no more memory than the busiest honest auditor does.
func CountStatements(roster mesh.Roster, batches []*batch.Batch) (counted []batch.StatementPart) {
	carried := map[mesh.AuditorID]int{}
	var carrying []*batch.Batch
	for _, b := range batches {
		if _, seated := roster.Seat(b.Author); !seated {
			continue
		}
		if count := b.StatementCount(); count > 0 {
			carried[b.Author] += count
			carrying = append(carrying, b)
		}
	}
	slices.SortStableFunc(carrying, func(a, b *batch.Batch) int {
		return cmp.Or(cmp.Compare(carried[a.Author], carried[b.Author]), cmp.Compare(a.Author, b.Author))
	})

	type carriers struct {
		last  mesh.AuditorID
		count int
	}
	byPart, authorsLeft := map[string]*carriers{}, len(carried)+1
	for i, b := range carrying {
		if i == 0 || b.Author != carrying[i-1].Author {
			authorsLeft--
		}
		mayBeNew := authorsLeft > roster.Faulty()
		if !mayBeNew && len(counted) == len(byPart) {
			break
		}
		for key, part := range b.Statements() {
			c := byPart[string(key)]
			if c == nil && mayBeNew {
				c = new(carriers)
				byPart[string(key)] = c
			}
			if c == nil || c.count > 0 && c.last == b.Author {
				continue
			}
			if c.last, c.count = b.Author, c.count+1; c.count == roster.Faulty()+1 {
				counted = append(counted, part)
			}
		}
	}
	return counted
}

// StatedCopies returns the first chunk of each copy that a part names, given the version of the catalog that it names.
// It leaves out places that the provider does not have, and fails only on a damaged catalog.
func StatedCopies(version challenge.Catalog, part batch.StatementPart) ([]batch.Target, error) {
	if int(part.Provider) >= len(version.Providers()) {
		return nil, nil
	}
	held, err := version.Holdings(part.Provider, catalog.Eventually)
	if err != nil {
		return nil, err
	}
	picks := make([]catalog.Pick, 0, min(uint64(part.Copies.Len()), held.Placements))
	for place := range part.Places() {
		if place < held.Placements {
			picks = append(picks, catalog.Pick{Provider: part.Provider, At: place})
		}
	}
	copies := slices.Grow([]batch.Target(nil), len(picks))
	for some := range slices.Chunk(picks, catalog.PicksAtOnce) {
		if err := version.Pick(catalog.Eventually, some); err != nil {
			return nil, err
		}
		for _, pick := range some {
			copies = append(copies, batch.Target{Provider: part.Provider, Item: pick.Item, Size: pick.Size}.Around(0, 1))
		}
	}
	return copies, nil
}

// Fails reports whether a copy is lost, unavailable or skipped.
func (s *State) Fails(p mesh.ProviderID, item mesh.ItemID) bool {
	return s.Loss(p, item) != nil || s.Skip(p, item) != nil
}

// Skip returns the row of a copy that is unavailable only by its daemon's statement, or nil.
func (s *State) Skip(p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	return findFailing(s.Skipped, p, item)
}

// Findings returns the rows of verdict.Placements. A skipped copy's row takes the place of its suspicion.
func (s *State) Findings() []verdict.PlacementRow {
	if len(s.Skipped) == 0 {
		return s.Placements
	}
	rows := make([]verdict.PlacementRow, 0, len(s.Skipped)+len(s.Placements))
	for row := range s.eachFinding {
		rows = append(rows, *row)
	}
	return rows
}

// eachFinding yields the rows of Findings.
func (s *State) eachFinding(yield func(*verdict.PlacementRow) bool) {
	for skipped, others := s.Skipped, s.Placements; len(skipped)+len(others) > 0; {
		order := len(skipped) - len(others) // decides once either list has run out
		if len(skipped) > 0 && len(others) > 0 {
			order = ComparePlacements(&others[0].Target, &skipped[0].Target)
		}
		var row *verdict.PlacementRow
		if order <= 0 {
			row, others = &others[0], others[1:]
		}
		if order >= 0 {
			row, skipped = &skipped[0], skipped[1:]
		}
		if !yield(row) {
			return
		}
	}
}

// loadFindings is the inverse of Findings, and also reads the absences.
func (s *State) loadFindings(t *verdict.Table) error {
	rows, errRows := verdict.FindFindings(t, nil)
	skipped := 0
	for i := range rows {
		if rows[i].Skipped() {
			skipped++
		}
	}
	if s.Placements = rows; skipped > 0 { // Each list gets memory of its own size, since it is held for an epoch.
		s.Placements, s.Skipped = make([]verdict.PlacementRow, 0, len(rows)-skipped), make([]verdict.PlacementRow, 0, skipped)
		for _, row := range rows {
			if row.Skipped() {
				s.Skipped = append(s.Skipped, row)
			} else {
				s.Placements = append(s.Placements, row)
			}
		}
	}
	absences, errAbsences := verdict.FindAbsences(t)
	unlisted, errUnlisted := verdict.FindUnlisted(t)
	s.Absences, s.Unlisted = absences, unlisted
	return cmp.Or(errRows, errAbsences, errUnlisted)
}
