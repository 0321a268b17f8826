package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// flight is a read that has begun.
type flight struct {
	Read
	began time.Time
	took  time.Duration
	// watched is its name in the trials, and outcome a failure that they have yet to be told of.
	watched trial.Read
	outcome mesh.Outcome
	// cutShort is set for such a failure that came before its time was up, until the trials know of it.
	cutShort bool
	// The rest is set for a challenge.
	slot *openSlot
	ask  Ask
	lot  challenge.Lot
}

// flights has the reads under way. It uses each ReadID again once its read has ended, so that a read allocates nothing.
type flights struct {
	byID []flight
	free []ReadID
}

func (t *flights) count() int { return len(t.byID) - len(t.free) }

// begin gives a read its ID. The result is valid until the next begin.
func (t *flights) begin(r Read, now time.Time) *flight {
	if last := len(t.free) - 1; last >= 0 {
		r.ID, t.free = t.free[last], t.free[:last]
	} else {
		r.ID, t.byID = ReadID(len(t.byID)), append(t.byID, flight{})
	}
	f := &t.byID[r.ID]
	f.Read, f.began = r, now
	return f
}

// end frees a read's ID, and what the read kept in memory.
func (t *flights) end(id ReadID) {
	f := &t.byID[id]
	f.slot, f.View, f.exam = nil, nil, nil
	t.free = append(t.free, id)
}
