package audit

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// With f liars ready to agree, one honest auditor in 201 being unlucky is enough
// to make a report stand. So each needs several failures in a row.
const (
	// controlTries is how many other items must fail before none is "served".
	controlTries = 4
	// silenceTries is how many times a recheck asks again for a silent range.
	silenceTries = 2
	// freshRanges is how many random ranges show a repair, beside the one that
	// was lost and the item's last chunk.
	freshRanges = 2
)

// examiner puts one inquiry's questions to a provider, one after another.
type examiner struct {
	world World
	view  View
	plan  *challenge.Plan
	state *docket.State
	seed  challenge.Seed
	drawn int
	err   error // from a damaged catalog
}

// finding is what a follow-up shows.
type finding int

const (
	nothing finding = iota
	itemWithheld
	shutOut // of every control item, and some met silence
	refused // the same with bad data alone, which no outage explains
)

func (e *examiner) in(w World) *examiner {
	e.world = w
	return e
}

func (e *examiner) ask(t batch.Target) mesh.Outcome {
	_, outcome := e.world.Read(e.view, t)
	return outcome
}

func (e *examiner) lot() challenge.Lot {
	e.drawn++
	return challenge.Cast(e.seed, e.drawn, 0)
}

// followUp looks into a failed challenge. A provider may stay silent on what it
// has lost, so silence earns the same range again, never an easier one.
func (e *examiner) followUp(t batch.Target, first mesh.Outcome) finding {
	if first == mesh.NoAnswer && !e.ask(t).Failed() {
		return nothing
	}
	switch control := e.control(t); {
	case control == mesh.NoAnswer:
		return shutOut
	case control == mesh.BadData:
		return refused
	case control == mesh.Pass && first == mesh.NoAnswer && e.ask(t).Failed():
		return itemWithheld // asked once more, in case an outage had just ended
	}
	return nothing
}

// control asks for other items than t's until one does not fail. It gives bad
// data only if all of them did.
func (e *examiner) control(t batch.Target) mesh.Outcome {
	all := mesh.BadData
	for range controlTries {
		other, ok := e.otherThan(t)
		if !ok {
			return mesh.NotAsked
		}
		if outcome := e.ask(other); !outcome.Failed() {
			return outcome
		} else if outcome == mesh.NoAnswer {
			all = outcome
		}
	}
	return all
}

// otherThan draws a range of another item that is not known to be lost. Of a
// provider that has next to none such, it draws any range.
func (e *examiner) otherThan(t batch.Target) (other batch.Target, ok bool) {
	for range 16 {
		if other, e.err = e.plan.DrawItem(t.Provider, e.lot()); e.err != nil {
			return other, false
		}
		if other.Item != t.Item && e.state.Loss(t.Provider, other.Item) == nil {
			break
		}
	}
	return other, true
}

// recheck tests a claim about an item.
func (e *examiner) recheck(c *batch.Claim) docket.Vote {
	t, owed, err := docket.Locate(e.plan, c)
	switch {
	case err != nil:
		e.err = err
		return docket.Undecided
	case !owed:
		return docket.Refute
	case c.Kind == batch.Restored:
		return e.restored(t)
	}
	return e.lost(t)
}

// lost confirms bad data at once, and silence only if it persists while other
// items are served: a provider that is down has not lost anything.
func (e *examiner) lost(t batch.Target) docket.Vote {
	for try := 0; ; try++ {
		switch outcome := e.ask(t); {
		case outcome == mesh.Pass:
			return docket.Refute
		case outcome == mesh.BadData, outcome == mesh.NoAnswer && try == silenceTries:
			return docket.Confirm
		case outcome == mesh.NotAsked, e.control(t) != mesh.Pass:
			return docket.Undecided
		}
	}
}

// restored confirms that a copy serves the range it had lost, and ranges that
// its provider could not have known to fetch.
func (e *examiner) restored(t batch.Target) docket.Vote {
	targets := []batch.Target{t, t.Around(t.Size-1, 1)}
	for range freshRanges {
		targets = append(targets, e.lot().Within(t))
	}
	for _, target := range targets {
		if outcome := e.ask(target); outcome.Failed() {
			return docket.Refute
		} else if outcome == mesh.NotAsked {
			return docket.Undecided
		}
	}
	return docket.Confirm
}
