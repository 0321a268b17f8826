package stripe

import (
	"fmt"
	"io"

	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

var zeros [CellSize]byte

// A shardWriter puts a header before a shard's cells and zeros after them, and hashes it all.
type shardWriter struct {
	stripe  Stripe
	index   int
	to      io.Writer // may be nil
	hash    *blake3.Hasher
	started bool
}

func newShardWriter(s Stripe, index int, to io.Writer) *shardWriter {
	return &shardWriter{stripe: s, index: index, to: to, hash: blake3.New(len(mesh.ItemID{}), nil)}
}

func (w *shardWriter) write(p []byte) error {
	if !w.started {
		w.started = true
		if err := w.write(w.stripe.header(w.index)); err != nil {
			return err
		}
	}
	_, _ = w.hash.Write(p) // a hash never fails
	if w.to == nil || len(p) == 0 {
		return nil
	}
	if _, err := w.to.Write(p); err != nil {
		return fmt.Errorf("shard %d: %w", w.index, err)
	}
	return nil
}

// end returns the shard's ID.
func (w *shardWriter) end() (mesh.ItemID, error) {
	err := w.write(zeros[:w.stripe.trailerSize()])
	return mesh.ItemID(w.hash.Sum(nil)), err
}
