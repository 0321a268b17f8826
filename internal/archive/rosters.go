package archive

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// rostersFile is a cache of the last result of RosterSpans, which would otherwise read every change before the newest charter.
const rostersFile = "rosters.json"

// leastCachedChanges is how many changes must come before the newest charter for that cache to be worth a file.
const leastCachedChanges = 32

// A RosterSpan is a run of changes that all leave the same roster.
type RosterSpan struct {
	// First is a change that carries a charter.
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

type notedSpans struct {
	UpTo  mesh.CatalogRef `json:"up_to"`
	Spans []RosterSpan    `json:"spans"`
}

// RosterSpans divides the folder's chain by its rosters, newest first.
func (a *Archive) RosterSpans() (spans []RosterSpan, err error) {
	var noted notedSpans
	if found, _ := a.ReadNote(rostersFile, &noted); !found || len(noted.Spans) == 0 || noted.Spans[0].Last != noted.UpTo.Seq || a.Store.Expect(noted.UpTo) != nil {
		noted = notedSpans{}
	}
	var later mesh.Roster
	add := func(span RosterSpan, roster mesh.Roster) {
		if len(spans) > 0 && slices.Equal(roster, later) {
			spans[len(spans)-1].First = span.First
		} else {
			spans, later = append(spans, span), roster
		}
	}
	head := a.Store.Head()
	for seq := head.Seq; seq > noted.UpTo.Seq; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		add(RosterSpan{since, seq}, charter.Roster)
		seq = since - 1
	}
	if len(noted.Spans) > 0 {
		charter, _, err := a.Store.Charter(noted.Spans[0].First)
		if err != nil {
			return nil, err
		}
		add(noted.Spans[0], charter.Roster)
		spans = append(spans, noted.Spans[1:]...)
	}
	if _, since, err := a.Store.Charter(head.Seq); err == nil && since > max(noted.UpTo.Seq, leastCachedChanges) {
		_ = a.WriteNote(rostersFile, notedSpans{head, spans}) // a folder that cannot be written is only slower
	}
	return spans, nil
}
