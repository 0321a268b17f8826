package member

import (
	"net/netip"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
)

// resignAfter is the age at which a request gets a new number. The archive takes none that is a day old.
const resignAfter = time.Hour

// A Topic is what a request is about. A new request replaces the last one on its topic.
type Topic string

// The topics.
const (
	Join     Topic = "join"
	Address  Topic = "address"
	Capacity Topic = "capacity"
	Payee    Topic = "payee"
	Jobs     Topic = "jobs"
	Away     Topic = "away"
	Leave    Topic = "leave"
	Trials   Topic = "trials"
)

// State is a provider's record of its requests.
type State struct {
	// Reception is the URL that takes them.
	Reception string `json:"reception"`
	// Name is empty until the archive has let the provider join, which change JoinedIn of the catalog shows.
	Name     string `json:"name,omitempty"`
	JoinedIn uint64 `json:"joined_in,omitempty"`
	// URL is the last address that the archive granted. Fixed means that the user chose it, so the daemon asks for no other.
	URL   string `json:"url,omitempty"`
	Fixed bool   `json:"fixed,omitempty"`
	// URLIn is the change that shows the address.
	URLIn uint64 `json:"url_in,omitempty"`
	// Capacity is the last that the archive granted.
	Capacity uint64 `json:"capacity,omitempty"`
	// Network is where the reception last saw this machine.
	Network netip.Prefix `json:"network,omitzero"`
	// LastNumber is the highest that any request has had.
	LastNumber uint64 `json:"last_number"`
	// LastTaken is the highest that the archive says it has used up.
	LastTaken uint64 `json:"last_taken,omitempty"`
	// Requests has the last one on each topic, oldest first.
	Requests []Request `json:"requests"`
}

// A Request is a change that the provider wants, and what has become of it.
type Request struct {
	Topic  Topic          `json:"topic"`
	Change request.Change `json:"change"`
	// Fixed means that the user chose Change.URL.
	Fixed bool `json:"fixed,omitempty"`
	// Number is the one that it was last sent with, or 0.
	Number uint64 `json:"number,omitempty"`
	// Outcome is empty until the first try. Reason says why it waits, or was refused.
	Outcome request.Outcome `json:"outcome,omitempty"`
	Reason  string          `json:"reason,omitempty"`
	// Rejected means that the reception turned the last try away. Only the archive can refuse for good, so it is repeated.
	Rejected bool `json:"rejected,omitempty"`
}

// Last returns the request on a topic, or nil.
func (s *State) Last(topic Topic) *Request {
	if i := slices.IndexFunc(s.Requests, func(r Request) bool { return r.Topic == topic }); i >= 0 {
		return &s.Requests[i]
	}
	return nil
}

// Ask adds a request, in place of those that it overrules.
func (s *State) Ask(r Request) {
	s.Requests = slices.DeleteFunc(s.Requests, func(old Request) bool { return r.overrules(old.Topic) })
	// An older service never answers a request about trials, so that stays last, where it holds up no other.
	at := slices.IndexFunc(s.Requests, func(old Request) bool { return old.Topic == Trials })
	if at < 0 {
		at = len(s.Requests)
	}
	s.Requests = slices.Insert(s.Requests, at, r)
}

// WantTrialRate asks for a rate of trials, unless it is the last that was asked for. Zero only takes back the daemon's own request.
func (s *State) WantTrialRate(rate uint32) {
	var asked uint32
	if last := s.Last(Trials); last != nil && last.Change.TrialRate != nil {
		asked = *last.Change.TrialRate
	}
	if rate != asked {
		s.Ask(Request{Topic: Trials, Change: request.Change{TrialRate: &rate}})
	}
}

// overrules reports whether a request states a topic anew. A join states all, but for trials, and a payee or jobs that it leaves out.
func (r *Request) overrules(topic Topic) bool {
	if r.Topic != Join {
		return topic == r.Topic
	}
	return topic != Trials && (topic != Payee || r.Change.Payee != nil) && (topic != Jobs || r.Change.RunsJobs != nil)
}

// Leaving reports whether the archive has agreed to let the provider go.
func (s *State) Leaving() bool {
	r := s.Last(Leave)
	return r != nil && r.Outcome == request.Done && *r.Change.Leave
}

// MayReturnAfter reports whether a provider that a change shows retired unasked has been listed again since, or is asking for that.
func (s *State) MayReturnAfter(change uint64) bool {
	last := s.Last(Address)
	return !s.Leaving() && (change < s.URLIn || last != nil && !last.Outcome.Final())
}

// HasFixedURL reports whether the user has chosen the address that is listed, or that is being asked for.
func (s *State) HasFixedURL() bool {
	for _, r := range slices.Backward(s.Requests) {
		if !r.Outcome.Final() && (r.Topic == Join || r.Topic == Address) {
			return r.Fixed
		}
	}
	return s.Fixed
}

// UnfixURL lets the daemon choose the address again.
func (s *State) UnfixURL() {
	s.Fixed = false
	for i := range s.Requests {
		s.Requests[i].Fixed = false
	}
}

// foundAt asks for the address at which the daemon has found itself, unless that is asked for already or the user has chosen one.
func (s *State) foundAt(url string, now time.Time) {
	if join := s.Last(Join); join != nil && !join.Outcome.Final() {
		if !join.Fixed && (join.Change.URL == nil || *join.Change.URL != url) {
			join.Change.URL, join.Number = &url, 0
		}
		return
	}
	asked := s.URL
	switch last := s.Last(Address); {
	case last == nil:
	case !last.Outcome.Final():
		asked = *last.Change.URL
	case last.Outcome == request.Refused && *last.Change.URL == url && !last.isOld(now):
		return
	}
	if s.Name != "" && !s.HasFixedURL() && url != asked {
		s.Ask(Request{Topic: Address, Change: request.Change{URL: &url}})
	}
}

// seenIn asks for the same address again if a relayed daemon has changed its network.
// Its URL does not show that, and the archive keeps copies apart by where such requests come from.
func (s *State) seenIn(network netip.Prefix) {
	moved, last := s.Network.IsValid() && s.Network != network, s.Last(Address)
	s.Network = network
	if moved && s.URL != "" && relayed.OwnHost(s.URL) == "" && (last == nil || last.Outcome.Final()) {
		s.Ask(Request{Topic: Address, Change: request.Change{URL: new(s.URL)}, Fixed: s.Fixed})
	}
}

// ReceptionIn takes the reception's URL from a change of the catalog, unless an invitation may have given a newer one.
func (s *State) ReceptionIn(change uint64, url string) {
	if change >= s.JoinedIn {
		s.Reception = url
	}
}

// RetiredIn asks for the address again, when a change of the catalog shows the provider retired unasked. The
// archive then lists it again, if it was retired for being off. After a refusal it asks only once a day.
func (s *State) RetiredIn(change uint64, now time.Time) {
	switch last := s.Last(Address); {
	case change < s.URLIn:
	case last != nil && !last.Outcome.Final():
	case last != nil && last.Outcome == request.Refused && now.Sub(time.UnixMilli(int64(last.Number))) < 24*time.Hour:
	default:
		s.Ask(Request{Topic: Address, Change: request.Change{URL: new(s.URL)}, Fixed: s.Fixed})
	}
}

func (r *Request) isOld(now time.Time) bool {
	return now.Sub(time.UnixMilli(int64(r.Number))) > resignAfter
}

// ready reports whether a request is to be sent. A join waits for its address, and all others for the join.
func (s *State) ready(r Request) bool {
	if r.Topic == Join {
		return !r.Outcome.Final() && r.Change.URL != nil
	}
	return !r.Outcome.Final() && s.Name != ""
}

// number makes sure that a request has the highest number, since the archive takes no lower one.
func (s *State) number(r *Request, now time.Time) {
	if limit := uint64(now.Add(request.MaxSkew).UnixMilli()); s.LastNumber > limit && s.LastTaken <= limit { // the clock was ahead, and the archive took none of those
		s.LastNumber = s.LastTaken
	}
	if r.Number == 0 || r.Number != s.LastNumber || r.isOld(now) {
		s.LastNumber = max(s.LastNumber+1, uint64(now.UnixMilli()))
		r.Number = s.LastNumber
	}
}

// sent returns the request that was sent with a number, or nil if it has been replaced or sent again since.
func (s *State) sent(number uint64) *Request {
	if i := slices.IndexFunc(s.Requests, func(r Request) bool { return r.Number == number && !r.Outcome.Final() }); i >= 0 {
		return &s.Requests[i]
	}
	return nil
}

// answered records the archive's verified answer to the request with a number.
func (s *State) answered(number uint64, answer request.Answer) {
	s.LastNumber, s.LastTaken = max(s.LastNumber, answer.Last), answer.Last
	r := s.sent(number)
	if r == nil {
		return
	} else if answer.Outcome == request.Stale {
		r.Number = 0
		return
	}
	r.Outcome, r.Reason, r.Rejected = answer.Outcome, answer.Reason, false
	if r.Outcome == request.Done && r.Change.URL != nil {
		s.URL, s.Fixed, s.URLIn = *r.Change.URL, r.Fixed, answer.Catalog
	}
	if r.Outcome == request.Done && r.Change.Capacity != nil {
		s.Capacity = *r.Change.Capacity
	}
	if r.Outcome == request.Done && r.Topic == Join {
		s.Name, s.JoinedIn = answer.Name, answer.Catalog
	}
}
