package stripe

import (
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// rebuildStep is how much of each shard Rebuild asks for at a time.
const rebuildStep = 4 * CellSize

// A BlockReader gives the same range of at least K shards. blocks has N entries, all empty;
// it sets those of the shards that it has read, and may use their spare capacity. Rebuild then owns those blocks.
type BlockReader func(at, length uint64, blocks [][]byte) error

// Rebuild computes shards from others, and writes each to its writer in out, by index. It reads the
// stripe's rows in order, and keeps at most 256 KiB of each shard in memory.
// If a shard does not get its listed ID it returns content.ErrMismatch, and what it has written must be discarded.
func Rebuild(s Stripe, read BlockReader, out map[int]io.Writer) error {
	coder, err := NewCoder(s.Code)
	if err != nil {
		return err
	}
	wanted, writers := make([]bool, s.Code.N), make([]*shardWriter, 0, len(out))
	for index, to := range out {
		if index < 0 || index >= s.Code.N {
			return fmt.Errorf("a stripe of %s has no shard %d", s.Code, index)
		}
		wanted[index], writers = true, append(writers, newShardWriter(s, index, to))
	}
	blocks := make([][]byte, s.Code.N)
	for at := uint64(HeaderSize); at < s.cellsEnd(); at += rebuildStep {
		for i := range blocks {
			blocks[i] = blocks[i][:0]
		}
		if err := read(at, min(rebuildStep, s.cellsEnd()-at), blocks); err != nil {
			return err
		}
		if err := coder.restore(blocks, wanted); err != nil {
			return err
		}
		for _, w := range writers {
			if err := w.write(blocks[w.index]); err != nil {
				return err
			}
		}
	}
	for _, w := range writers {
		if id, err := w.end(); err != nil {
			return err
		} else if id != s.Shards[w.index] {
			return fmt.Errorf("rebuilt shard %d of stripe %s: %w", w.index, s.ID(), content.ErrMismatch)
		}
	}
	return nil
}
