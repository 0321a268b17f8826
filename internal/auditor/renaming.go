package auditor

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A renaming pairs the two IDs of each auditor that was removed and added again
// between the rosters of the open epochs. A key has one connection, which goes
// by the newer ID and serves both.
type renaming struct {
	newer, older map[mesh.AuditorID]mesh.AuditorID
	// ended lists older IDs that are no longer in use, and that the machine may take for connected.
	ended []mesh.AuditorID
}

func renamingOf(first, second mesh.Roster) renaming {
	r := renaming{newer: map[mesh.AuditorID]mesh.AuditorID{}, older: map[mesh.AuditorID]mesh.AuditorID{}}
	byKey := make(map[keys.SignKey]mesh.AuditorID, len(second))
	for _, a := range second {
		byKey[a.Keys.Sign] = a.ID
	}
	for _, a := range first {
		_, stays := second.Seat(a.ID)
		id, again := byKey[a.Keys.Sign]
		if _, seated := first.Seat(id); again && !stays && !seated {
			r.newer[a.ID], r.older[id] = id, a.ID
		}
	}
	return r
}

// connections returns the IDs under which the given auditors are connected.
func (r renaming) connections(ids []mesh.AuditorID) []mesh.AuditorID {
	if len(r.newer) == 0 {
		return ids
	}
	ids = slices.Clone(ids)
	for i, id := range ids {
		if newer, ok := r.newer[id]; ok {
			ids[i] = newer
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (s *session) rename(next renaming) {
	next.ended = s.renamed.ended
	for older := range s.renamed.newer {
		if _, still := next.newer[older]; !still {
			next.ended = append(next.ended, older)
		}
	}
	s.renamed = next
}

// forgetOlderIDs ends the connections that were only another's second name.
func (s *session) forgetOlderIDs() {
	ended := s.renamed.ended
	s.renamed.ended = nil
	for _, id := range ended {
		s.apply(s.machine.PeerDown(s.now(), id))
	}
}
