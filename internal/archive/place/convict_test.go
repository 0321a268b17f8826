package place

import (
	"errors"
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAConvictGetsNoCopyThoughNoVerdictShowsItsConviction(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	convict := f.Version.Providers()[1]
	convict.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: f.Store.Head().Seq + 1})
	check(t, f.Commit(catalog.Draft{Providers: []catalog.Provider{convict}}))
	ids := f.ImportFiles(3)
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if f.WantCopies(2, ids...); held(f, 1) > 0 {
		t.Errorf("the convict has %d copies", held(f, 1))
	}
}

func TestACopyThatWasSetAsideIsListedAtAConvictOnlyIfItIsTheLast(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(2)
	convict := f.Version.Providers()[1]
	convict.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: f.Store.Head().Seq + 1})
	check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Providers: []catalog.Provider{convict}})))
	rival := recovery.Rival{Items: map[mesh.ItemID]catalog.Item{ids[0]: {}, ids[1]: {}}}
	check(t, listServed(f.Archive, rival, map[mesh.ItemID][]catalog.Holder{ids[0]: {{Provider: 0}, {Provider: 1}}, ids[1]: {{Provider: 1}}}))
	if first, second := archive.HolderIDs(f.Item(ids[0])), archive.HolderIDs(f.Item(ids[1])); fmt.Sprint(first, second) != "[0] [1]" {
		t.Errorf("the holders are %v and %v", first, second)
	}
}
