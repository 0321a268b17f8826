package service

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
)

func TestOnlyTheWaysThatAreNewForAKeyMustAnswer(t *testing.T) {
	old := relayed.Address{Key: keys.SignKey{1}, Direct: "203.0.113.7:7500", Relays: []string{"down.example.org:7700"}}
	moved, listed := old, []catalog.Provider{{Key: old.Key, URL: old.String()}}
	moved.Direct = "198.51.100.1:7500"
	if got := newWays(moved.String(), old.Key, listed); len(got) != 1 || relayed.OwnHost(got[0]) != "198.51.100.1" {
		t.Errorf("a move dials %v", got)
	}
	if got := newWays(old.String(), keys.SignKey{2}, listed); len(got) != 2 {
		t.Errorf("a claim to another's address dials %v", got)
	}
}

func TestTheServiceChecksRequestsItselfAndAnswersOnlyWhatAQuorumHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	l := r.service.newRequestLoop()
	l.meshID, l.DialBack = r.Genesis.ID(), r.How.Fetcher.HTTPClient()
	from := func(name string, change request.Change) reception.Received {
		return reception.Received{Request: must(request.Sign(meshtest.Key(name), l.meshID, request.Request{Number: uint64(time.Now().UnixMilli()), Change: change}))}
	}
	forged := from("p0", request.Change{Leave: new(true)})
	forged.Request.Key = meshtest.Key("p3").Public().Sign
	batch, _ := l.verify(t.Context(), r.Version.Providers(), []reception.Received{
		forged,
		from("p0", request.Change{Capacity: new(uint64(1e9))}),
		from("p1", request.Change{URL: new(r.Version.Providers()[2].URL + "/elsewhere")}),
	})
	for _, down := range []bool{true, false} {
		for _, k := range r.keepers {
			k.Down.Store(down)
		}
		answers, err := l.enroll(t.Context(), must(l.Open()), batch)
		if (err != nil) != down || !down && (len(answers) != 2 || answers[0].Outcome != request.Done || answers[1].Outcome != request.Waiting) {
			t.Fatalf("with the auditors down (%t): %+v, %v", down, answers, err)
		}
	}
	if listed := must(r.keepers[0].Latest()).Providers(); listed[0].Capacity != 1e9 || listed[1] != r.Version.Providers()[1] || listed[3].Retired {
		t.Errorf("the auditors have %+v", listed)
	}
}

// newHome returns the address of a server that proves the keys of the providers in present.
func newHome(t *testing.T, present *sync.Map) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		target, _ := relayed.SplitPath(r.URL.Path)
		if secret, found := present.Load(target.Key); found {
			reach.Handler(secret.(*keys.Secret), reception.ProveKey(secret.(*keys.Secret))).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (r *rig) askToMove(secret *keys.Secret, address string, at time.Time) request.Outcome {
	l := r.service.newRequestLoop()
	l.meshID, l.DialBack = r.Genesis.ID(), r.How.Fetcher.HTTPClient()
	change := request.Change{URL: new(relayed.Address{Key: secret.Public().Sign, Direct: address}.String())}
	signed := must(request.Sign(secret, l.meshID, request.Request{Number: uint64(at.UnixMilli()), Change: change}))
	batch, _ := l.verify(r.T.Context(), must(l.Open()).Version.Providers(), []reception.Received{{Request: signed}})
	return must(l.enroll(r.T.Context(), must(l.Open()), batch))[0].Outcome
}

func TestAProviderGetsAnothersAddressOnlyOnceItAnswersThereAlone(t *testing.T) {
	t.Parallel()
	var present sync.Map
	r, home, now := newRig(t), newHome(t, &present), time.Now()
	ann, bob := meshtest.Key("p0"), meshtest.Key("p1")
	for i, step := range []struct {
		present []*keys.Secret
		asks    *keys.Secret
		want    request.Outcome
	}{
		{[]*keys.Secret{ann}, ann, request.Done},
		{[]*keys.Secret{ann}, bob, request.Refused},
		{[]*keys.Secret{ann, bob}, bob, request.Refused},
		{nil, bob, request.Waiting},
		{[]*keys.Secret{bob}, bob, request.Done},
	} {
		present.Clear()
		for _, secret := range step.present {
			present.Store(secret.Public().Sign, secret)
		}
		if got := r.askToMove(step.asks, home, now.Add(time.Duration(i)*time.Second)); got != step.want {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
	}
}

func TestAnIdleProviderIsRetiredOnlyIfItDoesNotAnswer(t *testing.T) {
	t.Parallel()
	var present sync.Map
	r, home := newRig(t), newHome(t, &present)
	for _, p := range r.Version.Providers() {
		present.Store(p.Key, meshtest.Key(p.Name))
		if _, holds := r.Item(r.item).Holder(p.ID); !holds {
			r.askToMove(meshtest.Key(p.Name), home, time.Now())
		}
	}
	for _, want := range []int{1, 0} {
		a := must(r.service.Open())
		a.Now = func() time.Time { return time.Now().AddDate(0, 1, 0) }
		must(0, r.service.retireVanished(t.Context(), a))
		if idle := must(must(enroll.Open(a.Version, a.Secret)).Idle(a.Now())); len(idle) != want {
			t.Errorf("%d idle providers are in service, want %d", len(idle), want)
		}
		present.Clear()
	}
}

func TestAPayeeWaitsForTheEpochThatTheAuditorsHaveBegun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s, ahead := r.service, time.Until(r.service.schedule.Start(100).Add(r.service.schedule.EpochLength()/2))
	for _, k := range r.keepers {
		k.Ahead.Store(int64(ahead))
	}
	begun, _, _ := s.schedule.At(time.Now().Add(ahead))
	q := enroll.Asked{Key: meshtest.Key("p0").Public().Sign}
	q.Number, q.Payee = uint64(time.Now().UnixMilli()), new("thief")
	for _, judged := range []uint64{uint64(begun) - 2, uint64(begun) - 1} {
		s.metrics.epoch.Store(judged)
		if got := must(s.enroll(t.Context(), must(s.Open()), []enroll.Asked{q}))[0]; got.Outcome != request.Waiting {
			t.Fatalf("asked for in epoch %d, it is %s after the verdict of %d", begun, got.Outcome, judged)
		}
	}
}

func TestAClockThatIsSlowByUnderAMinuteDoesNotShortenAPayeesWait(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, k := range r.keepers {
		k.Ahead.Store(int64(59 * time.Second))
	}
	q := enroll.Asked{Key: meshtest.Key("p0").Public().Sign}
	q.Number, q.Payee = uint64(time.Now().UnixMilli()), new("thief")
	a, byAuditors := must(r.service.Open()), time.Now().Add(59*time.Second)
	must(r.service.enroll(t.Context(), a, []enroll.Asked{q}))
	waiting := enroll.ReadApprovals(a)
	if len(waiting) != 1 {
		t.Fatalf("these wait: %v", waiting)
	}
	for _, listed := range waiting {
		if listed.FirstAsked.Before(byAuditors) {
			t.Errorf("the request is dated %v early, which can be in the epoch before", byAuditors.Sub(listed.FirstAsked))
		}
	}
}

func TestAnAnswerRestsOnNoChangeThatIsScheduled(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must(0, r.SetParams(map[string]uint64{"cheat_epochs": 5}, r.Earliest()+5000))
	must(0, r.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = 1e9 }))
	answers := make([]request.Answer, 1)
	must(r.service.newRequestLoop().signAnswers(r.Archive, answers, make([]mesh.Hash, 1)))
	if change := must(r.Store.Header(answers[0].Catalog)); change.NotBefore > r.Earliest() || change.ProviderBytes == 0 {
		t.Errorf("the answer names change %d of %d, which is for epoch %d", change.Seq, r.Version.Ref().Seq, change.NotBefore)
	}
}
