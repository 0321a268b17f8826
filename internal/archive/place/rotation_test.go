package place

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestTheNamesAreSealedAnewOnlyOnceProvidersKnowTheNewKey(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("a", []byte("a"))
	placeTwoCopies(f)
	h := calm()
	h.ArchiveKey, f.How.Verdict = f.Version.Charter().Archive, func() *health.Health { return h }
	before, _ := f.StoredNames()
	check(t, f.RotateKey(meshtest.Key("next")))
	keepUpNames(t.Context(), f.Archive, f.How)
	wantNamesSurviveTheFolder(f)

	h.ArchiveKey = f.Version.Charter().Archive
	for _, host := range f.Hosts {
		host.Authority.Update(f.Version.Charter())
	}
	keepUpNames(t.Context(), f.Archive, f.How)
	wantNamesSurviveTheFolder(f)
	if head, _ := f.StoredNames(); head == before {
		t.Error("the names are still under the retired key")
	}
}
