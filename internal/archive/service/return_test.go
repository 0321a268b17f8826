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
)

// A daemon keeps two relays in its URL even if one is dead.
func TestAClosedRelayBarsNoRetiredProvidersReturn(t *testing.T) {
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
	if err := unreached(true); err != nil {
		t.Errorf("its request for its old address waits for: %v", err)
	}
	open, closed := newHome(t, &present), newHome(t, new(sync.Map))
	for want, addresses := range map[bool][]relayed.Address{
		true:  {{Relays: []string{closed, open}}},
		false: {{Relays: []string{closed}}, {Direct: closed, Relays: []string{open}}},
	} {
		for _, a := range addresses {
			a.Key = key
			if err := l.checkWays(t.Context(), a.String(), key, []catalog.Provider{{Key: key, URL: a.String(), Retired: true}}); (err == nil) != want {
				t.Errorf("with %s closed, %v gives %v", closed, a, err)
			}
		}
	}
}
