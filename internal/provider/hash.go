package provider

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// HashConfig describes one run of Hash.
type HashConfig struct {
	Store Store
	// Under is a folder, or for a Bucket a prefix of keys.
	Under string
	// ProgressFile is a file that remembers what has been hashed, between runs.
	ProgressFile string
	// Ignore lists files to leave out, such as the inventory being written.
	Ignore []string
	// Workers is how many files are read at once.
	Workers int
	// Item receives each distinct item once it can be served. Failed receives
	// each file that was left out, and Progress the totals after every file.
	// No two calls overlap.
	Item     func(id mesh.ItemID, size uint64) error
	Failed   func(name string, err error)
	Progress func(HashTotals)
}

// HashTotals counts the work of Hash.
type HashTotals struct {
	Files       uint64 `json:"files"`
	Items       uint64 `json:"items"` // distinct contents
	Bytes       uint64 `json:"bytes"` // in those items
	BytesHashed uint64 `json:"bytes_hashed"`
	Failed      uint64 `json:"failed"`
	SecretKeys  uint64 `json:"secret_keys"` // left out, and not counted as failed
}

// Hash makes existing data servable where it lies, without changing it. A run
// after an interruption or a change reads only the files that it must.
func Hash(ctx context.Context, config HashConfig) (HashTotals, error) {
	progress, err := openProgress(config.ProgressFile)
	if err != nil {
		return HashTotals{}, err
	}
	store, err := progress.claim(ctx, config.Store)
	if err != nil {
		return HashTotals{}, errors.Join(err, progress.close())
	}
	h := hasher{HashConfig: config, progress: progress, seen: make(map[mesh.ItemID]struct{})}
	var ignore []string
	for _, name := range append(slices.Clone(config.Ignore), config.ProgressFile) {
		if path, err := realPath(name); err == nil {
			ignore = append(ignore, path)
		}
	}
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(max(config.Workers, 1))
	var unlisted error
	for o, err := range config.Store.existing(running, config.Under) {
		if running.Err() != nil {
			break
		} else if err != nil && o.name == "" {
			unlisted = fmt.Errorf("listing %q: %w", config.Under, err)
			break
		} else if err != nil {
			h.fail(o, err)
		} else if !slices.Contains(ignore, o.name) {
			workers.Go(func() error { return h.file(running, o) })
		}
	}
	err = errors.Join(unlisted, workers.Wait(), progress.close())
	if folder, ok := config.Store.(*Folder); ok {
		err = errors.Join(err, folder.syncLinks())
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("interrupted; run it again to go on: %w", ctx.Err())
	} else if err == nil {
		if now, gone := config.Store.identity(ctx); gone != nil || now.ID != store.ID {
			err = unavailable("%v is no longer the store that the run began with (%v)", config.Store, gone)
		}
	}
	return h.totals, err
}

type hasher struct {
	HashConfig
	progress *progress

	mu     sync.Mutex
	seen   map[mesh.ItemID]struct{}
	totals HashTotals
}

// file handles one original. Trouble reading it is reported and passed over;
// trouble writing the store ends the run.
func (h *hasher) file(ctx context.Context, o original) error {
	id, known := h.progress.find(o)
	if known && h.isReadable(ctx, o) && h.treeIsRight(ctx, id, o.size) {
		return h.serve(ctx, id, o, 0)
	}
	id, tree, err := h.hash(ctx, o)
	defer tree.discard()
	if errors.Is(err, intake.ErrSecretKey) {
		return h.withhold(ctx, id, o)
	} else if err != nil {
		if ctx.Err() == nil {
			h.fail(o, err)
		}
		return nil
	}
	if err := installTree(ctx, h.Store, id, o.size, tree); err != nil {
		return fmt.Errorf("storing the tree of %q: %w", o.name, err)
	}
	if err := h.progress.add(o, id); err != nil {
		return err
	}
	return h.serve(ctx, id, o, o.size)
}

// treeIsRight reports whether the store has the whole tree file of an item, if it needs one.
func (h *hasher) treeIsRight(ctx context.Context, id mesh.ItemID, size uint64) bool {
	if content.TreeSize(size) == 0 {
		return true
	}
	tree, err := h.Store.openTree(ctx, id)
	if err != nil {
		return false
	}
	defer tree.Close()
	return content.VerifyTree(tree, id, size) == nil
}

func (h *hasher) hash(ctx context.Context, o original) (mesh.ItemID, scratchFile, error) {
	if err := catalog.CheckSize(o.size); err != nil {
		return mesh.ItemID{}, scratchFile{}, err
	}
	data, err := h.Store.read(ctx, o)
	if err != nil {
		return mesh.ItemID{}, scratchFile{}, err
	}
	id, tree, err := hashToScratch(h.Store, intake.Hash, interruptible{ctx, data}, o.size)
	return id, tree, errors.Join(err, data.Close())
}

// isReadable reports whether an original that an earlier run hashed still gives its bytes.
func (h *hasher) isReadable(ctx context.Context, o original) bool {
	if !o.mayBeOffline {
		return true
	}
	data, err := h.Store.read(ctx, o)
	return err == nil && data.Close() == nil
}

// withhold leaves a secret key out, and takes it out of service if an earlier release hashed it.
func (h *hasher) withhold(ctx context.Context, id mesh.ItemID, o original) error {
	if err := h.Store.unlink(ctx, id); err != nil {
		return fmt.Errorf("withdrawing the secret key %q: %w", o.name, err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.totals.SecretKeys++
	h.Failed(o.name, fmt.Errorf("%w; if an earlier inventory listed it, replace that key", intake.ErrSecretKey))
	return nil
}

// serve links an item to the first of its originals in this run. So a link to
// a duplicate that has since been changed or deleted is mended.
func (h *hasher) serve(ctx context.Context, id mesh.ItemID, o original, hashed uint64) error {
	h.mu.Lock()
	_, duplicate := h.seen[id]
	h.seen[id] = struct{}{}
	h.mu.Unlock()
	if !duplicate && !h.isCopied(ctx, id) {
		if err := h.Store.link(ctx, id, o); err != nil {
			return fmt.Errorf("linking %q: %w", o.name, err)
		}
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
	h.totals.Bytes += o.size
	return h.Item(id, o.size)
}

// isCopied reports whether a bucket that takes copies has the item's bytes. It reads each version of a copy once.
func (h *hasher) isCopied(ctx context.Context, id mesh.ItemID) bool {
	b, ok := h.Store.(*Bucket)
	if !ok || !b.copy {
		return false
	}
	listed, err := b.list(ctx, b.prefix+content.ItemPath(id))
	if err != nil {
		return false
	}
	copied := listed.original()
	if known, _ := h.progress.find(copied); known == id {
		return true
	}
	found, tree, err := h.hash(ctx, copied)
	tree.discard()
	return err == nil && found == id && h.progress.add(copied, id) == nil
}

func (h *hasher) fail(o original, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.totals.Failed++
	h.Failed(o.name, err)
}

// interruptible stops a long read when its context ends.
type interruptible struct {
	ctx context.Context
	io.Reader
}

func (r interruptible) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}
