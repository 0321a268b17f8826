package place

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A street has providers that each have a host of their own, and relays as well.
type street struct {
	members
	providers []catalog.Provider
}

func newStreet(providers int) *street {
	t := &street{members: members{owners: map[mesh.ProviderID]uint32{}, addresses: health.SharedAddresses{}}, providers: make([]catalog.Provider, providers)}
	for p := range mesh.ProviderID(providers) {
		t.listAtHostOf(p, p)
	}
	return t
}

func (t *street) listAtHostOf(p, host mesh.ProviderID) {
	address := relayed.Address{Key: keys.SignKey{byte(p)}, Direct: fmt.Sprintf("192.0.2.%d:%d", host, 7500+p), Relays: []string{"relay.invalid:1"}}
	t.providers[p] = catalog.Provider{ID: p, URL: address.String()}
}

func (t *street) giveOneStoreID(providers ...mesh.ProviderID) {
	for _, p := range providers {
		t.addresses[p] = providers
	}
}

func TestLiarsCannotMakeOtherProvidersOneHomeOrSplitTheirOwn(t *testing.T) {
	const honest, liars = 6, 8
	for seed := range uint64(200) {
		random, street := rand.New(rand.NewPCG(seed, 0)), newStreet(honest+liars)
		var order []mesh.ProviderID // a liar may have joined first
		for _, p := range random.Perm(honest + liars) {
			order = append(order, mesh.ProviderID(p))
		}
		for _, liar := range order[honest:] {
			street.owners[liar] = 1 + random.Uint32N(3)
			if victim := order[random.IntN(honest)]; random.IntN(3) > 0 {
				street.giveOneStoreID(append([]mesh.ProviderID{liar}, append(street.addresses[victim], victim)...)...)
			}
			if random.IntN(2) == 0 {
				street.listAtHostOf(liar, order[random.IntN(honest)])
			}
		}
		homes := street.homes(street.providers)
		for i, p := range order[:honest] {
			if homes.Shares(p, order[:i]) {
				t.Fatalf("seed %d: provider %d shares a home with one of %v: %v", seed, p, order[:i], homes)
			}
		}
		for p, owner := range street.owners {
			for q, other := range street.owners {
				if owner == other && homes.Of(p) != homes.Of(q) {
					t.Fatalf("seed %d: providers %d and %d have one owner and two homes", seed, p, q)
				}
			}
		}
	}
}

func TestProvidersOfOneStoreOrOneHostAreOneHome(t *testing.T) {
	street := newStreet(7)
	street.giveOneStoreID(0, 1, 2)
	street.listAtHostOf(4, 3)
	street.providers[5].URL = "http://192.0.2.3:80"
	if got := fmt.Sprint(street.homes(street.providers)); got != "[1 1 1 4 4 4 7]" {
		t.Errorf("the homes are %s", got)
	}
}
