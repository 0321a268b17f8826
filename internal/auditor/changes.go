package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	catalogRetry = time.Second
	// asideSuffix is added to the name of a catalog's folder that is damaged.
	asideSuffix = ".damaged"
)

// keepCatalog acts on each new verdict and each imported change.
func (n *node) keepCatalog(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.catalogDue:
		case <-retry:
		}
		err := n.syncCatalog(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil && n.latest.Load().certificate == nil {
			err = fmt.Errorf("in a new mesh, the archive sends it with 'auditmesh archive submit'; %w", err)
		}
		retry = nil
		if n.report(troubleCatalog, err); err != nil {
			retry = time.After(catalogRetry)
		}
	}
}

func (n *node) syncCatalog(ctx context.Context) error {
	latest := n.latest.Load()
	if err := n.requireCatalog(ctx, catalog.Goal{Ref: latest.table.After.Catalog, Displace: true}); err != nil {
		return err
	}
	if err := n.pending.Refresh(n.catalog, latest.table.After, latest.after, n.schedule.Upcoming(n.steadyTime()), n.supports); err != nil {
		return err
	}
	n.refreshPool()
	// The oldest goes back when history is fetched, and its versions are built again.
	if oldest := n.shelf.OldestCatalog(); oldest > 0 && oldest != n.prunedTo && n.history.tried.Load() {
		if err := n.catalog.Prune(oldest); errors.Is(err, catalog.ErrDamaged) {
			return err
		} else if err != nil {
			n.log.Warn("cannot drop old catalog versions, and will try again", "error", err)
		} else {
			n.prunedTo = oldest
		}
	}
	return nil
}

// requireCatalog imports up to a version that the genesis, a verdict or more than
// f seals vouch for.
func (n *node) requireCatalog(ctx context.Context, goal catalog.Goal) error {
	err := n.catalog.Expect(goal.Ref)
	if !errors.Is(err, catalog.ErrUnknown) && (!goal.Displace || !errors.Is(err, catalog.ErrConflict)) {
		return err
	}
	if err := n.download.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.download.Release(1)
	before := n.catalog.Head()
	if latest := n.shelf.Latest(); latest != nil && before.Seq < latest.Readable[0].Seq {
		goal.Keep = n.oldestCatalogNeeded(ctx, latest)
	}
	// A catalog that was set aside may have the last copies of its changes: a read can fail everywhere at once.
	if err = n.catalog.Fetch(ctx, goal, catalog.Changes(n.asideCatalog())); err != nil {
		err = n.pool.CatalogTo(ctx, n.catalog, goal, nil)
	}
	if before.Seq > 0 && n.catalog.Expect(before) != nil {
		n.log.Error("the archive's key signed two chains of changes, and the mesh follows the other; tell the archive",
			"displaced", before.Seq, "root", before.Root.Short())
		wait.Signal(n.catalogDue)
	}
	return err
}

func (n *node) asideCatalog() string { return filepath.Join(n.cfg.DataDir, CatalogDir+asideSuffix) }

// oldestCatalogPatience is short, since auditing waits. History that needs an older version builds it later.
const oldestCatalogPatience = 2 * time.Second

// oldestCatalogNeeded returns the oldest version that the kept verdicts will
// need once history is filled in. Peers may keep fewer, so it tries ever later ones.
func (n *node) oldestCatalogNeeded(ctx context.Context, latest *verdict.Head) uint64 {
	ctx, cancel := context.WithTimeout(ctx, oldestCatalogPatience)
	defer cancel()
	for e, stride := n.history.oldestKept(), mesh.Epoch(1); e < latest.Epoch; e, stride = e+stride, 2*stride {
		if head, err := n.shelf.Head(e); err == nil {
			return head.Readable[0].Seq
		}
		if found, err := n.pool.Head(ctx, n.pool.Origin(), e); err == nil {
			return found.Head.Readable[0].Seq
		}
	}
	return latest.Readable[0].Seq
}

func (n *node) importChange(r io.Reader) error {
	before := n.catalog.Head()
	admitted, err := n.admitChange(r)
	if err != nil {
		return err
	}
	ref, err := n.catalog.Import(admitted)
	if err == nil && ref.Seq > before.Seq {
		n.log.Info("imported a change", "seq", ref.Seq, "root", ref.Root.Short())
		wait.Signal(n.catalogDue)
	}
	return err
}
