package place

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
)

func TestThePoolPicksTheEmptiestProviderWithRoom(t *testing.T) {
	t.Parallel()
	r, providers := rand.New(rand.NewPCG(1, 1)), catalogtest.Providers(50)
	for i := range providers {
		providers[i].Capacity = 1 + r.Uint64N(20_000)
	}
	p := must(newPool(catalogtest.New(t, 4, providers, nil).Version, nil, nil))
	used, refused := make([]uint64, len(providers)), 0
	for range 5000 {
		size, want := 1+r.Uint64N(1<<r.IntN(13)), -1
		for i, provider := range providers {
			if used[i]+size <= provider.Capacity && (want < 0 || used[i] < used[want]) {
				want = i
			}
		}
		switch got := p.reserve(catalog.Item{Size: size}, nil, true); {
		case got == nil && want < 0:
			refused++
		case got == nil || int(got.ID) != want:
			t.Fatalf("%d bytes went to %v, want provider %d", size, got, want)
		case r.IntN(5) == 0:
			p.cancel(got.ID, size)
		default:
			used[want] += size
		}
	}
	if refused == 0 {
		t.Error("the providers never filled up")
	}
}
