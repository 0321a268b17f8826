package member

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

var (
	lossTime        = time.Unix(2e9, 0)
	service, stolen = keys.SignKey{1}, keys.SignKey{2}
)

func grantedBy(key keys.SignKey, topic Topic, change uint64, ago time.Duration) Request {
	at := millis(lossTime.Add(-ago))
	return Request{Topic: topic, Outcome: request.Done, Number: at, AsOf: at, Answered: Answered{By: key, In: change, At: at}}
}

func repeated(s State) (topics []Topic) {
	for _, r := range s.Requests {
		if !r.Outcome.Final() {
			topics = append(topics, r.Topic)
		}
	}
	return topics
}

func TestAGrantThatAVerdictLacksIsRepeated(t *testing.T) {
	join, leave := grantedBy(service, Join, 5, 2*time.Hour), grantedBy(service, Leave, 6, time.Hour)
	leave.Change.Leave = new(true)
	early := lossTime.Add(-3 * time.Hour)
	for name, c := range map[string]struct {
		shown Shown
		want  []Topic
	}{
		"not adopted yet":         {Shown{Change: 4, Until: early}, nil},
		"adopted":                 {Shown{Change: 6, Until: lossTime, LastRequest: leave.Number}, nil},
		"both displaced":          {Shown{Change: 6, Until: early}, []Topic{Join, Leave}},
		"by a chain that is less": {Shown{Change: 5, Until: lossTime, LastRequest: join.Number}, []Topic{Leave}},
		"a later one from a copy": {Shown{Change: 9, Until: lossTime, LastRequest: leave.Number + 1, Fresh: lossTime}, nil},
		"a later one of its own":  {Shown{Change: 9, Until: lossTime, LastRequest: leave.Number + 1, Fresh: early, Leaving: true}, nil},
		"lost before a later one": {Shown{Change: 9, Until: lossTime, LastRequest: leave.Number + 1, Fresh: early}, []Topic{Leave}},
		"in another mesh":         {Shown{Change: 9, From: lossTime, Until: lossTime}, nil},
	} {
		s := State{Name: "ann", Requests: []Request{join, leave}}
		if c.shown.From.IsZero() {
			c.shown.From = time.Unix(0, 0)
		}
		if s.RepeatLost(c.shown, lossTime); !slices.Equal(repeated(s), c.want) {
			t.Errorf("%s: it repeats %v, want %v", name, repeated(s), c.want)
		}
	}
}

func TestOnlyWhatAStolenKeyGrantedIsRepeatedAfterAnUndoAndOnlyOnce(t *testing.T) {
	undone := []mesh.Undo{{After: 4, Change: 9, Keys: []keys.SignKey{stolen}}}
	earlierRelease := Request{Topic: Address, Outcome: request.Done, Number: millis(lossTime)}
	for name, c := range map[string]struct {
		requests []Request
		want     []Topic
	}{
		"a join, and what followed": {[]Request{grantedBy(stolen, Join, 5, time.Hour), grantedBy(service, Payee, 6, 0)}, []Topic{Join, Payee}},
		"by another key":            {[]Request{grantedBy(service, Payee, 6, 0)}, nil},
		"before the theft":          {[]Request{grantedBy(stolen, Payee, 4, 0)}, nil},
		"long ago":                  {[]Request{grantedBy(stolen, Capacity, 5, 2*lossReach)}, nil},
		"by an unknown key":         {[]Request{earlierRelease}, []Topic{Address}},
	} {
		s := State{Name: "ann", JoinedIn: 5, Requests: slices.Clone(c.requests)}
		if s.UndoneBy(undone, lossTime); !slices.Equal(repeated(s), c.want) {
			t.Errorf("%s: it repeats %v, want %v", name, repeated(s), c.want)
		}
		s.Requests = c.requests
		if s.UndoneBy(undone, lossTime); repeated(s) != nil {
			t.Errorf("%s: it repeats %v twice", name, repeated(s))
		}
	}
}

// payeeThenCapacity returns a state with those two grants, and a verdict that has both and lists a payee.
func payeeThenCapacity(listed string) (State, Shown) {
	payee, capacity, began := grantedBy(service, Payee, 5, time.Hour), grantedBy(service, Capacity, 7, 0), time.Unix(0, 0)
	payee.Change.Payee = new("ann")
	return State{Name: "ann", Requests: []Request{payee, capacity}},
		Shown{Change: 7, From: began, Until: lossTime, Fresh: began, LastRequest: capacity.Number, Payee: listed}
}

func TestAPayeeThatTheArchiveHasOverruledIsNotAskedForAgain(t *testing.T) {
	s, edited := payeeThenCapacity("the operator's")
	first := edited
	first.Change, first.LastRequest, first.Payee = 5, s.Requests[0].Number, "ann"
	s.RepeatLost(first, lossTime)
	if s.RepeatLost(edited, lossTime); repeated(s) != nil {
		t.Errorf("after a verdict had the grant, it repeats %v", repeated(s))
	}
	s.Requests = slices.Insert(s.Requests, 0, grantedBy(stolen, Away, 4, 2*time.Hour))
	if s.UndoneBy([]mesh.Undo{{After: 3, Change: 9, Keys: []keys.SignKey{stolen}}}, lossTime); !slices.Equal(repeated(s), []Topic{Away}) {
		t.Errorf("after the undo of an earlier grant, it repeats %v", repeated(s))
	}

	s, _ = payeeThenCapacity("")
	for _, edited.NewPayee = range []bool{true, false} {
		if s.RepeatLost(edited, lossTime); repeated(s) != nil {
			t.Errorf("when one verdict has the grant and the edit, it repeats %v", repeated(s))
		}
	}
	s, lost := payeeThenCapacity("the old one")
	if s.RepeatLost(lost, lossTime); !slices.Equal(repeated(s), []Topic{Payee}) {
		t.Errorf("when the payee has never changed, it repeats %v", repeated(s))
	}
}

func TestARepeatFromABackupGivesWayToALaterRequest(t *testing.T) {
	ann := grantedBy(stolen, Payee, 5, time.Hour)
	s, bob := State{Name: "ann", LastNumber: ann.Number, Requests: []Request{ann}}, ann.Number+1000
	s.UndoneBy([]mesh.Undo{{After: 4, Change: 9, Keys: []keys.SignKey{stolen}}}, lossTime)
	s.date(lossTime)
	r := s.Last(Payee)
	if s.number(r, lossTime); r.Number >= bob {
		t.Fatalf("it is numbered %d, which would undo request %d", r.Number, bob)
	}
	if s.answeredAt(lossTime, r.Number, request.Answer{Outcome: request.Stale, Last: bob}); r.Outcome != request.Refused {
		t.Errorf("the request is %+v", r)
	}
}

// The catalog has only the number of a provider's last request, and a verdict has no capacity to compare.
//
// Known issue (harm): A volunteer's granted request stays lost, while `provider status` calls it done, if its change is set aside and the archive grants
// the same provider's next request within about two epochs. A daemon that runs throughout notices that for a payee or a leave, and not for a capacity, an absence or jobs.
// To avoid it: Run `provider set` again.
func TestKnownBugALaterGrantHidesALostCapacity(t *testing.T) {
	lost, later := grantedBy(service, Capacity, 5, time.Hour), grantedBy(service, Trials, 5, 0)
	lost.Change.Capacity = new(uint64(1000))
	s, began := State{Name: "ann", Requests: []Request{lost, later}}, time.Unix(0, 0)
	if s.RepeatLost(Shown{Change: 5, From: began, Until: lossTime, LastRequest: later.Number, Fresh: began}, lossTime); repeated(s) == nil {
		t.Skip("the capacity is not asked for again")
	}
	t.Fatal("the bug is gone")
}

// A verdict then looks just as it does when the grant was set aside.
//
// Known issue (harm): A daemon asks for its new payee once more, and the service grants that, if three things happen between two verdicts: the archive grants the payee,
// the operator sets the earlier payee again, and the archive grants another request of that provider.
// To avoid it: Wait until a verdict shows the new payee before you set the earlier one again.
func TestKnownBugAPayeeThatIsPutBackAtOnceLooksLost(t *testing.T) {
	s, putBack := payeeThenCapacity("the old one")
	if s.RepeatLost(putBack, lossTime); repeated(s) != nil {
		t.Skip("the payee is asked for again")
	}
	t.Fatal("the bug is gone")
}
