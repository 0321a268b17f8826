package stripe

import (
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// A Rebuilder computes some of a stripe's shards from others, one row at a time.
type Rebuilder struct {
	stripe      Stripe
	coder       *Coder
	wanted      []bool
	writers     []*shardWriter
	cells, room [][]byte
}

// NewRebuilder returns a Rebuilder that writes each shard to its writer in out, by index. A nil writer's shard is only checked.
func NewRebuilder(s Stripe, out map[int]io.Writer) (*Rebuilder, error) {
	coder, err := NewCoder(s.Code)
	if err != nil {
		return nil, err
	}
	n := s.Code.N
	r := &Rebuilder{stripe: s, coder: coder, wanted: make([]bool, n), cells: make([][]byte, n), room: make([][]byte, n)}
	for index, to := range out {
		if index < 0 || index >= n {
			return nil, fmt.Errorf("a stripe of %s has no shard %d", s.Code, index)
		}
		r.wanted[index], r.writers = true, append(r.writers, newShardWriter(s, index, to))
	}
	return r, nil
}

// Row takes the next row: an entry for each shard, of which at least K have its cell and the others are empty.
// It neither changes nor keeps them.
func (r *Rebuilder) Row(cells [][]byte) error {
	for i := range r.cells {
		if r.cells[i] = cells[i]; len(cells[i]) > 0 {
			continue
		}
		if r.room[i] == nil && (r.wanted[i] || i < r.stripe.Code.K) {
			r.room[i] = make([]byte, 0, CellSize)
		}
		r.cells[i] = r.room[i]
	}
	if err := r.coder.restore(r.cells, r.wanted); err != nil {
		return err
	}
	for _, w := range r.writers {
		if err := w.write(r.cells[w.index]); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the shards. If one does not get its listed ID it returns content.ErrMismatch, and what was written must be discarded.
func (r *Rebuilder) Close() error {
	for _, w := range r.writers {
		if id, err := w.end(); err != nil {
			return err
		} else if id != r.stripe.Shards[w.index] {
			return fmt.Errorf("rebuilt shard %d of stripe %s: %w", w.index, r.stripe.ID(), content.ErrMismatch)
		}
	}
	return nil
}
