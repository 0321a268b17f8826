package member

import (
	"reflect"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
)

// rejoining returns a member whose repeated join waits, and a function that numbers its request on a topic for sending.
func rejoining() (s *State, send func(Topic) uint64) {
	s = &State{Name: "ann"}
	send = func(topic Topic) uint64 {
		s.number(s.Last(topic), time.Unix(1e9, 0))
		return s.LastNumber
	}
	s.Ask(Request{Topic: Join, Change: request.Change{Join: new(request.Join), URL: new("http://old"), Capacity: new(uint64(1)), Payee: new("old"), RunsJobs: new(true)}})
	s.answered(send(Join), request.Answer{Outcome: request.Waiting})
	return s, send
}

func TestAWaitingJoinUndoesNoLaterRequest(t *testing.T) {
	until := time.Unix(2e9, 0)
	s, send := rejoining()
	for topic, change := range map[Topic]request.Change{
		Address: {URL: new("http://new")}, Capacity: {Capacity: new(uint64(2))}, Payee: {Payee: new("new")}, Jobs: {RunsJobs: new(false)}, Away: {AwayUntil: &until},
	} {
		s.Ask(Request{Topic: topic, Change: change, Fixed: topic == Address})
		s.answered(send(topic), request.Answer{Outcome: request.Done})
	}
	s.Ask(Request{Topic: Capacity, Change: request.Change{Capacity: new(uint64)}})
	s.answered(send(Capacity), request.Answer{Outcome: request.Refused})
	want := request.Change{Join: new(request.Join), URL: new("http://new"), Capacity: new(uint64(2)), AwayUntil: &until}
	if join := s.Last(Join); !reflect.DeepEqual(join.Change, want) || !join.Fixed || !s.ready(*join) {
		t.Errorf("the join asks for: %v", join.Change)
	}
	s.Ask(Request{Topic: Leave, Change: request.Change{Leave: new(true)}})
	if s.answered(send(Leave), request.Answer{Outcome: request.Done}); s.ready(*s.Last(Join)) || !s.Leaving() {
		t.Errorf("after a leave, it has %+v", s.Requests)
	}
}

// The archive lets only one payee wait for a key, so two would begin each other's wait again for ever.
func TestAWaitingJoinDoesNotCompeteWithALaterPayee(t *testing.T) {
	s, send := rejoining()
	s.Ask(Request{Topic: Payee, Change: request.Change{Payee: new("new")}})
	if s.answered(send(Payee), request.Answer{Outcome: request.Waiting}); s.Last(Join).Change.Payee != nil {
		t.Errorf("the join asks for: %v", s.Last(Join).Change)
	}
}

func TestARequestIsRepeatedIfAnEarlierJoinWasSentBeforeItsAnswerCame(t *testing.T) {
	s, send := rejoining()
	s.Ask(Request{Topic: Leave, Change: request.Change{Leave: new(true)}})
	byCommand, byDaemon := send(Leave), send(Join)
	s.answered(byDaemon, request.Answer{Outcome: request.Done, Name: "ann"})
	if s.answered(byCommand, request.Answer{Outcome: request.Done}); !s.ready(*s.Last(Leave)) {
		t.Errorf("it has %+v", s.Requests)
	}
}
