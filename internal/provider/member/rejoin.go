package member

import "github.com/auditmesh/auditmesh/internal/format/request"

// A member that joins again can make other requests while that join waits.
// The join is then repeated under a higher number than theirs, and must not undo them.

const leftSince = "it is not repeated, since the provider has asked to leave"

// joinBefore returns the join, if it states a topic and is older than the request on that.
func (s *State) joinBefore(topic Topic) *Request {
	for i, r := range s.Requests {
		if r.Topic == topic {
			break
		} else if r.overrules(topic) {
			return &s.Requests[i]
		}
	}
	return nil
}

// giveWayTo amends an unfinished join for a later request, which the archive has granted or keeps waiting.
// It copies only what was granted, since a value that is refused would have the join refused too.
func (r *Request) giveWayTo(later Request, outcome request.Outcome) {
	switch {
	case r.Outcome.Final():
	case later.Topic == Payee: // the archive lets only one payee wait for a key
		r.Change.Payee = nil
	case outcome != request.Done: // it is sent again after the join
	case later.Topic == Jobs:
		r.Change.RunsJobs = nil
	case later.Topic == Capacity:
		r.Change.Capacity = later.Change.Capacity
	case later.Topic == Away:
		r.Change.AwayUntil = later.Change.AwayUntil
	case later.Topic == Address && later.Fixed:
		r.Change.URL, r.Fixed = later.Change.URL, true
	case later.Topic == Leave && *later.Change.Leave:
		r.Outcome, r.Reason, r.Rejected = request.Refused, leftSince, false
	}
}

// LeftSinceJoin reports whether the archive has granted a leave that was asked for after the last join.
func (s *State) LeftSinceJoin() bool { return s.Leaving() && s.joinBefore(Leave) != nil }
