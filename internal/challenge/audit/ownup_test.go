package audit

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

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
