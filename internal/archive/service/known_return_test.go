package service

import (
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A daemon keeps two relays in its URL even if one is dead, and no way of a retired provider counts as listed.
//
// Known issue (delay): A retired volunteer cannot return if one of its two relays has closed, although its other ways work.
// To avoid it: Suggest a further relay.
func TestKnownBugAClosedRelayBarsARetiredProvidersReturn(t *testing.T) {
	t.Parallel()
	var present sync.Map
	r, secret := newRig(t), meshtest.Key("attic")
	key := secret.Public().Sign
	present.Store(key, secret)
	url := relayed.Address{Key: key, Direct: newHome(t, &present), Relays: []string{newHome(t, &present), newHome(t, new(sync.Map))}}.String()
	l := r.service.newRequestLoop()
	l.meshID, l.DialBack = r.Genesis.ID(), r.How.Fetcher.HTTPClient()
	signed := must(request.Sign(secret, l.meshID, request.Request{Number: uint64(time.Now().UnixMilli()), Change: request.Change{URL: &url}}))
	unreached := func(retired bool) error {
		batch, _ := l.verify(t.Context(), []catalog.Provider{{Key: key, URL: url, Retired: retired}}, []reception.Received{{Request: signed}})
		return batch[0].Unreached
	}
	if err := unreached(false); err != nil {
		t.Fatal("the closed relay holds up a provider in service too:", err)
	}
	err := unreached(true)
	knownbug.Expect(t, err != nil, "its request for its old address waits for: %v", err)
}
