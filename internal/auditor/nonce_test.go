package auditor

import (
	"bytes"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestOnlyAMeshOnOlderRulesHasNoncesThatTheLastReleaseNeeds(t *testing.T) {
	for rules, want := range map[uint64]bool{6: true, 7: false} {
		nonce := newNonce(&mesh.Charter{Params: mesh.Params{Rules: rules}})
		if bytes.HasSuffix(nonce[:], []byte("mark")) != want {
			t.Errorf("rules %d: %q", rules, nonce)
		}
	}
}
