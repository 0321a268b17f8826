package audit

import "time"

// Link is what is known of the auditor's connection to its peers.
type Link struct {
	Heard      time.Time // a quorum has been heard from since then
	Lapsed     bool      // at some point in the slot, none had been for too long
	Unanswered bool      // no quorum has answered a roll call after the slot
}

// gaps adds up the times in a slot in which no quorum was heard for over the time to answer.
type gaps struct {
	total   time.Duration
	counted time.Time
}

func (g *gaps) note(now, heard time.Time, answer time.Duration) {
	if gap := now.Sub(heard); gap > answer {
		g.total, g.counted = g.total+max(0, min(gap, now.Sub(g.counted))), now
	}
}

// lapsed allows for one peer's stall while a third are down, if that is at most
// a twentieth of the slot: half of what could fail a provider.
func (g *gaps) lapsed(answer, slot time.Duration) bool { return g.total > min(2*answer, slot/20) }
