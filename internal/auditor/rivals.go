package auditor

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// startJoining moves to the chain of a favoured change, if our pending changes are
// rivals of it. With auditors down, no change might otherwise ever have a quorum.
//
// It takes its turn among the computations, since they read changes by number. The next one
// ends it, and takes back from the rivals' folder whatever the mesh adopts after all.
func (s *session) startJoining(base *held, favoured mesh.CatalogRef) {
	adopted := base.table.After.Catalog.Seq
	if s.catalog.Head().Seq <= adopted {
		return
	}
	s.takeTurn(func(ctx context.Context) {
		defer wait.Signal(s.catalogDue)
		err := s.requireCatalog(ctx, catalog.Goal{Ref: favoured, Displace: true, Fixed: adopted})
		if err != nil && ctx.Err() == nil {
			s.log.Warn("cannot get the change that other auditors would adopt", "seq", favoured.Seq, "error", err)
		}
	})
}
