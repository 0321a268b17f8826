package service

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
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
