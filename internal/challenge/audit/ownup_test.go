package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lastAdmitting is the last version of the rules that takes admissions and withdrawals.
const lastAdmitting = 6

// withAdmissions is withRig under those rules.
func withAdmissions(t *testing.T, providers, itemsEach int, runs uint64, test func(*rig)) {
	onRig(t, rigMeshUnder(t, lastAdmitting, providers, itemsEach, runs), test)
}

// relist has the next verdict adopt the release and the new listing of a copy, with which the archive clears a loss.
func (r *rig) relist(id mesh.ItemID) {
	item := r.items[slices.IndexFunc(r.items, func(it catalog.Item) bool { return it.ID == id })]
	must(r.Store.Commit(r.Archive, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: item.Size})}))
	r.adopts = must(r.Store.Commit(r.Archive, catalog.Draft{Items: catalog.Sorted(item)})).Ref()
}

// ownUp hands an auditor provider 0's admission of losses, for the epoch after the latest verdict.
func (r *rig) ownUp(items []mesh.ItemID) {
	for some := range slices.Chunk(slices.Clone(items), batch.MaxAdmitted) {
		a := batch.Admission{Epoch: r.table.Epoch + 1, Catalog: r.Genesis.Catalog.Seq, Items: some}
		a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
		must(0, r.runners[3].config.Tips.Admit(a, len(r.runners)))
	}
}

func (r *rig) heldBy(p mesh.ProviderID) (items []mesh.ItemID) {
	for _, item := range r.items {
		if item.Holders[0].Provider == p {
			items = append(items, item.ID)
		}
	}
	return items
}
