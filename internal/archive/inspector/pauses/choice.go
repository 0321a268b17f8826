package pauses

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An obstacle is why a provider gets no pause now.
type obstacle uint8

const (
	none   obstacle = iota
	noCopy          // it owes none
	crowd           // too many of the mesh's copies are paused
	tired           // the items that were drawn, or their holders, must rest
)

// A choice is a group without the holders that will not pause.
type choice struct {
	Group
	// hindered says that some were left out only because they must rest.
	hindered bool
	// resting says that the item itself must.
	resting bool
}

// plan chooses a pause for a provider that is due.
//
// It prefers an item whose holders can all pause. If there is none for long, it pauses those that can, which still
// finds holes, and a borrower that relies on them.
func (pl *Planner) plan(m Mesh, w waiting, now time.Time) (*Pause, obstacle) {
	p := &pl.providers[w.id]
	if p.silent {
		return knock(m, w.id)
	}
	if w.urgency < rule.Trial {
		p.doubts, p.failures, p.passes = nil, 0, 0
	}
	// One that fails some copies and passes others waits for the copy that comes up. If it got
	// another, it could keep just those whose holders can always pause, and pass as often as it liked.
	insists := p.failures > 1 && p.passes > 0 && !pl.isOverdue(w, now)
	best, repeated := pl.chooseDoubted(m, w, insists, now)
	found := repeated
	if !found && insists {
		best, found = pl.chooseAwaited(m, w, now)
	}
	if !found {
		best, found = pl.chooseFresh(m, w, now)
	}
	switch {
	case !found:
		return nil, noCopy
	case best.hindered && best.Need <= 0 && !pl.isOverdue(w, now):
		return nil, tired
	case len(best.Copies) > 1 && !pl.ledger.hasRoom(len(best.Copies), m.AllCopies()):
		return nil, crowd
	}
	// Several subjects must all pause, and a lone one need not.
	first, mayPause := Subject{Copy{Provider: w.id}, repeated}, !pl.ledger.isTired(m, w.id, now, holderBurst*pl.Answer)
	return pauseOf(best.Group, first, func(id mesh.ProviderID) bool { return mayPause && pl.joins(m, id, best, now) }), none
}

func knock(m Mesh, id mesh.ProviderID) (*Pause, obstacle) {
	g, _ := m.Draw(id)
	for _, c := range g.Copies {
		if c.Provider == id && c.Owed {
			return &Pause{Subjects: []Subject{{Copy: c}}, Knock: true}, none
		}
	}
	return nil, noCopy
}

// chooseDoubted returns a copy that has failed, once another has passed. A stall does not follow a copy
// around, and a provider that borrows only some items must otherwise be drawn on those by chance.
func (pl *Planner) chooseDoubted(m Mesh, w waiting, insists bool, now time.Time) (_ choice, found bool) {
	p := &pl.providers[w.id]
	for i := 0; i < len(p.doubts) && p.passed; i++ {
		if g, owed := m.GroupOf(p.doubts[i].Copy); owed {
			if c := pl.without(m, g, w, now); c.Need > 0 || insists && c.awaitsHolders() {
				return c, true
			}
		}
	}
	return choice{}, false
}

// chooseAwaited draws one copy, and keeps to it for as long as only its other holders stand in the way.
func (pl *Planner) chooseAwaited(m Mesh, w waiting, now time.Time) (_ choice, found bool) {
	p := &pl.providers[w.id]
	var g Group
	if p.awaited != nil {
		g, found = m.GroupOf(*p.awaited)
	} else if g, found = m.Draw(w.id); found {
		p.awaited = &g.Copies[slices.IndexFunc(g.Copies, func(c Copy) bool { return c.Provider == w.id && c.Owed })]
	}
	if c := pl.without(m, g, w, now); found && (c.Need > 0 || c.awaitsHolders()) {
		return c, true
	}
	p.awaited = nil
	return choice{}, false
}

func (c choice) awaitsHolders() bool { return c.hindered && !c.resting }

func (pl *Planner) chooseFresh(m Mesh, w waiting, now time.Time) (best choice, found bool) {
	for try := 0; try < draws && best.Need <= 0; try++ {
		g, owed := m.Draw(w.id)
		if !owed {
			break
		}
		c := pl.without(m, g, w, now)
		if !found || c.Need > 0 || best.hindered && !c.hindered || best.hindered == c.hindered && len(c.Copies) > len(best.Copies) {
			best, found = c, true
		}
	}
	return best, found
}

// without leaves out the other holders that will not pause. A borrower needs that many fewer.
func (pl *Planner) without(m Mesh, g Group, w waiting, now time.Time) choice {
	burst := holderBurst * pl.Answer
	if !pl.isPressing(w) {
		burst /= 4
	}
	ahead := 0
	if w.urgency == rule.Trial { // or the copies that have failed would rest, and only the others be drawn
		ahead = itemBurst
	}
	c := choice{Group: g, resting: pl.ledger.isResting(g.Name, ahead, now, pl.Answer)}
	c.Copies = make([]Copy, 0, len(g.Copies))
	for _, held := range g.Copies {
		switch {
		case held.Provider == w.id:
			c.Copies = append(c.Copies, held)
		case !held.Obeys:
			c.Need--
		case c.resting || pl.ledger.isTired(m, held.Provider, now, burst):
			c.Need--
			c.hindered = true
		default:
			c.Copies = append(c.Copies, held)
		}
	}
	return c
}

// isOverdue reports whether a provider has waited so long that it goes without some holders. One of them may have
// copies of nearly everything. A trial waits longer, since a pass without that one proves little.
func (pl *Planner) isOverdue(w waiting, now time.Time) bool {
	patience, putOff := max(pl.Gap, 2*itemRest*pl.Answer), pl.providers[w.id].putOff
	if w.urgency > rule.Routine {
		patience *= 4
	}
	return !putOff.IsZero() && now.Sub(putOff) > patience
}

// joins reports whether another holder is tested too. Those that are nearly due do, which spares most of the orders for stripes.
func (pl *Planner) joins(m Mesh, id mesh.ProviderID, c choice, now time.Time) bool {
	p := &pl.providers[id]
	early := p.due.Sub(now)
	if p.running || p.silent || early >= pl.Gap/2 {
		return false
	}
	switch urgency := m.Urgency(id); {
	case urgency == 0:
		return false
	case c.hindered && c.Need <= 0: // a borrower would pass, and then wait for its next turn
		return pl.isOverdue(waiting{id: id, urgency: urgency}, now)
	default:
		return early <= 0 || urgency == rule.Routine
	}
}

// Alone returns a pause that tests one provider at once, whatever other pauses have spent. It returns nil if that owes no copy.
func Alone(m Mesh, id mesh.ProviderID) *Pause {
	var pl Planner
	best, found := pl.chooseFresh(m, waiting{id: id}, time.Time{})
	if !found {
		return nil
	}
	return pauseOf(best.Group, Subject{Copy: Copy{Provider: id}}, func(mesh.ProviderID) bool { return false })
}

func pauseOf(g Group, first Subject, joins func(mesh.ProviderID) bool) *Pause {
	planned := &Pause{Need: g.Need, group: g.Name}
	alone := slices.ContainsFunc(g.Copies, func(c Copy) bool { return !c.Obeys }) // it could not pause for the others
	for _, c := range g.Copies {
		isFirst := c.Provider == first.Provider
		tested := c.Owed && (isFirst || !alone && joins(c.Provider))
		if tested && !slices.ContainsFunc(planned.Subjects, func(s Subject) bool { return s.Provider == c.Provider }) {
			planned.Subjects = append(planned.Subjects, Subject{c, isFirst && first.Repeated})
		} else {
			planned.Others = append(planned.Others, c)
		}
	}
	return planned
}
