package storage

import (
	"context"
	"errors"
	"io"
	"iter"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Lent is a read-only Store of items that are in memory, so that a laboratory can
// run the daemon with no disk. A missing item is fs.ErrNotExist.
type Lent func(id mesh.ItemID) (content.Item, error)

func (l Lent) Open(_ context.Context, id mesh.ItemID, _ content.Range) (content.Item, func(), error) {
	item, err := l(id)
	return item, func() {}, err
}

func (l Lent) OpenAs(ctx context.Context, id mesh.ItemID, _ uint64, r content.Range) (content.Item, func(), error) {
	return l.Open(ctx, id, r)
}

func (l Lent) OpenProven(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	return l.Open(ctx, id, r)
}

func (l Lent) Describe(_ context.Context, id mesh.ItemID) (Original, error) {
	item, err := l(id)
	return Original{Size: item.Size}, err
}

func (Lent) String() string { return "memory" }

func (Lent) Identity(context.Context) (Identity, error) { return Identity{ID: "lent"}, nil }
func (Lent) Mark(context.Context, Identity, bool) error { return errors.ErrUnsupported }
func (Lent) Unlink(context.Context, mesh.ItemID) error  { return errors.ErrUnsupported }

func (l Lent) ProveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, err error) {
	item, err := l(id)
	if err == nil {
		proof, err = item.AppendChunkProof(dst, chunk)
	}
	return proof, item.Size, err
}

func (Lent) Health(context.Context) error                { return nil }
func (Lent) Used(context.Context) (bool, error)          { return true, nil }
func (Lent) Usage(context.Context) (uint64, error)       { return 0, nil }
func (Lent) OwnSize(context.Context, mesh.ItemID) uint64 { return 0 }
func (Lent) Scratch() string                             { return os.TempDir() }

func (Lent) Install(context.Context, string, *os.File, uint64) error { return errors.ErrUnsupported }
func (Lent) Link(context.Context, mesh.ItemID, Original) error       { return errors.ErrUnsupported }

func (Lent) OpenTree(context.Context, mesh.ItemID) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}

func (Lent) Read(context.Context, Original) (io.ReadCloser, error) { return nil, errors.ErrUnsupported }

func (Lent) Existing(context.Context, string) iter.Seq2[Original, error] {
	return func(func(Original, error) bool) {}
}

func (Lent) Fan(context.Context, byte) ([]mesh.ItemID, error) { return nil, nil }

func (Lent) Linked(context.Context, []mesh.ItemID) ([]mesh.ItemID, error) { return nil, nil }

func (Lent) AddSpare(context.Context, mesh.ItemID, Original) error   { return errors.ErrUnsupported }
func (Lent) Spares(context.Context, mesh.ItemID) ([]Original, error) { return nil, nil }
