package reread

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// notesFile is in the archive's folder. Without it every round begins again.
const notesFile = "whole-reads.json"

type notes struct {
	Cycle  time.Duration             `json:"cycle"`
	Rounds map[mesh.ProviderID]round `json:"rounds"`
}

// A round is one pass over a provider's copies.
type round struct {
	Began time.Time `json:"began"`
	// Finished is when the round before ended, or when the first began.
	Finished time.Time `json:"finished"`
	// Next is the first part that has not been read, and Left has the copies of earlier ones that could not be.
	Next int           `json:"next"`
	Left []mesh.ItemID `json:"left,omitzero"`
}

func readNotes(a *archive.Archive) (n notes) {
	if found, _ := a.ReadNote(notesFile, &n); !found || n.Rounds == nil {
		return notes{Rounds: map[mesh.ProviderID]round{}}
	}
	return n
}

// due returns how many parts should have been read by now.
func (r round) due(cycle time.Duration, now time.Time) int {
	if now.Before(r.Began) {
		return 0
	}
	return int(min(now.Sub(r.Began)/(cycle/Parts)+1, Parts))
}

// follow gives a round to each provider that needs one, and takes it from the others.
func (n *notes) follow(providers []catalog.Provider, scrubs map[mesh.ProviderID]bool, cycle time.Duration, now time.Time) {
	for id := range n.Rounds {
		if int(id) >= len(providers) {
			delete(n.Rounds, id)
		}
	}
	for i := range providers {
		p := &providers[i]
		r, has := n.Rounds[p.ID]
		_, convicted := p.Conviction()
		said, answered := scrubs[p.ID]
		switch needs := !p.Retired && (p.Kind == catalog.Stock || !convicted && (answered && !said || !answered && has)); {
		case !needs:
			delete(n.Rounds, p.ID)
		case !has:
			n.Rounds[p.ID] = round{Began: now, Finished: now}
		case cycle < n.Cycle && !n.isOverdue(r, now): // a shorter cycle gets its full time
			r.Finished = now
			n.Rounds[p.ID] = r
		}
	}
	n.Cycle = cycle
}

func (n *notes) compare(a, b mesh.ProviderID) int {
	return n.Rounds[a].Finished.Compare(n.Rounds[b].Finished)
}

// isOverdue allows half a cycle for delays.
func (n *notes) isOverdue(r round, now time.Time) bool { return now.Sub(r.Finished) > n.Cycle*3/2 }

// Overdue returns the providers whose copies have not all been read whole in time. None of those counts as good until the round ends.
func Overdue(a *archive.Archive, now time.Time) map[mesh.ProviderID]bool {
	n, overdue := readNotes(a), map[mesh.ProviderID]bool{}
	for p, r := range n.Rounds {
		if n.isOverdue(r, now) {
			overdue[p] = true
		}
	}
	return overdue
}

// Forget removes the notes, for an archive that wants no such reads. No copy is then overdue.
func Forget(a *archive.Archive) error {
	if len(readNotes(a).Rounds) == 0 {
		return nil
	}
	return a.RemoveNote(notesFile)
}
