package upgrade

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestTheSwitchKeepsThePublishedHeadAndWaitsUntilThatIsTheNewest(t *testing.T) {
	m, head := newOldMesh(t), mesh.ItemID{1, 2, 3}
	m.Upgrading = true
	must(0, m.Begin())
	must(0, m.Commit(catalog.Draft{Items: catalog.Sorted(nametree.PointerTo(0, head)...)}))
	m.refuses(Options{}, "readers do not see the last edit") // the folder's names publish nothing

	unchecked := slices.Clone(steps)
	unchecked[slices.IndexFunc(steps, func(s step) bool { return s.name == publishedStep.name })].check = nil
	must((&run{Archive: m.Archive, Options: m.withDefaults(Options{})}).through(t.Context(), unchecked))
	if got := must(publication.Seen(m.Version)); got != head || !m.Version.Charter().Tagged() {
		t.Errorf("under rules %d, readers are pointed at %s", m.Version.Charter().Params.Rules, got)
	}
}
