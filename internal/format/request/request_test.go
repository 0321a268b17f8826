package request

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestNoRequestOpensUnderAKeyThatAnyoneCanSignFor(t *testing.T) {
	for _, key := range []keys.SignKey{{}, {1}, {31: 0x80}} {
		if _, err := (Signed[Request]{Key: key, Body: []byte("{}")}).Open(mesh.Hash{1}); err == nil {
			t.Errorf("a signature of zeros was accepted under key %x", key[:])
		}
	}
}
