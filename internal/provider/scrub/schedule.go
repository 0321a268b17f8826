package scrub

import (
	"encoding/binary"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A pass goes through the copies in the order of their IDs. IDs are hashes, so an ID's place among
// all possible ones gives its copy a fixed time in each pass. That spreads the reading evenly
// with no count of the store, and new copies delay no others.

const (
	// After each read the scrubber rests for so many times as long as that took.
	// So it has a tenth of the disk's time, or half when it is in a hurry.
	restFactor, hurriedRestFactor = 9, 1
	// longestRest keeps one read that hung from stopping it for long.
	longestRest = time.Minute
)

// An interval is the time within which every byte is to be read. The comments give its parts for 30 days.
type interval time.Duration

// pass is how long a pass takes when nothing delays it: 25 days.
func (i interval) pass() time.Duration { return time.Duration(i) / 6 * 5 }

// slack is by how much a read may be late, as when the machine was off: 5 days.
func (i interval) slack() time.Duration { return time.Duration(i) - i.pass() }

// hurryAfter is the delay from which the scrubber hurries: a day.
func (i interval) hurryAfter() time.Duration { return i.slack() / 5 }

// retryEvery is how often it returns to the copies that it could not read: 6 hours.
func (i interval) retryEvery() time.Duration { return i.slack() / 20 }

// lookEvery is how often it saves its state, and looks at the clock while it waits. Timers stand still while a machine sleeps.
func (i interval) lookEvery() time.Duration { return min(i.retryEvery(), time.Minute) }

// State is how far the scrubber is. It is saved as JSON.
type State struct {
	// Began is when the pass was due to begin.
	Began time.Time `json:"began"`
	// The pass has dealt with every copy whose ID is below Next, and with Offset bytes of Next itself.
	Next   mesh.ItemID `json:"next"`
	Offset uint64      `json:"offset,omitempty"`
	// Unread has the copies that could not be read, each with the offset to go on from.
	Unread map[mesh.ItemID]uint64 `json:"unread,omitempty"`
	// Damaged and Skipped count this pass's copies that were proved lost, and that Unread had no room for.
	Damaged int `json:"damaged,omitempty"`
	Skipped int `json:"skipped,omitempty"`
}

// share returns the part of all IDs that lie below id.
func share(id mesh.ItemID) float64 { return float64(binary.BigEndian.Uint64(id[:])) / (1 << 64) }

// due returns when this pass should reach an ID.
func (s *State) due(i interval, id mesh.ItemID) time.Time {
	return s.Began.Add(time.Duration(share(id) * float64(i.pass())))
}

// behind returns for how long the pass should have been past Next.
func (s *State) behind(i interval, now time.Time) time.Duration { return now.Sub(s.due(i, s.Next)) }

// followClock moves the schedule, if the clock has gone back or the delay is more than one pass would make up.
func (s *State) followClock(i interval, now time.Time) {
	behind := s.behind(i, now)
	s.Began = s.Began.Add(behind - min(max(behind, 0), i.pass()))
}

// successor returns the ID after id. The last one has none, and stays.
func successor(id mesh.ItemID) mesh.ItemID {
	next := id
	for i := len(next) - 1; i >= 0; i-- {
		if next[i]++; next[i] != 0 {
			return next
		}
	}
	return id
}
