package trial

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestARelayIsNobodysHomeAndEachWayCountsTowardsTheCap(t *testing.T) {
	at := func(key byte, direct string) Provider {
		return At(&catalog.Provider{URL: relayed.Address{Key: keys.SignKey{key}, Direct: direct, Relays: []string{"a:1", "b:1"}}.String()})
	}
	if at(1, "").Home == at(2, "").Home || at(1, "home:1").Home != At(&catalog.Provider{URL: "http://home:2"}).Home {
		t.Error("providers share a home by their relay, or not by their own host")
	}
	r := newRig(1, 300, 1)
	for r.confirm(bulletin.Flaky); len(r.reads) == 0; {
		r.step()
	}
	from := r.elapsed
	for r.Charge(0, 2); len(r.reads) == 1; {
		r.step()
	}
	if waited := r.elapsed - from; waited < 3*r.gap(r.terms.Providers[0]) {
		t.Errorf("after a read on three ways, the next came in %v", waited)
	}
}
