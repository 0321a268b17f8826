package handover

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// shownUnready is how many auditors the reason for a wait names.
const shownUnready = 8

// A Sighting is what is known of the process that a record leads to. Most of it is
// the process's own word, by which it can rule out only itself.
type Sighting struct {
	Trouble    error // why the probe failed
	Keys       []keys.SignKey
	Rules      uint64 // the newest that it knows
	HasHistory bool
	Behind     bool // it lacks the verdict before the latest, or a change that is in force
	Stopped    bool // by its disk
	WrongClock bool // by over a slot, so that it would seal at the wrong time
	// ConnectedAs is the key that it goes by among peers, or zero if it is not connected to us.
	ConnectedAs keys.SignKey
	Unreached   []keys.SignKey // the peers that it is not connected to
}

// Sightings has the sighting of each record that was probed.
type Sightings map[mesh.Auditor]Sighting

// obstacle says why the process cannot sign for a record under the given rules, if it cannot.
func (s Sighting) obstacle(a mesh.Auditor, rules uint64) error {
	switch {
	case s.Trouble != nil:
		return s.Trouble
	case len(s.Keys) == 0:
		return errors.New("has yet to be asked")
	case !slices.Contains(s.Keys, a.Keys.Sign):
		return errors.New("does not run with the key in its record")
	case s.Rules < rules:
		return fmt.Errorf("lacks rules %d", rules)
	case s.Stopped:
		return errors.New("waits for its disk")
	case s.WrongClock:
		return errors.New("has a wrong clock")
	case s.Behind:
		return errors.New("has not caught up")
	case s.ConnectedAs == keys.SignKey{}:
		return errors.New("is not connected")
	}
	return nil
}

// A muster sorts the seats of a roster into those that can sign and the rest.
type muster struct {
	roster  mesh.Roster
	ready   map[mesh.Auditor]Sighting
	unready map[mesh.Auditor]error
}

// musterOf looks for each seat's process with find.
func musterOf(c *mesh.Charter, find func(mesh.Auditor) Sighting) *muster {
	m := &muster{c.Roster, map[mesh.Auditor]Sighting{}, map[mesh.Auditor]error{}}
	for _, a := range c.Roster {
		m.ready[a] = find(a)
	}
	m.exclude(func(a mesh.Auditor, s Sighting) error { return s.obstacle(a, c.Params.Rules) })
	if m.spare() >= 0 {
		m.excludeCutOff()
	}
	return m
}

// spare returns how many of the seats that are ready could fail. It is negative without a quorum.
func (m *muster) spare() int { return len(m.ready) - m.roster.Quorum() }

func (m *muster) exclude(why func(mesh.Auditor, Sighting) error) {
	maps.DeleteFunc(m.ready, func(a mesh.Auditor, s Sighting) bool {
		if err := why(a, s); err != nil {
			m.unready[a] = err
		}
		return m.unready[a] != nil
	})
}

// excludeCutOff leaves the seats that are connected to a quorum of those that were ready.
func (m *muster) excludeCutOff() {
	present := map[keys.SignKey]bool{}
	for _, s := range m.ready {
		present[s.ConnectedAs] = true
	}
	m.exclude(func(_ mesh.Auditor, s Sighting) error {
		reached := len(present)
		for _, key := range s.Unreached {
			if present[key] {
				reached--
			}
		}
		if reached < m.roster.Quorum() {
			return errors.New("is not connected to a quorum")
		}
		return nil
	})
}

// shortOf explains that fewer seats are ready than needed.
func (m *muster) shortOf(needed int, which string) error {
	var reasons []string
	for _, a := range m.roster {
		if err := m.unready[a]; err != nil && len(reasons) < shownUnready {
			reasons = append(reasons, fmt.Sprintf("%s %.200v", a.Name, err))
		}
	}
	return fmt.Errorf("%d of %s %d auditors are ready and %d are needed (%s)", len(m.ready), which, len(m.roster), needed, strings.Join(reasons, "; "))
}

// HoldUp returns why the mesh should not go from one charter to the next now, or nil.
// The verdict that adopts the next is followed by one epoch under the old.
func (seen Sightings) HoldUp(old, next *mesh.Charter) error {
	after := musterOf(next, func(a mesh.Auditor) Sighting { return seen[a] })
	after.requireHistory(old.Roster)
	if after.spare() < 0 {
		return after.shortOf(next.Roster.Quorum(), "its")
	}
	before := musterOf(old, func(a mesh.Auditor) Sighting { return seen.holder(a, next.Roster) })
	// An adopted roster cannot be withdrawn, so records that do not work may not use
	// up the room for faults: they must leave half of it, or as much as there is now.
	bringsAbsent := slices.ContainsFunc(next.Roster, func(a mesh.Auditor) bool { return after.unready[a] != nil && !slices.Contains(old.Roster, a) })
	if margin := min(before.spare(), (next.Roster.Faulty()+1)/2); bringsAbsent && after.spare() < margin {
		return after.shortOf(next.Roster.Quorum()+margin, "its")
	}
	return nil
}

// holder finds the process that has a record's key. It may have moved to its next record's URL.
func (seen Sightings) holder(a mesh.Auditor, next mesh.Roster) Sighting {
	if slices.Contains(seen[a].Keys, a.Keys.Sign) {
		return seen[a]
	}
	for i := range next {
		if b := &next[i]; Succeeds(b, &a) && slices.Contains(seen[*b].Keys, a.Keys.Sign) {
			return seen[*b]
		}
	}
	return seen[a]
}

// requireHistory rules out the seats that are still fetching old verdicts, if
// auditors are leaving and no more than f that have those verdicts stay.
func (m *muster) requireHistory(old mesh.Roster) {
	leaving, keepers := false, 0
	for _, was := range old {
		i := slices.IndexFunc(m.roster, func(a mesh.Auditor) bool { return a.URL == was.URL || a.Keys.Sign == was.Keys.Sign })
		if leaving = leaving || i < 0; i >= 0 && m.ready[m.roster[i]].HasHistory {
			keepers++
		}
	}
	if !leaving || keepers > m.roster.Faulty() {
		return
	}
	m.exclude(func(_ mesh.Auditor, s Sighting) error {
		if !s.HasHistory {
			return errors.New("is fetching history")
		}
		return nil
	})
}

// Barrier names the first of some due changes with newer rules than a quorum of the adopted roster knows, or returns "".
// An auditor names no change past such a one, so it holds up all the rest, even one that undoes it.
func (seen Sightings) Barrier(adopted *mesh.Charter, due []Change) string {
	roster := adopted.Roster
	for _, c := range due {
		rules := c.Charter.Params.Rules
		var lacking []string
		for _, a := range roster {
			if known := seen[a].Rules; known != 0 && known < rules {
				lacking = append(lacking, a.Name)
			}
		}
		if rules > adopted.Params.Rules && len(roster)-len(lacking) < roster.Quorum() {
			return fmt.Sprintf("change %d waits, and so do all after it, since too many auditors lack rules %d (%s); have them upgraded, for undoing the change does not help",
				c.Ref.Seq, rules, strings.Join(lacking[:min(len(lacking), shownUnready)], ", "))
		}
	}
	return ""
}

// Succeeds reports whether b may be a later record of a's operator, by an update
// or by a removal and an addition.
func Succeeds(b, a *mesh.Auditor) bool {
	return b.ID == a.ID || b.Keys.Sign == a.Keys.Sign || b.Name == a.Name
}
