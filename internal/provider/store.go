// Package provider is the daemon that serves items and runs jobs, with the
// tools that fill its store and test it.
package provider

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Store holds items and tree files at content.ItemPath and content.TreePath.
// It is a Folder or a Bucket.
type Store interface {
	// String says where the store is.
	fmt.Stringer
	// open returns an item for one read of r. If that seems missing (fs.ErrNotExist)
	// or damaged, it may only be out of reach.
	open(ctx context.Context, id mesh.ItemID, r content.Range) (item content.Item, release func(), err error)
	// openProven is a dearer open, whose size, bytes and absence are known to be those of
	// the stored copy, provided that the store is the right one.
	openProven(ctx context.Context, id mesh.ItemID, r content.Range) (item content.Item, release func(), err error)
	// describe returns the file or object that has an item's bytes, whatever the state of its tree
	// file. It finds one missing as openProven does, but does not prove a hashed folder.
	describe(ctx context.Context, id mesh.ItemID) (original, error)
	// scratch returns a local folder for files that are about to be installed.
	scratch() string
	// install durably puts a finished scratch file at a path in the store.
	install(ctx context.Context, path string, file *os.File, size uint64) error
	// openTree opens an item's tree file, to be read from start to end.
	openTree(ctx context.Context, id mesh.ItemID) (io.ReadCloser, error)
	// health returns why the store cannot be reached, if it cannot.
	health(ctx context.Context) error
	// used reports whether the store holds items.
	used(ctx context.Context) (bool, error)
	// fan returns the items whose IDs begin with a byte, linked ones included. It may name one twice.
	fan(ctx context.Context, first byte) ([]mesh.ItemID, error)
	// usage returns the bytes of the store's own items and tree files. It lists them all.
	usage(ctx context.Context) (uint64, error)
	// ownSize returns the size of the store's own file for an item, or 0 if it finds none.
	ownSize(ctx context.Context, id mesh.ItemID) uint64
	// identity returns the store's identity, or fs.ErrNotExist if it has none.
	identity(ctx context.Context) (identity, error)
	// mark gives the store an identity. Without replace it keeps any that it has.
	mark(ctx context.Context, i identity, replace bool) error

	// existing lists data that was there before us: the files under a folder,
	// or the objects under a prefix. It leaves out the store's own files. An
	// error with no name means that there is no telling what else was missed.
	existing(ctx context.Context, under string) iter.Seq2[original, error]
	// read opens an original, to be read to its real end. Reading or closing fails if it has changed.
	read(ctx context.Context, o original) (io.ReadCloser, error)
	// link serves id from an original, unless the store has a copy of its own.
	link(ctx context.Context, id mesh.ItemID, o original) error
	// unlink undoes link.
	unlink(ctx context.Context, id mesh.ItemID) error
}

// original is a file or object that is served where it lies.
type original struct {
	name  string
	size  uint64
	stamp string // changes when the content may have
	etag  string // of an object; it may be empty
	// mayBeOffline marks an object of a storage class that can be listed and yet not read.
	mayBeOffline bool
}

// Put stores size bytes of data as item id, replacing any earlier copy. Bytes that hash
// to another ID are content.ErrMismatch. It takes an empty store for a new one.
func Put(ctx context.Context, store Store, id mesh.ItemID, size uint64, data io.Reader) error {
	if _, err := claim(ctx, store, true); err != nil {
		return err
	}
	return put(ctx, store, id, size, data)
}

// put is Put into a store that has been identified.
func put(ctx context.Context, store Store, id mesh.ItemID, size uint64, data io.Reader) error {
	item, err := newScratch(store)
	if err != nil {
		return err
	}
	defer item.discard()
	return installVerified(ctx, store, id, size, item.File, io.TeeReader(data, item))
}

// installVerified installs a scratch file as item id, if data hashes to that. Once data has been read, the
// file must hold those bytes. The tree goes in first, so a crash never leaves an item that cannot be proved.
func installVerified(ctx context.Context, store Store, id mesh.ItemID, size uint64, file *os.File, data io.Reader) error {
	got, tree, err := hashToScratch(store, content.Hash, data, size)
	if err != nil {
		return err
	}
	defer tree.discard()
	if got != id {
		return fmt.Errorf("%w: they hash to %v", content.ErrMismatch, got)
	}
	if err := installTree(ctx, store, id, size, tree); err != nil {
		return err
	}
	return store.install(ctx, content.ItemPath(id), file, size)
}

// scratchFile is a temporary file. The zero value stands for none.
type scratchFile struct{ *os.File }

const (
	scratchPattern = "auditmesh-*.part"
	// abandonedAfter is how long a scratch file must lie untouched to count as
	// left by a crash. Another process may be writing to the same store.
	abandonedAfter = time.Hour
)

func sweepScratch(store Store) { durable.RemoveStale(store.scratch(), scratchPattern, abandonedAfter) }

func newScratch(store Store) (scratchFile, error) {
	f, err := osfile.CreateTemp(store.scratch(), scratchPattern)
	return scratchFile{f}, err
}

// discard removes the file, unless installing has moved it away.
func (s scratchFile) discard() {
	if s.File != nil {
		_ = s.Close()
		_ = osfile.Remove(s.Name())
	}
}

// A hashFunc is content.Hash or intake.Hash.
type hashFunc func(data io.Reader, size uint64, tree io.WriterAt) (mesh.ItemID, error)

// hashToScratch returns what hash does, and the tree file of data if it needs one.
func hashToScratch(store Store, hash hashFunc, data io.Reader, size uint64) (id mesh.ItemID, tree scratchFile, err error) {
	if size <= content.GroupSize {
		id, err = hash(data, size, nil)
		return id, tree, err
	}
	if tree, err = newScratch(store); err != nil {
		return id, tree, err
	}
	if id, err = hash(data, size, tree); err != nil {
		tree.discard()
		return id, scratchFile{}, err
	}
	return id, tree, nil
}

func installTree(ctx context.Context, store Store, id mesh.ItemID, size uint64, tree scratchFile) error {
	if tree.File == nil {
		return nil
	}
	return store.install(ctx, content.TreePath(id), tree.File, content.TreeSize(size))
}
