package trial

import (
	"testing"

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
	if got := at(1, "home:1").Bytes; got != 3*DaemonBytes {
		t.Errorf("a read on three ways counts as %d bytes", got)
	}
}
