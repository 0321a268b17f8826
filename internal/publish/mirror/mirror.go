// Package mirror copies a mesh's published files, checking each, into a folder
// that any static web server can serve.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// storeDir holds the imported catalog, which the published files are hard links into.
const storeDir = "catalog"

// maxGap is how many epochs in a row must be unavailable before Sync takes it
// that the servers' history ends there.
const maxGap = 16

// Mirror is a folder of published files. One process may write it at a time.
type Mirror struct {
	root  string
	first mesh.Epoch
	pool  *remote.Pool
	dir   *publish.Dir
	store *catalog.Store
	// Copying, if set, is told of each epoch before it is fetched.
	Copying func(mesh.Epoch)
	// CatalogProgress, if set, gets a copy of the changes as they are read.
	CatalogProgress io.Writer
}

// Open prepares a mirror at root, with the explorer page, that keeps verdicts
// for keep (0 is the default).
func Open(root string, g *mesh.Genesis, keep time.Duration, pool *remote.Pool) (m *Mirror, err error) {
	m = &Mirror{root: root, first: g.Schedule.First, pool: pool, Copying: func(mesh.Epoch) {}}
	if err := checkVacant(root); err != nil {
		return nil, err
	}
	if m.dir, err = publish.Open(root, g, keep); err != nil {
		return nil, err
	}
	if err = explorer.Write(root); err != nil {
		return nil, err
	}
	if m.store, err = catalog.Open(filepath.Join(root, storeDir)); err != nil {
		return nil, err
	}
	return m, m.store.Bind(g)
}

// Result says what one Sync did.
type Result struct {
	Latest mesh.Epoch `json:"latest"`
	Copied int        `json:"copied"`
	// Missing lists epochs that no server had in full, newest first, up to where
	// their history seems to end.
	Missing []mesh.Epoch `json:"missing"`
}

// Sync copies whatever the mirror lacks of the epochs from since to a trusted
// head, newest first. A verdict appears only after all that is needed to use
// it, so the folder can be served meanwhile, and an interrupted Sync resumes.
func (m *Mirror) Sync(ctx context.Context, head *verdict.Head, since mesh.Epoch) (Result, error) {
	result := Result{Latest: head.Epoch, Missing: []mesh.Epoch{}}
	if err := m.pool.Catalog(ctx, m.store, head.After.Catalog, m.CatalogProgress); err != nil {
		return result, err
	}
	if err := m.linkCatalog(); err != nil {
		return result, err
	}
	for e, gap := head.Epoch, 0; e >= max(since, m.first, m.dir.Horizon(head.Epoch)) && gap < maxGap; e-- {
		if m.dir.Has(layout.Head(e)) && m.dir.Has(layout.Table(e)) && m.dir.Has(layout.Inputs(e)) {
			gap = 0
			continue
		}
		switch err := m.copy(ctx, e); {
		case err == nil:
			result.Copied, gap = result.Copied+1, 0
		case isAbsent(err) && m.dir.Has(layout.Table(head.Epoch)):
			result.Missing, gap = append(result.Missing, e), gap+1
		default:
			return result, err
		}
	}
	if err := m.store.Prune(m.dir.OldestCatalog()); err != nil {
		return result, err
	}
	return result, errors.Join(m.linkCatalog(), m.dir.Tidy())
}

func isAbsent(err error) bool {
	unserved, ok := errors.AsType[*remote.Unserved](err)
	return ok && errors.Is(unserved, fs.ErrNotExist)
}

// copy publishes one epoch. If no server has its inputs, it publishes the
// verdict all the same, and reports them missing.
func (m *Mirror) copy(ctx context.Context, e mesh.Epoch) error {
	m.Copying(e)
	found, err := m.pool.Head(ctx, m.pool.Origin(), e)
	if err != nil {
		return err
	}
	table, err := m.pool.Table(ctx, e, found.Head.Certificate.Root)
	if err != nil {
		return err
	}
	var encoded [][]byte
	set, absent := m.pool.Inputs(ctx, &found.Head.Header, found.Charter())
	if absent == nil {
		encoded = set.Pieces()
	} else if !isAbsent(absent) {
		return absent
	}
	if err := m.addCharters(ctx, found); err != nil {
		return err
	}
	if err := m.dir.Stage(table, encoded...); err != nil {
		return err
	}
	if err := m.dir.Publish(found.Head); err != nil {
		return err
	}
	return absent
}

// addCharters publishes the path to a head, and the charters that it announces,
// which an auditor that catches up from the mirror needs.
func (m *Mirror) addCharters(ctx context.Context, found *remote.Found) error {
	for _, terms := range []mesh.Terms{found.Head.Next, found.Head.After} {
		charter, err := m.pool.Charter(ctx, terms.Charter)
		if err != nil {
			return err
		}
		if err := m.dir.AddCharter(charter); err != nil {
			return err
		}
	}
	return m.dir.AddPath(found.Path)
}

// linkCatalog makes the published changes and tree files match the store's.
func (m *Mirror) linkCatalog() error {
	for name, locate := range map[string]func(uint64) (string, error){layout.Changes: m.store.ChangeFile, layout.Trees: m.store.TreeFile} {
		dir := filepath.Join(m.root, filepath.FromSlash(name))
		if err := durable.MkdirAll(dir); err != nil {
			return err
		}
		for seq := m.store.Head().Seq; seq > 0; seq-- {
			link := filepath.Join(dir, fmt.Sprint(seq))
			target, err := locate(seq)
			if err == nil {
				err = os.Link(target, link)
			}
			if errors.Is(err, catalog.ErrPruned) || errors.Is(err, fs.ErrNotExist) {
				err = os.RemoveAll(link)
			}
			if err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		if err := durable.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}
