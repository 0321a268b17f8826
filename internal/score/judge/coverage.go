package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// coverage counts the providers that were audited and verified, and the challenges planned and made.
// The caller fills in the held pay.
//
// A provider whose copies are all lost or unavailable cannot be challenged, so it is never verified. Counting it could
// make the verdict thin, which would delay its repair. So it is left out, unless no provider at all is verified.
func coverage(s *tally.Hearing, rows *epoch.Rows, findings []epoch.Finding, cutOff []int) verdict.Coverage {
	c := verdict.Coverage{Planned: uint64(s.Layout.Total() * s.Seats * s.Slots), Made: s.Made()}
	var undrawn uint64
	for p := range rows.Providers {
		if row := &rows.Providers[p]; row.Runs > 0 && row.Standing != verdict.Retired && !findings[p].Leaving {
			if c.Providers++; row.Verified() {
				c.Verified++
			} else if findings[p].Undrawn {
				undrawn++
			}
		}
	}
	if c.Verified > 0 {
		c.Providers -= undrawn
	}
	for _, seat := range cutOff {
		c.CutOff = append(c.CutOff, rows.Auditors[seat].ID)
	}
	return c
}

// awaySection lists the auditors that begin the next epoch away.
func awaySection(s *tally.Hearing, roster mesh.Roster) *merkle.Map {
	var b merkle.Builder
	for seat := range roster {
		if s.EndsAway(seat) {
			b.Add(verdict.AuditorKey(roster[seat].ID), nil)
		}
	}
	return b.Map()
}
