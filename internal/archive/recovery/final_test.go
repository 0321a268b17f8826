package recovery_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestAChangeIsFinalOnlyWithEveryAuditorOrAVerdict(t *testing.T) {
	t.Parallel()
	// adopt makes the auditors that are up serve a first verdict, which adopts a folder's chain.
	adopt := func(keepers []*archivetest.Keeper, a *archive.Archive) {
		header := verdict.Origin(a.Genesis).Successor(mesh.Hash{1}, a.Store.Head(), a.Genesis.Charter.Hash())
		for _, k := range keepers {
			must(0, k.Fetch(t.Context(), catalog.Goal{Ref: a.Store.Head(), Displace: true}, catalog.Changes(a.Path(archive.CatalogDir))))
			k.Verdict.Store(publishtest.Certify(header, a.Genesis.Charter.Roster, 3))
		}
	}
	for name, c := range map[string]struct {
		down, adopted, rivalAdopted bool
		want                        error
	}{
		"all hold it":        {},
		"a quorum holds it":  {down: true, want: recovery.ErrNotFinal},
		"it is adopted":      {down: true, adopted: true},
		"a rival is adopted": {down: true, rivalAdopted: true, want: deliver.ErrStale},
	} {
		f := archivetest.NewFixture(t, 2)
		keepers, records := archivetest.NewKeepers(t, 4)
		check(t, f.Update(records...))
		archivetest.FoundMesh(t, f.Archive)
		must(deliver.Submit(t.Context(), f.Archive))
		other := archivetest.BackUp(t, f.Archive)
		for i, a := range []*archive.Archive{f.Archive, other} {
			item := catalog.Item{ID: mesh.ItemID{byte(i + 1)}, Size: 1}
			check(t, errors.Join(a.Begin(), a.Commit(catalog.Draft{Items: catalog.Sorted(item)}), a.Close()))
		}
		keepers[3].Down.Store(c.down)
		delivered := must(deliver.Submit(t.Context(), f.Archive))
		if c.adopted {
			adopt(keepers, f.Archive)
		} else if c.rivalAdopted {
			adopt(keepers, other)
		}
		if err := recovery.AwaitFinal(t.Context(), f.Archive, delivered, func() bool { return false }); !errors.Is(err, c.want) || !delivered.Enough {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
