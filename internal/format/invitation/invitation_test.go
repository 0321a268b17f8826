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

func TestAPassHoldsForOneProviderOfOneArchive(t *testing.T) {
	archive, attic, other := meshtest.Key("archive").Public().Sign, meshtest.Key("attic").Public().Sign, meshtest.Key("other").Public().Sign
	pass := issued().Pass(attic)
	if p, err := OpenPass(pass, attic); err != nil || !p.IssuedBy(archive) || p.IssuedBy(other) {
		t.Fatalf("got %+v, %v", p, err)
	}
	if _, err := OpenPass(pass, other); err == nil {
		t.Error("the pass held for another provider")
	}
	for i := range pass {
		pass[i] ^= 1
		if p, err := OpenPass(pass, attic); err == nil && p.IssuedBy(archive) {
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

func FuzzAPassAdmitsOnlyItsProvider(f *testing.F) {
	inv, invited, other := issued(), meshtest.Key("invited").Public().Sign, meshtest.Key("other").Public().Sign
	clear(inv.seed[:]) // so that every fuzzing process has the same invitation
	key := inv.secret().Public().Sign
	f.Add(inv.Pass(invited))
	f.Fuzz(func(t *testing.T, data []byte) {
		if pass, err := OpenPass(data, other); err == nil && pass.Invitation == key {
			t.Fatal("the pass admits another provider")
		}
	})
}
