package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func (c *Client) catalogDir() string {
	return cmp.Or(c.options.CatalogDir, filepath.Join(c.options.StateDir, "catalog-"+c.pool.Origin().Mesh.Short()))
}

// hasCatalog reports whether a download of the catalog has ever begun.
func (c *Client) hasCatalog() bool {
	_, err := os.Stat(c.catalogDir())
	return err == nil
}

// withCatalog calls use with a local catalog that reaches at least to want,
// downloading the changes that it lacks. Afterwards it keeps only the versions that were used.
func (c *Client) withCatalog(ctx context.Context, want mesh.CatalogRef, use func(*catalog.Store) error) error {
	dir := c.catalogDir()
	unlock, err := c.waitForLock(ctx, dir, "client.lock")
	if err != nil {
		return err
	}
	defer unlock()
	if err = c.useCatalog(ctx, dir, want, use); !errors.Is(err, catalog.ErrDamaged) || c.options.CatalogDir != "" {
		return err
	}
	c.options.Progress("fetching the catalog anew, since " + dir + " is damaged")
	if err := catalog.Empty(dir); err != nil {
		return err
	}
	return c.useCatalog(ctx, dir, want, use)
}

func (c *Client) useCatalog(ctx context.Context, dir string, want mesh.CatalogRef, use func(*catalog.Store) error) error {
	store, err := catalog.OpenCache(dir)
	if err == nil {
		err = store.Bind(c.genesis)
	}
	if err != nil {
		return fmt.Errorf("the catalog in %s: %w", dir, err)
	}
	goal := catalog.Goal{Ref: want}
	ours, err := store.Claim(c.options.CatalogDir == "")
	if err != nil {
		return err
	}
	if ours {
		goal.Keep = want.Seq - min(want.Seq, spareVersions)
	}
	if err := c.pool.CatalogTo(ctx, store, goal, c.catalogProgress()); err != nil {
		return err
	}
	if err := use(store); err != nil || !ours {
		return err
	}
	if ours, err = store.Claim(c.options.CatalogDir == ""); err != nil || !ours { // another program may have come meanwhile
		return err
	}
	return store.Trim()
}

// spareVersions is how many versions before the wanted one outlast a download.
// A verdict reads up to five, and they are often consecutive. Any other is built again.
const spareVersions = 4

// waitForLock is lock for work that may take long.
func (c *Client) waitForLock(ctx context.Context, dir, name string) (unlock func(), err error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	l := flock.New(filepath.Join(dir, name))
	locked, err := l.TryLock()
	if !locked && err == nil {
		c.options.Progress("waiting for another process that is using " + dir)
		_, err = l.TryLockContext(ctx, 100*time.Millisecond)
	}
	if err != nil {
		return nil, err
	}
	return func() { _ = l.Unlock() }, nil // closing the file releases it anyway
}
