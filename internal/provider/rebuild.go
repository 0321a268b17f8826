package provider

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const (
	// maxRebuilds bounds the tree files that wait to be built, and the failures that are remembered.
	maxRebuilds = 4096
	// rebuildPatience is how long a read waits for a tree file, if no other is being built.
	rebuildPatience = 2 * time.Second
)

// errNoTree means that a copy's bytes are there, and cannot be judged until its tree file is.
var errNoTree = fault.Unavailable("the copy's tree file is missing or wrong")

// rebuilds makes tree files again from their items, one at a time.
type rebuilds struct {
	ctx     context.Context // ends when the server is closed
	cancel  context.CancelFunc
	running sync.WaitGroup
	reading sync.Mutex

	mu      sync.Mutex
	pending map[rebuildKey]*rebuild
	failed  map[rebuildKey]*rebuild
}

func newRebuilds() *rebuilds {
	r := &rebuilds{pending: map[rebuildKey]*rebuild{}, failed: map[rebuildKey]*rebuild{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// close ends the attempts, and waits for them unless a disk hangs.
func (r *rebuilds) close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), healthLimit)
	defer cancel()
	_, _ = storage.OrGiveUp(ctx, func() (any, error) { r.running.Wait(); return nil, nil })
}

// A rebuildKey says what is read for an item's tree file.
type rebuildKey struct {
	id    mesh.ItemID
	spare string // the name of a spare, which is linked if it is right; empty for the copy that is served
}

// rebuild is one attempt. Its err and retryAt are set before done is closed.
type rebuild struct {
	data    storage.Original
	done    chan struct{}
	err     error
	retryAt time.Time
}

// rebuildTree reads a copy whole, stores its tree file, and returns its size. The error is that of a loss if the
// bytes are missing or not the item's, and errNoTree if there is no result yet. The work then goes on.
func (s *Server) rebuildTree(ctx context.Context, id mesh.ItemID) (size uint64, err error) {
	data, err := s.config.Store.Describe(ctx, id)
	if err != nil {
		return 0, err
	}
	return data.Size, s.rebuildFrom(ctx, rebuildKey{id: id}, data)
}

// errRebuilding means that a rebuild has no result yet.
var errRebuilding = fmt.Errorf("%w, and %w", errNoTree, errUndecided)

// serveSpare takes the error from looking at a copy. If that is absent or damaged, and hashing has found the same
// bytes in another file, it serves the item from that one and returns nil. The copy is unavailable while that is read.
func (s *Server) serveSpare(ctx context.Context, id mesh.ItemID, trouble error) error {
	if !fault.IsLoss(trouble) {
		return trouble
	}
	spares, err := s.config.Store.Spares(ctx, id)
	if err != nil {
		return fault.Unavailable("cannot tell whether another file has item %v: %v", id, err)
	}
	for _, spare := range spares {
		if err := s.rebuildFrom(ctx, rebuildKey{id, spare.Name}, spare); err == nil {
			return nil
		} else if errors.Is(err, errRebuilding) {
			return fmt.Errorf("%w: it is reading %s, which may take the place of the file that had item %v", errUndecided, spare.Name, id)
		}
	}
	return trouble
}

// rebuildFrom starts an attempt if none runs, and returns its result or errRebuilding.
func (s *Server) rebuildFrom(ctx context.Context, key rebuildKey, data storage.Original) error {
	attempt, alone := s.startRebuild(key, data)
	if attempt == nil {
		return errRebuilding
	}
	if alone {
		select {
		case <-attempt.done:
		case <-ctx.Done():
		case <-time.After(rebuildPatience):
		}
	}
	select {
	case <-attempt.done:
		if attempt.data == data {
			return attempt.err
		}
	default:
	}
	return errRebuilding
}

// startRebuild returns the attempt that counts for a copy, or nil if too many wait.
// Bytes that were found wrong are not read again until their file changes.
func (s *Server) startRebuild(key rebuildKey, data storage.Original) (_ *rebuild, alone bool) {
	r := s.rebuilds
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.failed[key]; last != nil && last.data == data && (fault.IsLoss(last.err) || time.Now().Before(last.retryAt)) {
		return last, true
	}
	if len(r.failed) >= maxRebuilds {
		clear(r.failed)
	}
	if r.pending[key] == nil && len(r.pending) < maxRebuilds && r.ctx.Err() == nil {
		attempt := &rebuild{data: data, done: make(chan struct{})}
		r.pending[key] = attempt
		r.running.Go(func() { s.runRebuild(r.ctx, key, attempt) })
	}
	return r.pending[key], len(r.pending) == 1
}

func (s *Server) runRebuild(ctx context.Context, key rebuildKey, attempt *rebuild) {
	r := s.rebuilds
	r.reading.Lock()
	began := time.Now()
	err := s.buildTree(ctx, key.id, attempt.data)
	if err == nil && key.spare != "" {
		err = s.config.Store.Link(ctx, key.id, attempt.data)
	} else if err == nil && s.logRate.Allow() {
		s.config.Log.Warn("built a tree file again, which was missing or wrong", "item", key.id)
	}
	r.reading.Unlock()

	r.mu.Lock()
	defer r.mu.Unlock()
	if attempt.err = err; r.failed[key] != nil { // one failure is tried again at once
		attempt.retryAt = time.Now().Add(scanRest * time.Since(began))
	}
	delete(r.pending, key)
	delete(r.failed, key)
	if err != nil {
		r.failed[key] = attempt
	}
	close(attempt.done)
}

func (s *Server) buildTree(ctx context.Context, id mesh.ItemID, data storage.Original) error {
	store := s.config.Store
	failure := func(err error) error { return fmt.Errorf("%w, and cannot be built again: %s", errNoTree, err.Error()) }
	if err := s.identify(ctx); err != nil { // the disk may have changed while this waited
		return failure(err)
	}
	in, err := store.Read(ctx, data)
	if err != nil {
		return failure(err)
	}
	found, tree, err := storage.HashToScratch(store, content.Hash, storage.Interruptible(ctx, in), data.Size)
	defer tree.Discard()
	if err = errors.Join(err, in.Close()); err != nil {
		return failure(err)
	}
	if found != id {
		return fmt.Errorf("%w: the copy hashes to %v", content.ErrMismatch, found)
	}
	if err := storage.InstallTree(ctx, store, id, data.Size, tree); err != nil {
		return failure(err)
	}
	return nil
}
