package member

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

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
	// Mesh is the one whose changes JoinedIn, URLIn and AnsweredIn count.
	Mesh mesh.Hash `json:"mesh,omitzero"`
	// Name is empty until the archive has let the provider join, which change JoinedIn of the catalog shows.
	Name     string `json:"name,omitempty"`
	JoinedIn uint64 `json:"joined_in,omitempty"`
	// URL is the last address that the archive granted. Fixed means that the user chose it, so the daemon asks for no other.
	URL   string `json:"url,omitempty"`
	Fixed bool   `json:"fixed,omitempty"`
	// URLIn is the change that shows the provider in service at that address.
	URLIn uint64 `json:"url_in,omitempty"`
	// AnsweredIn is a change that shows the effect of every request that may have listed the provider again, even if its answer was lost.
	AnsweredIn uint64 `json:"answered_in,omitempty"`
	// LastUndo is the newest change that has undone a theft, and after which the daemon has repeated its requests.
	LastUndo uint64 `json:"last_undo,omitempty"`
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
	// AsOf is when it was last known to be the provider's wish, in Unix milliseconds: when it was made, or the archive last answered it.
	AsOf uint64 `json:"as_of,omitempty"`
	// Outcome is empty until the first try. Reason says why it waits, or was refused.
	Outcome request.Outcome `json:"outcome,omitempty"`
	Reason  string          `json:"reason,omitempty"`
	// Rejected means that the reception turned the last try away. Only the archive can refuse for good, so it is repeated.
	Rejected bool `json:"rejected,omitempty"`
	// Answered is about the archive's last answer. Earlier releases kept none.
	Answered Answered `json:"answered,omitzero"`
}

// Last returns the request on a topic. It returns nil if there is none, or while a later join that overrules it is under way.
func (s *State) Last(topic Topic) *Request {
	for i, r := range slices.Backward(s.Requests) {
		if r.Topic == topic {
			return &s.Requests[i]
		} else if r.overrules(topic) && !r.Outcome.Final() && !r.Rejected {
			break
		}
	}
	return nil
}

// dropBeforeJoin deletes the requests on some topics, if they are older than the join.
func (s *State) dropBeforeJoin(topics func(Topic) bool) {
	at := slices.IndexFunc(s.Requests, func(r Request) bool { return r.Topic == Join })
	s.Requests = append(slices.DeleteFunc(s.Requests[:at], func(r Request) bool { return topics(r.Topic) }), s.Requests[at:]...)
}

// Ask adds a request, in place of the last on its topic. A join replaces those on other topics only once it is granted.
func (s *State) Ask(r Request) {
	if join := s.Last(Join); r.Topic == Join && join != nil && !join.Outcome.Final() && !join.Rejected { // that one may have been granted
		s.dropBeforeJoin(func(topic Topic) bool { return join.overrules(topic) && !r.overrules(topic) })
	}
	s.Requests = slices.DeleteFunc(s.Requests, func(old Request) bool { return old.Topic == r.Topic })
	// An older service never answers a request about trials, so that stays last, where it holds up no other.
	at := slices.IndexFunc(s.Requests, func(old Request) bool { return old.Topic == Trials })
	if at < 0 {
		at = len(s.Requests)
	}
	s.Requests = slices.Insert(s.Requests, at, r)
}

// WantTrialRate asks for a rate of trials, unless it is the last that was asked for.
// Zero takes back the daemon's own request, or the low rate that it got when it joined.
func (s *State) WantTrialRate(rate uint32) {
	if last := s.Last(Trials); last == nil || last.Change.TrialRate == nil || *last.Change.TrialRate != rate {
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

// MayReturnAfter reports whether a provider that a change shows retired may have been listed again since, or is asking for that.
func (s *State) MayReturnAfter(change uint64) bool {
	undecided := func(r Request) bool {
		// A request to leave may have replaced one to stay, which was granted.
		return !r.Outcome.Final() && (r.Topic == Join || r.Topic == Leave || r.Topic == Address && !s.Leaving())
	}
	return change < max(s.JoinedIn, s.URLIn, s.AnsweredIn) || slices.ContainsFunc(s.Requests, undecided)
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

// inMesh forgets the numbers of another mesh's changes, since an archive that starts again counts from 1.
func (s *State) inMesh(id mesh.Hash, began time.Time) {
	isOwn := func(shown *Request) bool {
		if s.Mesh == (mesh.Hash{}) && shown != nil { // an earlier release named no mesh
			return shown.Number >= millis(began)
		}
		return s.Mesh == id
	}
	if !isOwn(s.Last(Join)) {
		s.JoinedIn = 0
	}
	if !isOwn(cmp.Or(s.Last(Address), s.Last(Join))) {
		s.URLIn = 0
	}
	if s.Mesh != id {
		s.Mesh, s.AnsweredIn, s.LastUndo = id, 0, 0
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

// ready reports whether a request is to be sent. A join waits for its address, and all others for the join.
func (s *State) ready(r Request) bool {
	if r.Topic == Join {
		return !r.Outcome.Final() && r.Change.URL != nil
	}
	return !r.Outcome.Final() && s.Name != "" && s.Last(r.Topic) != nil
}
