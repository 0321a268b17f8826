package provider

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A pool such as mergerfs shows several disks as one folder, and works on while one is not mounted.
// The store's identity proves only the disk that it lies on. A share can hide such a pool. So unless the
// file system is known to be whole, an absent copy is unavailable until it is back or the operator runs `accept-loss`.

var errAbsentFromPool = unavailable("the copy is absent from a pool or a share, which may lack one of its disks: %s", acceptHint)

// proveAbsence returns nil if a copy that was found missing cannot be on an absent disk of a pool.
func (s *Server) proveAbsence(ctx context.Context, id mesh.ItemID) error {
	f, local := s.config.Store.(*Folder)
	if !local || s.withheld.has(id) { // a withheld copy is lost already, and has not been read whole since
		return nil
	}
	path := f.path(content.ItemPath(id))
	return f.disks.do(ctx, filepath.Dir(path), func() error {
		if _, err := os.Lstat(path); err == nil {
			return nil // a link, which proveSource has judged
		}
		whole, err := f.wholeVolume(filepath.Dir(path))
		if isGone(err) {
			whole, err = f.wholeVolume(f.path(itemsDir))
		}
		if err != nil {
			return unavailable("cannot tell whether item %v was in a pool: %v", id, err)
		} else if !whole {
			return errAbsentFromPool
		}
		return nil
	})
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
		if _, err := a.server.Lost(ctx, id, p.Size); errors.Is(err, errAbsentFromPool) {
			a.server.withheld.foundLost(id, p.Size)
		}
	}
	a.server.saveWithheld()
	return true
}
