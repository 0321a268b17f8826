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
	return Request{Topic: topic, Outcome: request.Done, Number: at, AsOf: at, Answered: Answered{By: key, In: change, Root: mesh.Hash{byte(change)}, At: at}}
}

// having returns Shown.Has for a chain that has, or lacks, the changes of some grants.
func having(has bool, granted ...Request) map[mesh.CatalogRef]bool {
	all := map[mesh.CatalogRef]bool{}
	for _, r := range granted {
		all[r.Answered.change()] = has
	}
	return all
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
		"adopted":                 {Shown{Change: 6, Until: lossTime, LastRequest: leave.Number, Has: having(true, join)}, nil},
		"both displaced":          {Shown{Change: 6, Until: early}, []Topic{Join, Leave}},
		"by a chain that is less": {Shown{Change: 5, Until: lossTime, LastRequest: join.Number}, []Topic{Leave}},
		"a later one":             {Shown{Change: 9, Until: lossTime, LastRequest: leave.Number + 1, Has: having(true, join, leave)}, nil},
		"not looked up yet":       {Shown{Change: 9, Until: lossTime, LastRequest: leave.Number + 1}, nil},
		"lost before a later one": {Shown{Change: 9, Until: lossTime, LastRequest: leave.Number + 1, Has: map[mesh.CatalogRef]bool{join.Answered.change(): true, leave.Answered.change(): false}}, []Topic{Leave}},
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

// The verdict's terms play no part, so it makes no difference what the operator has set since.
func TestOnlyTheChainSaysWhetherAGrantBeforeALaterOneStands(t *testing.T) {
	for _, topic := range []Topic{Payee, Capacity, Away, Jobs, Leave} {
		for _, stands := range []bool{true, false} {
			first, later := grantedBy(service, topic, 5, time.Hour), grantedBy(service, Trials, 7, 0)
			s := State{Name: "ann", Requests: []Request{first, later}}
			v := Shown{Change: 7, From: time.Unix(0, 0), Until: lossTime, LastRequest: later.Number}
			if got := s.InDoubt(v, lossTime); !slices.Equal(got, []mesh.CatalogRef{first.Answered.change()}) {
				t.Fatalf("it asks about %v", got)
			}
			v.Has = having(stands, first)
			if s.RepeatLost(v, lossTime); slices.Contains(repeated(s), topic) == stands || len(s.InDoubt(v, lossTime)) > 0 {
				t.Errorf("%s, stands: %t: it repeats %v, and still asks about %v", topic, stands, repeated(s), s.InDoubt(v, lossTime))
			}
		}
	}
}

func TestAGrantThatAVerdictHasHadIsNotRepeatedWithAnEarlierOne(t *testing.T) {
	payee := grantedBy(service, Payee, 5, time.Hour)
	s := State{Name: "ann", Requests: []Request{payee}}
	s.RepeatLost(Shown{Change: 5, From: time.Unix(0, 0), Until: lossTime, LastRequest: payee.Number}, lossTime)
	s.Requests = slices.Insert(s.Requests, 0, grantedBy(stolen, Away, 4, 2*time.Hour))
	if s.UndoneBy([]mesh.Undo{{After: 3, Change: 9, Keys: []keys.SignKey{stolen}}}, lossTime); !slices.Equal(repeated(s), []Topic{Away}) {
		t.Errorf("after the undo of an earlier grant, it repeats %v", repeated(s))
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
