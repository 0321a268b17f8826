// Package hashing adds existing files or objects to a store where they lie. A run that is interrupted goes
// on from its progress file.
package hashing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// Config describes one call of Run.
type Config struct {
	Store storage.Store
	// Under is a folder, or for a Bucket a prefix of keys.
	Under string
	// ProgressFile is a file that remembers what has been hashed, between runs.
	ProgressFile string
	// Ignore lists files to leave out, such as the inventory being written.
	Ignore []string
	// AllowUnsearched serves also the files with a part that the search for secret keys cannot unpack.
	AllowUnsearched bool
	// Workers is how many files are read at once.
	Workers int
	// Item receives each distinct item once it can be served. Failed receives
	// each file that was left out, and Progress the totals after every file.
	// No two calls overlap.
	Item     func(id mesh.ItemID, size uint64) error
	Failed   func(name string, err error)
	Progress func(Totals)
}

// Totals counts the work of Run.
type Totals struct {
	Files       uint64 `json:"files"`
	Items       uint64 `json:"items"` // distinct contents
	Bytes       uint64 `json:"bytes"` // in those items
	BytesHashed uint64 `json:"bytes_hashed"`
	Failed      uint64 `json:"failed"`
	SecretKeys  uint64 `json:"secret_keys"` // left out, and not counted as failed
}

// Run makes existing data servable where it lies, without changing it. A run
// after an interruption or a change reads only the files that it must.
func Run(ctx context.Context, config Config) (Totals, error) {
	progress, err := openProgress(config.ProgressFile)
	if err != nil {
		return Totals{}, err
	}
	store, err := progress.claim(ctx, config.Store)
	if err != nil {
		return Totals{}, errors.Join(err, progress.close())
	}
	h := hasher{Config: config, progress: progress, seen: make(map[mesh.ItemID]struct{}), secret: map[string]bool{}}
	var ignore []string
	for _, name := range append(slices.Clone(config.Ignore), config.ProgressFile) {
		if path, err := folderstore.RealPath(name); err == nil {
			ignore = append(ignore, path)
		}
	}
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(max(config.Workers, 1))
	var unlisted error
	for o, err := range config.Store.Existing(running, config.Under) {
		if running.Err() != nil {
			break
		} else if err != nil && o.Name == "" {
			unlisted = fmt.Errorf("listing %q: %w", config.Under, err)
			break
		} else if err != nil {
			h.fail(o, err)
		} else if !slices.Contains(ignore, o.Name) {
			workers.Go(func() error { return h.file(running, o) })
		}
	}
	err = errors.Join(unlisted, workers.Wait(), progress.close())
	if folder, ok := config.Store.(*folderstore.Folder); ok {
		if err == nil {
			err = folder.MendLinks(ctx, config.Under, func(id mesh.ItemID) bool { _, seen := h.seen[id]; return seen })
		}
		err = errors.Join(err, folder.UnlinkPrivate(h.secret), folder.SyncLinks())
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("interrupted; run it again to go on: %w", ctx.Err())
	} else if err == nil {
		if now, gone := config.Store.Identity(ctx); gone != nil || now.ID != store.ID {
			err = fault.Unavailable("%v is no longer the store that the run began with (%v)", config.Store, gone)
		}
	}
	return h.totals, err
}

type hasher struct {
	Config
	progress *progress

	mu     sync.Mutex
	seen   map[mesh.ItemID]struct{}
	secret map[string]bool // the names of files that hold a secret key
	totals Totals
}

// file handles one original. Trouble reading it is reported and passed over;
// trouble writing the store ends the run.
func (h *hasher) file(ctx context.Context, o storage.Original) error {
	id, searchVersion, known := h.progress.find(o)
	if known && searchVersion == intake.Version && h.isReadable(ctx, o) && h.treeIsRight(ctx, id, o.Size) {
		return h.serve(ctx, id, o, 0)
	}
	// What an earlier run has served stays, even if it cannot be unpacked.
	id, tree, err := h.hash(ctx, o, h.AllowUnsearched || known)
	defer tree.Discard()
	if errors.Is(err, intake.ErrSecretKey) {
		return h.withhold(ctx, id, o)
	} else if errors.Is(err, intake.ErrUnknownPacking) {
		h.fail(o, fmt.Errorf("%w; unpack it, or give --allow-unsearched if you know that it has none", err))
		return nil
	} else if err != nil {
		if ctx.Err() == nil {
			h.fail(o, err)
		}
		return nil
	}
	if err := storage.InstallTree(ctx, h.Store, id, o.Size, tree); err != nil {
		return fmt.Errorf("storing the tree of %q: %w", o.Name, err)
	}
	if err := h.progress.add(o, id); err != nil {
		return err
	}
	return h.serve(ctx, id, o, o.Size)
}

// treeIsRight reports whether the store has the whole tree file of an item, if it needs one.
func (h *hasher) treeIsRight(ctx context.Context, id mesh.ItemID, size uint64) bool {
	if content.TreeSize(size) == 0 {
		return true
	}
	tree, err := h.Store.OpenTree(ctx, id)
	if err != nil {
		return false
	}
	defer tree.Close()
	return content.VerifyTree(tree, id, size) == nil
}

func (h *hasher) hash(ctx context.Context, o storage.Original, allowUnsearched bool) (mesh.ItemID, storage.ScratchFile, error) {
	if err := catalog.CheckSize(o.Size); err != nil {
		return mesh.ItemID{}, storage.ScratchFile{}, err
	}
	hash := intake.HashStrictly
	if allowUnsearched {
		hash = intake.Hash
	} else if err := intake.CheckName(o.Name); err != nil {
		return mesh.ItemID{}, storage.ScratchFile{}, err
	}
	data, err := h.Store.Read(ctx, o)
	if err != nil {
		return mesh.ItemID{}, storage.ScratchFile{}, err
	}
	id, tree, err := storage.HashToScratch(h.Store, hash, storage.Interruptible(ctx, data), o.Size)
	return id, tree, errors.Join(err, data.Close())
}

// isReadable reports whether an original that an earlier run hashed still gives its bytes.
func (h *hasher) isReadable(ctx context.Context, o storage.Original) bool {
	if !o.MayBeOffline {
		return true
	}
	data, err := h.Store.Read(ctx, o)
	return err == nil && data.Close() == nil
}

// withhold leaves a secret key out, and takes it out of service if an earlier release hashed it.
func (h *hasher) withhold(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	if err := h.Store.Unlink(ctx, id); err != nil {
		return fmt.Errorf("withdrawing the secret key %q: %w", o.Name, err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.secret[o.Name] = true
	h.totals.SecretKeys++
	h.Failed(o.Name, fmt.Errorf("%w; if an earlier inventory listed it, replace that key", intake.ErrSecretKey))
	return nil
}

// serve links an item to the first of its originals in this run. So a link to
// a duplicate that has since been changed or deleted is mended. The others become spares.
func (h *hasher) serve(ctx context.Context, id mesh.ItemID, o storage.Original, hashed uint64) error {
	h.mu.Lock()
	_, duplicate := h.seen[id]
	h.seen[id] = struct{}{}
	h.mu.Unlock()
	add := h.link
	if duplicate {
		add = h.Store.AddSpare
	}
	if err := add(ctx, id, o); errors.Is(err, content.ErrMismatch) { // it has rotted since an earlier run read it
		h.fail(o, err)
		return nil
	} else if err != nil {
		return fmt.Errorf("linking %q: %w", o.Name, err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	defer func() { h.Progress(h.totals) }()
	h.totals.Files++
	h.totals.BytesHashed += hashed
	if duplicate {
		return nil
	}
	h.totals.Items++
	h.totals.Bytes += o.Size
	return h.Item(id, o.Size)
}

// link is Store.Link. A bucket serves its own object before any link, so that is replaced if it is damaged.
func (h *hasher) link(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	b, ok := h.Store.(*bucketstore.Bucket)
	if !ok {
		return h.Store.Link(ctx, id, o)
	}
	own, err := b.OwnCopy(ctx, id)
	if fault.IsMissing(err) {
		return b.Link(ctx, id, o)
	} else if err == nil && !h.isIntact(ctx, id, own) {
		err = b.Copy(ctx, id, o)
	}
	if err != nil || b.Copies() {
		return err
	}
	return b.Link(ctx, id, o)
}

// isIntact reports whether a bucket's own object has the item's bytes. It reads each version of one once.
func (h *hasher) isIntact(ctx context.Context, id mesh.ItemID, own storage.Original) bool {
	known, _, _ := h.progress.find(own)
	return known == id || storage.Verify(ctx, h.Store, id, own) == nil && h.progress.add(own, id) == nil
}

func (h *hasher) fail(o storage.Original, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.totals.Failed++
	h.Failed(o.Name, err)
}
