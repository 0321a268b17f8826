// Package storage defines what the daemon needs of a store, and has the steps that are the same for every
// kind: verifying and installing an item, and giving the store an identity.
package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Folders of a store.
const (
	ItemsDir   = "v1/items"
	TreesDir   = "v1/trees"
	ScratchDir = "v1/scratch"
)

// StallLimit is how long a call to a disk or a bucket may make no progress.
const StallLimit = 30 * time.Second

// ErrChanged is the error of reading an original that changes meanwhile.
var ErrChanged = errors.New("it changed while it was being hashed")

// ErrDraftChanged means that something else has written to an unfinished copy, or replaced it.
var ErrDraftChanged = fault.Unavailable("an unfinished copy was changed by another program, such as one that restores a backup")

// Store holds items and tree files, which it knows by content.ItemPath and content.TreePath.
// It is a folderstore.Folder, a bucketstore.Bucket or Lent.
type Store interface {
	// String says where the store is.
	fmt.Stringer
	// Open returns an item for one read of r. If that seems missing (fs.ErrNotExist)
	// or damaged, it may only be out of reach.
	Open(ctx context.Context, id mesh.ItemID, r content.Range) (item content.Item, release func(), err error)
	// OpenAs is Open for an item of a known size, whatever length its file has now.
	OpenAs(ctx context.Context, id mesh.ItemID, size uint64, r content.Range) (item content.Item, release func(), err error)
	// OpenProven is a dearer open, which makes sure that the store itself has answered,
	// and not a proxy in front of it.
	OpenProven(ctx context.Context, id mesh.ItemID, r content.Range) (item content.Item, release func(), err error)
	// Describe returns the file or object that has an item's bytes, whatever the state of its tree
	// file. It finds one missing as OpenProven does.
	Describe(ctx context.Context, id mesh.ItemID) (Original, error)
	// Scratch returns a local folder for files that are about to be installed.
	Scratch() string
	// Install durably puts a finished scratch file at a path in the store.
	Install(ctx context.Context, path string, file *os.File, size uint64) error
	// OpenTree opens an item's tree file, to be read from start to end.
	OpenTree(ctx context.Context, id mesh.ItemID) (io.ReadCloser, error)
	// Health returns why the store cannot be reached, if it cannot.
	Health(ctx context.Context) error
	// Used reports whether the store holds items.
	Used(ctx context.Context) (bool, error)
	// Fan returns the items whose IDs begin with a byte, linked ones included. It may name one twice.
	Fan(ctx context.Context, first byte) ([]mesh.ItemID, error)
	// Linked returns those of some items that are served from originals. Their IDs all begin with the same byte.
	Linked(ctx context.Context, ids []mesh.ItemID) ([]mesh.ItemID, error)
	// Usage returns the bytes of the store's own items and tree files. It lists them all.
	Usage(ctx context.Context) (uint64, error)
	// OwnSize returns the size of the store's own file for an item, or 0 if it finds none.
	OwnSize(ctx context.Context, id mesh.ItemID) uint64
	// Identity returns the store's identity, or fs.ErrNotExist if it has none.
	Identity(ctx context.Context) (Identity, error)
	// Mark gives the store an identity. Without replace it keeps any that it has.
	Mark(ctx context.Context, i Identity, replace bool) error

	// Existing lists data that was there before us: the files under a folder,
	// or the objects under a prefix. It leaves out the store's own files. An
	// error with no name means that there is no telling what else was missed.
	Existing(ctx context.Context, under string) iter.Seq2[Original, error]
	// Read opens an original, to be read to its real end. Reading or closing fails if it has changed.
	Read(ctx context.Context, o Original) (io.ReadCloser, error)
	// Link serves id from an original, unless the store has a copy of its own. An original that
	// it served id from before becomes a spare.
	Link(ctx context.Context, id mesh.ItemID, o Original) error
	// AddSpare notes a further original of an item, unless it has MaxSpares.
	AddSpare(ctx context.Context, id mesh.ItemID, o Original) error
	// Spares returns the other originals of an item that the store has, as far as they still exist.
	// They may have changed since they were hashed.
	Spares(ctx context.Context, id mesh.ItemID) ([]Original, error)
	// Unlink undoes link.
	Unlink(ctx context.Context, id mesh.ItemID) error
}

// Original is a file or object that is served where it lies.
type Original struct {
	Name  string
	Size  uint64
	Stamp string // changes when the content may have
	Etag  string // of an object; it may be empty
	// MayBeOffline marks an object of a storage class that can be listed and yet not read.
	MayBeOffline bool
}

// Put stores size bytes of data as item id, replacing any earlier copy. Bytes that hash
// to another ID are content.ErrMismatch. It takes an empty store for a new one.
func Put(ctx context.Context, store Store, id mesh.ItemID, size uint64, data io.Reader) error {
	if _, err := Claim(ctx, store, true); err != nil {
		return err
	}
	return PutIdentified(ctx, store, id, size, data)
}

// PutIdentified is Put into a store that has been identified.
func PutIdentified(ctx context.Context, store Store, id mesh.ItemID, size uint64, data io.Reader) error {
	item, err := NewDraft(store.Scratch())
	if err != nil {
		return err
	}
	defer item.Discard()
	return InstallVerified(ctx, store, id, size, item.File, io.TeeReader(data, item))
}

// InstallVerified installs a draft as item id, if data hashes to that. Reading data must append to the
// draft what that lacks. The tree goes in first, so a crash never leaves an item that cannot be proved.
func InstallVerified(ctx context.Context, store Store, id mesh.ItemID, size uint64, file *os.File, data io.Reader) error {
	got, tree, err := HashToScratch(store, content.Hash, data, size)
	if err != nil {
		return err
	}
	defer tree.Discard()
	if got != id {
		return fmt.Errorf("%w: they hash to %v", content.ErrMismatch, got)
	}
	if err := CheckDraft(file, size); err != nil {
		return err
	}
	if err := InstallTree(ctx, store, id, size, tree); err != nil {
		return err
	}
	return store.Install(ctx, content.ItemPath(id), file, size)
}

// ScratchFile is a temporary file. The zero value stands for none.
type ScratchFile struct{ *os.File }

const (
	ScratchPattern = "auditmesh-*.part"
	// AbandonedAfter is how long a scratch file must lie untouched to count as
	// left by a crash. Another process may be writing to the same store.
	AbandonedAfter = time.Hour
)

// SweepScratch removes the scratch files that a crash has left.
func SweepScratch(store Store) { durable.RemoveStale(store.Scratch(), ScratchPattern, AbandonedAfter) }

// NewScratch creates a file in the store's scratch folder.
func NewScratch(store Store) (ScratchFile, error) {
	f, err := osfile.CreateTemp(store.Scratch(), ScratchPattern)
	return ScratchFile{f}, err
}

// DraftFlags open a draft, which is a scratch file that is only appended to. Restoring a backup can cut
// one short. A write at a known offset would then leave a hole, where appending leaves a file of the wrong size.
const DraftFlags = os.O_RDWR | os.O_CREATE | os.O_APPEND | osfile.NoFollow

// NewDraft creates a draft in a folder.
func NewDraft(dir string) (ScratchFile, error) {
	f, err := osfile.OpenFile(filepath.Join(dir, strings.Replace(ScratchPattern, "*", rand.Text(), 1)), DraftFlags|os.O_EXCL, osfile.TempPerm)
	return ScratchFile{f}, err
}

// CheckDraft returns ErrDraftChanged unless a draft has as many bytes as were appended to it.
func CheckDraft(file *os.File, size uint64) error {
	info, err := file.Stat()
	if err == nil && uint64(info.Size()) != size {
		return ErrDraftChanged
	}
	return err
}

// HasName reports whether a path leads to an open file, and not to another that has taken its place.
func HasName(file *os.File, path string) bool {
	open, errOpen := file.Stat()
	named, errNamed := os.Lstat(path)
	return errOpen == nil && errNamed == nil && os.SameFile(open, named)
}

// Discard removes the file, unless installing has moved it away.
func (s ScratchFile) Discard() {
	if s.File != nil {
		_ = s.Close()
		_ = osfile.Remove(s.Name())
	}
}

// A hashFunc is content.Hash or intake.Hash.
type hashFunc func(data io.Reader, size uint64, tree io.WriterAt) (mesh.ItemID, error)

// HashToScratch returns what hash does, and the tree file of data if it needs one.
func HashToScratch(store Store, hash hashFunc, data io.Reader, size uint64) (id mesh.ItemID, tree ScratchFile, err error) {
	if size <= content.GroupSize {
		id, err = hash(data, size, nil)
		return id, tree, err
	}
	if tree, err = NewScratch(store); err != nil {
		return id, tree, err
	}
	if id, err = hash(data, size, tree); err != nil {
		tree.Discard()
		return id, ScratchFile{}, err
	}
	return id, tree, nil
}

// InstallTree installs the tree file that HashToScratch made, if it made one.
func InstallTree(ctx context.Context, store Store, id mesh.ItemID, size uint64, tree ScratchFile) error {
	if tree.File == nil {
		return nil
	}
	return store.Install(ctx, content.TreePath(id), tree.File, content.TreeSize(size))
}
