package archive

import (
	"cmp"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// makeRoom raises batch_providers if a draft adds providers beyond it, since results that do not fit
// in a batch count as not asked. It edits the draft, which starts from charter and follows so many
// providers, and any scheduled parameters, which would otherwise take the room away again.
func makeRoom(d *catalog.Draft, charter *mesh.Charter, listed int, scheduled ...*Scheduled) {
	var providers uint64
	for _, p := range d.Providers {
		if int(p.ID) >= listed {
			providers = max(providers, uint64(p.ID)+1)
		}
	}
	raise := func(params *mesh.Params) bool {
		if params.BatchProviders >= providers {
			return false
		}
		params.BatchProviders = mesh.RoomFor(providers)
		return true
	}
	if next := *cmp.Or(d.Charter, charter); raise(&next.Params) {
		d.Charter = &next
	}
	for _, s := range scheduled {
		if s != nil {
			raise(&s.Params)
		}
	}
}
