package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
)

// The archive takes a request only if its number is above that of the last. A folder may be from a backup,
// so a request is numbered by its AsOf, and never by the time of sending. It then cannot undo a later one.

// resignAfter is the age at which a request gets a new number. The archive takes none that is a day old.
const resignAfter = time.Hour

const overtaken = "it is not repeated, since the archive has taken a later request that this folder, perhaps a backup, does not know; ask again if you still want it"

func millis(t time.Time) uint64 { return uint64(t.UnixMilli()) }

func (r *Request) age(now time.Time) time.Duration { return now.Sub(time.UnixMilli(int64(r.Number))) }

func (r *Request) isOld(now time.Time) bool { return r.age(now) > resignAfter }

// date gives an AsOf to requests that are new, or that an earlier release wrote.
func (s *State) date(now time.Time) {
	for i, r := range s.Requests {
		s.Requests[i].AsOf = cmp.Or(r.AsOf, r.Number, millis(now))
	}
}

// number makes sure that a request has the folder's highest number, since the archive takes no lower one.
func (s *State) number(r *Request, now time.Time) {
	if limit := millis(now.Add(request.MaxSkew)); s.LastNumber > limit && s.LastTaken <= limit { // the clock was ahead, and the archive took none of those
		s.LastNumber = s.LastTaken
	}
	r.AsOf = min(cmp.Or(r.AsOf, millis(now)), millis(now))
	if r.Number == 0 || r.Number != s.LastNumber || r.isOld(time.UnixMilli(int64(r.AsOf))) {
		s.LastNumber = max(s.LastNumber+1, r.AsOf)
		r.Number = s.LastNumber
	}
}

// message returns what is signed for a request. The archive takes the length of an absence from
// the number, so the whole hours that have passed since then are taken off.
func (r *Request) message(now time.Time) *request.Request {
	m := &request.Request{Number: r.Number, Change: r.Change}
	if m.AwayUntil != nil && !m.AwayUntil.IsZero() && r.isOld(now) {
		m.AwayUntil = new(m.AwayUntil.Add(-r.age(now).Truncate(resignAfter)))
	}
	return m
}

// sent returns the request that was sent with a number, or nil if it has been replaced or sent again since.
func (s *State) sent(number uint64) *Request {
	if i := slices.IndexFunc(s.Requests, func(r Request) bool { return r.Number == number && !r.Outcome.Final() }); i >= 0 {
		return &s.Requests[i]
	}
	return nil
}

// answeredAt is answered, and also notes that a request which outlasts its answer still holds.
func (s *State) answeredAt(now time.Time, number uint64, answer request.Answer) {
	if s.Name == "" && answer.Last > millis(now) { // the key was used before this folder, under a clock that was ahead
		s.LastNumber = max(s.LastNumber, answer.Last)
	}
	r := s.sent(number)
	if s.answered(number, answer); r != nil && !answer.Outcome.Final() {
		r.AsOf = millis(now)
	}
}

// answered records the archive's verified answer to the request with a number.
func (s *State) answered(number uint64, answer request.Answer) {
	if answer.Last > s.LastNumber || answer.Outcome.Final() && !s.Leaving() { // the daemon's own requests do not undo a leave
		s.AnsweredIn = max(s.AnsweredIn, answer.Catalog)
	}
	if answer.Last > s.LastNumber {
		s.giveUpBefore(answer)
	}
	s.LastNumber, s.LastTaken = max(s.LastNumber, answer.Last), answer.Last
	r := s.sent(number)
	if r == nil {
		return
	} else if answer.Outcome == request.Stale {
		r.Number = 0
		return
	}
	if join := s.joinBefore(r.Topic); join != nil && answer.Outcome != request.Refused {
		if number < join.Number && join.Number <= s.LastNumber { // another process has sent it meanwhile, so it may have undone r
			r.Number = 0
			return
		}
		join.giveWayTo(*r, answer.Outcome)
	}
	if r.Outcome, r.Reason, r.Rejected = answer.Outcome, answer.Reason, false; r.Outcome == request.Done {
		s.granted(*r, answer)
	}
}

// giveUpBefore ends the requests that are older than the archive's last, which this folder did not sign.
// Those that the daemon makes by itself go on, since it keeps them up to date.
func (s *State) giveUpBefore(answer request.Answer) {
	for i := range s.Requests {
		r := &s.Requests[i]
		if r.Outcome.Final() || r.AsOf > answer.Last || r.Topic == Trials || r.Topic == Address && !r.Fixed {
			continue
		}
		if r.Outcome, r.Reason, r.Rejected = request.Refused, overtaken, false; r.Topic == Join && s.Name == "" {
			s.Name, s.Fixed = answer.Name, r.Fixed // only a provider that has joined has a last request
		}
	}
}

func (s *State) granted(r Request, answer request.Answer) {
	if r.Change.URL != nil {
		s.URL, s.Fixed, s.URLIn = *r.Change.URL, r.Fixed, answer.Catalog
	}
	if r.Change.Leave != nil && !*r.Change.Leave {
		s.URLIn = answer.Catalog
		// A retired provider's new address is refused. It is now listed at its old one, so the daemon must not wait to ask again.
		s.Requests = slices.DeleteFunc(s.Requests, func(r Request) bool { return r.Topic == Address && !r.Fixed && r.Outcome == request.Refused })
	}
	if r.Change.Capacity != nil {
		s.Capacity = *r.Change.Capacity
	}
	if r.Topic == Join {
		s.Name, s.JoinedIn = answer.Name, answer.Catalog
		s.dropBeforeJoin(r.overrules)
	}
}
