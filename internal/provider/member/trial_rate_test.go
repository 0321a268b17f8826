package member

import "testing"

func TestARateOfTrialsIsAskedForOnceAndHoldsUpNoOtherRequest(t *testing.T) {
	var s State
	if s.WantTrialRate(0); len(s.Requests) != 1 {
		t.Fatal("it keeps the low rate that it got when it joined")
	}
	s.WantTrialRate(3)
	s.Last(Trials).Number = 7
	s.Ask(Request{Topic: Address})
	if s.WantTrialRate(3); len(s.Requests) != 2 || s.Requests[0].Topic != Address || s.Requests[1].Number != 7 {
		t.Errorf("the requests are %+v", s.Requests)
	}
	if s.WantTrialRate(0); *s.Last(Trials).Change.TrialRate != 0 {
		t.Error("it does not take its rate back")
	}
}
