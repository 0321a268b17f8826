package member

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestABackupRepeatsNoRequestThatWasOverruled(t *testing.T) {
	backup, asked := State{Name: "ann"}, time.Unix(1e9, 0)
	backup.Ask(Request{Topic: Payee, Change: request.Change{Payee: new("mistyped")}})
	old := backup.Last(Payee)
	backup.number(old, asked)
	correction := old.Number + 60_000 // signed after the backup was made
	backup.answered(old.Number, request.Answer{Outcome: request.Stale, Last: correction})
	if backup.number(old, asked.Add(10*time.Minute)); backup.ready(*old) && old.Number > correction {
		t.Error("the mistyped payee is asked for again, under a number that the archive takes")
	}
}

func TestARestoredRequestIsGrantedUnlessALaterOneWas(t *testing.T) {
	for _, topic := range []Topic{Join, Capacity} {
		for _, age := range []time.Duration{time.Minute, 2 * time.Hour, 72 * time.Hour} {
			for _, want := range []uint64{1, 2} {
				folder := must(Create(t.TempDir(), genesis, nil))
				synctest.Test(t, func(t *testing.T) {
					archive := &faultyArchive{meshID: genesis.ID()}
					sender := Sender{folder, &http.Client{Transport: archive}, func(context.Context) *mesh.Charter { return genesis.Charter }}
					ask := func(topic Topic, capacity uint64) {
						must(folder.Update(func(s *State) {
							s.Reception = "http://reception"
							s.Ask(Request{Topic: topic, Change: request.Change{URL: new("http://home"), Capacity: &capacity}})
						}))
						time.Sleep(time.Minute)
					}
					if ask(Join, 9); topic != Join {
						must(0, sender.SendAll(t.Context()))
					}
					ask(topic, 1)
					backup := must(os.ReadFile(folder.Path(stateFile)))
					if want == 2 {
						ask(Capacity, 2)
						must(0, sender.SendAll(t.Context()))
					}
					time.Sleep(age)
					must(0, os.WriteFile(folder.Path(stateFile), backup, 0o600))
					for range 3 {
						must(0, sender.SendAll(t.Context()))
					}
					if state := must(folder.State()); archive.capacity != want || state.Name != "ann" || !state.Last(topic).Outcome.Final() {
						t.Errorf("%s, after %v: the archive has %d, want %d; the folder has %+v", topic, age, archive.capacity, want, state)
					}
				})
			}
		}
	}
}

func TestAWaitingRequestGetsANewNumberBeforeItsOldOneRunsOut(t *testing.T) {
	s, now := State{Name: "ann"}, time.Unix(1e9, 0)
	s.Ask(Request{Topic: Payee, Change: request.Change{Payee: new("bob")}})
	s.number(s.Last(Payee), now)
	now = now.Add(2 * request.MaxSkew)
	s.answeredAt(now, s.LastNumber, request.Answer{Outcome: request.Waiting})
	if s.number(s.Last(Payee), now); s.Last(Payee).Number != millis(now) {
		t.Errorf("it has %+v", s.Requests)
	}
}

func TestAnAbsenceThatIsSentLateIsNotLengthened(t *testing.T) {
	asked := time.Unix(1e9, 0)
	r := Request{Number: millis(asked), Change: request.Change{AwayUntil: new(asked.Add(8 * time.Hour))}}
	if length := r.message(asked.Add(5 * time.Hour)).AwayUntil.Sub(asked); length != 3*time.Hour {
		t.Errorf("the archive is asked to wait for %v more", length)
	}
}

func TestAJoinDeletesUnansweredRequestsOnlyIfItIsGranted(t *testing.T) {
	for _, outcome := range []request.Outcome{request.Refused, request.Done} {
		s, leave := State{Name: "ann"}, Request{Topic: Leave, Change: request.Change{Leave: new(true)}}
		s.Ask(leave)
		s.Ask(Request{Topic: Join, Change: request.Change{Join: &request.Join{Name: "other"}}})
		if s.number(s.Last(Join), time.Unix(1e9, 0)); s.ready(leave) {
			t.Error("it asks to leave while it joins")
		}
		s.answered(s.LastNumber, request.Answer{Outcome: outcome, Name: "ann"})
		if kept := s.Last(Leave) != nil && s.ready(*s.Last(Leave)); kept != (outcome == request.Refused) {
			t.Errorf("after a join that is %s, it has %+v", outcome, s.Requests)
		}
	}
}

func TestAVolunteerComparesNoChangesOfTwoChains(t *testing.T) {
	began := genesis.Schedule.Start(genesis.Schedule.First)
	again := meshtest.New(4).Genesis
	again.Schedule.StartMillis += time.Hour.Milliseconds()
	for _, upgraded := range []bool{true, false} {
		folder := must(Create(t.TempDir(), genesis, nil))
		must(0, os.WriteFile(folder.Path(stateFile), must(json.Marshal(State{
			Name: "ann", JoinedIn: 60, URLIn: 60, Reception: "http://old.example.org",
			Requests: []Request{{Topic: Join, Number: millis(began) + 1, Outcome: request.Done}},
		})), 0o600))
		follow := func(s *State) { s.ReceptionIn(5, "http://new.example.org") }
		if upgraded && must(folder.Update(follow)).Reception != "http://old.example.org" {
			t.Error("it follows a change from before it joined")
		}
		folder.Genesis = again
		if s := must(folder.Update(follow)); s.Reception == "http://old.example.org" || s.MayReturnAfter(5) {
			t.Errorf("change 5 of the new chain counts as older than change 60 of the old (upgraded before: %t)", upgraded)
		}
	}
}

func TestAProviderThatTakesBackItsLeaveDoesNotCountAsGone(t *testing.T) {
	s := State{Name: "ann", URLIn: 2}
	s.Ask(Request{Topic: Leave, Change: request.Change{Leave: new(false)}})
	s.number(s.Last(Leave), time.Now())
	asking := s.MayReturnAfter(5)
	if s.answered(s.LastNumber, request.Answer{Outcome: request.Done, Catalog: 6}); !asking || !s.MayReturnAfter(5) || s.MayReturnAfter(6) {
		t.Errorf("while it asks: %v; by the old verdict: %v; by a later one: %v", asking, s.MayReturnAfter(5), s.MayReturnAfter(6))
	}
}

func TestALeaveCountsOnlyFromTheChangeThatGrantedIt(t *testing.T) {
	s := State{Name: "ann", URL: "http://ann.example.org", URLIn: 2}
	for _, leave := range []bool{false, true} { // the answer to the first is lost
		s.Ask(Request{Topic: Leave, Change: request.Change{Leave: &leave}})
		s.number(s.Last(Leave), time.Now())
	}
	s.answered(s.LastNumber, request.Answer{Outcome: request.Done, Catalog: 8})
	s.foundAt("http://moved.example.org", time.Now())
	s.number(s.Last(Address), time.Now())
	s.answered(s.LastNumber, request.Answer{Outcome: request.Refused, Catalog: 9})
	if !s.MayReturnAfter(7) || s.MayReturnAfter(8) {
		t.Errorf("by the change before: %v; by that change: %v", s.MayReturnAfter(7), s.MayReturnAfter(8))
	}
}

// The archive refuses a new address from a retired provider, and a cancelled leave lists it at its old one.
func TestADaemonThatMovedWhileRetiredAsksForItsAddressOnceItsLeaveIsCancelled(t *testing.T) {
	s, now := State{Name: "ann", URL: "http://203.0.113.7"}, time.Unix(1e9, 0)
	answer := func(topic Topic, outcome request.Outcome) {
		s.number(s.Last(topic), now)
		s.answered(s.LastNumber, request.Answer{Outcome: outcome})
	}
	asks := func() bool { s.foundAt("http://198.51.100.7", now); return s.ready(*s.Last(Address)) }
	asks()
	answer(Address, request.Refused)
	for _, leave := range []bool{true, false} {
		s.Ask(Request{Topic: Leave, Change: request.Change{Leave: &leave}})
		if answer(Leave, request.Done); asks() == leave {
			t.Errorf("after a granted leave=%v it has %+v", leave, s.Requests)
		}
	}
}
