package provider

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// proveAbsence returns nil if a copy that was found missing cannot be on an absent disk of a pool.
func (s *Server) proveAbsence(ctx context.Context, id mesh.ItemID) error {
	f, local := s.config.Store.(*folderstore.Folder)
	if !local || s.withheld.has(id) { // a withheld copy is lost already, and has not been read whole since
		return nil
	}
	return f.ProveAbsence(ctx, id)
}

// acceptLosses takes the copies that are now absent from a pool for lost, if the operator has
// just run `accept-loss`. Copies that vanish later are not covered.
func (a *admitter) acceptLosses(ctx context.Context, dueBy mesh.Epoch) (accepted bool) {
	if !a.server.own.newlyAccepted.Swap(false) {
		return false
	}
	for id, p := range a.placed {
		if p.Due > dueBy {
			continue
		}
		if _, err := a.server.Lost(ctx, id, p.Size); errors.Is(err, folderstore.ErrAbsentFromPool) {
			a.server.withheld.foundLost(id, p.Size)
		}
	}
	a.server.saveWithheld()
	return true
}
