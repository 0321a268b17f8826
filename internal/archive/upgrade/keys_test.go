package upgrade

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A copy of the old key may be public by now, in a file that an earlier search did not see through.
func TestTheUpgradeMakesARootAndLeavesTheOldKeyNoPower(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	old := m.Secret
	must(0, errors.Join(m.upgrade(Options{}), m.Close()))

	a := must(archive.Open(m.Dir, ""))
	must(0, a.LoadKey())
	charter := a.Version.Charter()
	if charter.Root() != m.NewPhrase.Root().Public().Sign || charter.Archive != a.Secret.Public().Sign || charter.Authorizes(old.Public().Sign) {
		t.Error("the root is not that of the phrase, the folder lacks the main key, or the old key may upload")
	}
	if _, err := a.Store.Commit(old, catalog.Draft{}); !errors.Is(err, catalog.ErrRefused) {
		t.Errorf("a change by the old key: %v", err)
	}
	if names := must(a.NamesKeys()); slices.Index(names, sealed.KeyOf(old)) < 1 {
		t.Error("the old names cannot be read, or new ones would be under the old key")
	}
	if network := must(a.Networks())[3]; network != netip.MustParsePrefix("192.0.2.0/24") {
		t.Errorf("the network is %v", network)
	}
}

func TestAnUpgradeThatFailsAfterItHasMadeTheKeysCanBeRunAgain(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	for range 2 {
		must(0, m.ReplaceKeyFile(keys.Generate()))
	}
	m.Secret = nil
	must(0, m.upgrade(Options{}))
	must(0, m.Ready())
}
