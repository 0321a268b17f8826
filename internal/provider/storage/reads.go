package storage

import (
	"context"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	_ "github.com/auditmesh/auditmesh/internal/format/content/simd" // for faster proofs
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// IsDownload reports whether r is more than a small read. Only downloads
// fall under the operator's limits, and nothing but the length decides.
func IsDownload(r content.Range) bool { return r.Length > content.GroupSize }

// GivesWay reports whether r is longer than any challenge, and so waits for those at the
// disk and on the line. It goes by the range alone, since the daemon must not know who asks.
func GivesWay(r content.Range) bool { return r.Grouped || r.Length > batch.MaxChunks*batch.ChunkBytes }

type opener func(context.Context, mesh.ItemID, content.Range) (content.Item, func(), error)

// Look returns the size of a copy, and verifies r of it unless r is empty.
func Look(ctx context.Context, open opener, id mesh.ItemID, r content.Range) (size uint64, err error) {
	item, release, err := open(ctx, id, r)
	if err != nil {
		return 0, err
	}
	defer release()
	if r != (content.Range{}) {
		err = item.Copy(io.Discard, id, r)
	}
	return item.Size, err
}

// OrGiveUp returns what call does, or leaves it behind when ctx ends. It is for
// the daemon's own rounds, which must get past a call that hangs.
func OrGiveUp[T any](ctx context.Context, call func() (T, error)) (T, error) {
	var (
		value, none T
		done        = make(chan error, 1)
	)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, fault.Unavailable("a disk has not answered in time")
	}
}

// Interruptible returns a reader of r that fails once ctx has ended.
func Interruptible(ctx context.Context, r io.Reader) io.Reader { return interruptible{ctx, r} }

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
