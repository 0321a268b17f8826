package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// The pause between looks for the archive's next change is a slot, within these bounds.
	minChangePause = 500 * time.Millisecond
	maxChangePause = 10 * time.Second
	// The time allowed for pulling a change doubles between these each time it
	// runs out. A large change gets through in the end, and a server that drips
	// a small one costs little.
	minPullTime  = 20 * time.Second
	maxPullTime  = time.Hour
	catalogRetry = time.Second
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
	if err := n.requireCatalog(ctx, n.latest.Load().table.After.Catalog); err != nil {
		return err
	}
	if err := n.pending.refresh(n.catalog, n.latest.Load(), n.schedule.Upcoming(n.now().Wall), n.supports); err != nil {
		return err
	}
	n.refreshPool()
	if oldest := n.shelf.OldestCatalog(); oldest > n.prunedTo {
		if err := n.catalog.Prune(oldest); err != nil {
			return err
		}
		n.prunedTo = oldest
	}
	return nil
}

// requireCatalog imports up to a version that the genesis, a verdict or a
// quorum of seals vouches for.
func (n *node) requireCatalog(ctx context.Context, want mesh.CatalogRef) error {
	if want.Seq > n.catalog.Head().Seq {
		if err := n.download.Acquire(ctx, 1); err != nil {
			return err
		}
		defer n.download.Release(1)
		return n.pool.Catalog(ctx, n.catalog, want, nil)
	}
	// With nothing to fetch, this only compares the chains.
	return n.catalog.Fetch(ctx, want, nil)
}

// pullChanges follows the archive's chain beyond what is adopted. The archive
// need reach only one auditor: each asks a random other, so a change spreads.
func (n *node) pullChanges(ctx context.Context) {
	pause := min(max(n.schedule.SlotLength(), minChangePause), maxChangePause)
	for allowed, got := minPullTime, false; got || wait.For(ctx, pause); {
		// Up to the adopted change, a verdict says which chain is the right one.
		if got = false; n.catalog.Head().Seq < n.latest.Load().table.After.Catalog.Seq {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, allowed)
		if got = n.pullChange(attempt); got {
			allowed = minPullTime
		} else if attempt.Err() != nil {
			allowed = min(2*allowed, maxPullTime)
		}
		cancel()
	}
}

// pullChange asks one server for the next change, and reports whether it got it.
func (n *node) pullChange(ctx context.Context) bool {
	servers := n.pool.Servers()
	if len(servers) == 0 {
		return false
	}
	server, next := servers[rand.N(len(servers))], n.catalog.Head().Seq+1
	body, err := server.Stream(ctx, layout.Change(next))
	if err == nil {
		defer body.Close()
		err = n.importChange(body)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.checkCatalog(err)
		n.log.Debug("no change from this server", "server", server.URL, "error", err)
	}
	return n.catalog.Head().Seq >= next
}

func (n *node) importChange(r io.Reader) error {
	before := n.catalog.Head()
	ref, err := n.catalog.Import(r)
	if err == nil && ref.Seq > before.Seq {
		n.log.Info("imported a change", "seq", ref.Seq, "root", ref.Root.Short())
		wait.Signal(n.catalogDue)
	}
	return err
}
