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

func TestOnlyAGrantCarriesTheRootOfItsChange(t *testing.T) {
	change := mesh.CatalogRef{Seq: 7, Root: mesh.Hash{1, 2}}
	granted, refused := Answer{Outcome: Done}, Answer{Outcome: Refused, Reason: "why"}
	granted.RestOn(change)
	refused.RestOn(change)
	if root := granted.CutRoot(); root != change.Root || granted != (Answer{Outcome: Done, Catalog: 7}) {
		t.Errorf("a grant gives %v, and is left as %+v", root, granted)
	}
	if root := refused.CutRoot(); root != (mesh.Hash{}) || refused.Reason != "why" {
		t.Errorf("a refusal gives %v, and is left as %+v", root, refused)
	}
}
