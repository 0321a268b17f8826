package invitation

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var expires = time.Unix(2_000_000_000, 0)

func issued() *Invitation {
	return Issue(meshtest.Key("archive"), mesh.Hash{1}, "http://join.example.org:7700", expires)
}

func TestAWrappedInvitationIsReadAndADamagedOneIsNot(t *testing.T) {
	inv := issued()
	text := inv.Text()
	if got, err := Parse(" " + text[:70] + "\r\n" + text[70:] + "\n"); err != nil || *got != *inv {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range text {
		typo := []byte(text)
		typo[i] ^= 1
		for _, damaged := range []string{text[:i], string(typo), text + "A"} {
			if _, err := Parse(damaged); err == nil {
				t.Fatalf("%q was read", damaged)
			}
		}
	}
}

func TestAPassHoldsForOneProviderOfOneArchiveUntilItExpires(t *testing.T) {
	key := func(name string) []byte { k := meshtest.Key(name).Public().Sign; return k[:] }
	archive, attic, other := key("archive"), key("attic"), key("other")
	pass := issued().Pass([32]byte(attic))
	if err := CheckPass(pass, archive, attic, expires); err != nil {
		t.Fatal(err)
	}
	for what, err := range map[string]error{
		"for another provider": CheckPass(pass, archive, other, expires),
		"for another archive":  CheckPass(pass, other, attic, expires),
		"after it expired":     CheckPass(pass, archive, attic, expires.Add(time.Second)),
	} {
		if err == nil {
			t.Errorf("the pass held %s", what)
		}
	}
	for i := range pass {
		pass[i] ^= 1
		if CheckPass(pass, archive, attic, time.Time{}) == nil {
			t.Errorf("the pass held with byte %d changed", i)
		}
		pass[i] ^= 1
	}
}

func FuzzParse(f *testing.F) {
	f.Add(issued().Text())
	f.Fuzz(func(t *testing.T, text string) {
		if inv, err := Parse(text); err == nil {
			if again, err := Parse(inv.Text()); err != nil || *again != *inv {
				t.Fatalf("%q does not survive being written: %v", text, err)
			}
		}
	})
}
