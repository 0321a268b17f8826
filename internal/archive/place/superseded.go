package place

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// supersededFile is where earlier releases noted the copies that they had replaced and not yet released.
// It is read only to give a folder its number of copies.
const supersededFile = "superseded.json"

// supersededCopies counts, for each item, the copies that are listed beside their replacements.
func supersededCopies(a *archive.Archive) map[mesh.ItemID]int {
	var rows []struct {
		Item     mesh.ItemID     `json:"item"`
		Provider mesh.ProviderID `json:"provider"`
		By       mesh.ProviderID `json:"by"`
	}
	if found, _ := a.ReadNote(supersededFile, &rows); !found { // without the note, the number is too high at worst
		return nil
	}
	counts := map[mesh.ItemID]int{}
	for _, row := range rows {
		it, _ := a.Listed(row.Item)
		_, old := it.Holder(row.Provider)
		if _, replaced := it.Holder(row.By); old && replaced && counts[row.Item] < len(it.Holders)-1 {
			counts[row.Item]++
		}
	}
	return counts
}
