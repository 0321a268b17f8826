package provider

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

func (l Lent) open(_ context.Context, id mesh.ItemID, _ content.Range) (content.Item, func(), error) {
	item, err := l(id)
	return item, func() {}, err
}

func (l Lent) openProven(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	return l.open(ctx, id, r)
}

func (l Lent) describe(_ context.Context, id mesh.ItemID) (original, error) {
	item, err := l(id)
	return original{size: item.Size}, err
}

func (Lent) String() string { return "memory" }

func (Lent) identity(context.Context) (identity, error) { return identity{ID: "lent"}, nil }
func (Lent) mark(context.Context, identity, bool) error { return errors.ErrUnsupported }
func (Lent) unlink(context.Context, mesh.ItemID) error  { return errors.ErrUnsupported }

func (l Lent) proveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, err error) {
	item, err := l(id)
	if err == nil {
		proof, err = item.AppendChunkProof(dst, chunk)
	}
	return proof, item.Size, err
}

func (Lent) health(context.Context) error                { return nil }
func (Lent) used(context.Context) (bool, error)          { return true, nil }
func (Lent) usage(context.Context) (uint64, error)       { return 0, nil }
func (Lent) ownSize(context.Context, mesh.ItemID) uint64 { return 0 }
func (Lent) scratch() string                             { return os.TempDir() }

func (Lent) install(context.Context, string, *os.File, uint64) error { return errors.ErrUnsupported }
func (Lent) link(context.Context, mesh.ItemID, original) error       { return errors.ErrUnsupported }

func (Lent) openTree(context.Context, mesh.ItemID) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}

func (Lent) read(context.Context, original) (io.ReadCloser, error) { return nil, errors.ErrUnsupported }

func (Lent) existing(context.Context, string) iter.Seq2[original, error] {
	return func(func(original, error) bool) {}
}

func (Lent) fan(context.Context, byte) ([]mesh.ItemID, error) { return nil, nil }
