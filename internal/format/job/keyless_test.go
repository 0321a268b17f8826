package job

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestAProviderWithNoKeyHasSignedNothing(t *testing.T) {
	if (Record{}).VerifyProvider(mesh.Hash{}, keys.SignKey{}) {
		t.Error("a signature of zeros passed under a key of zeros")
	}
}
