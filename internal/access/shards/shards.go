// Package shards reads stripes from the holders of their shards.
//
// Any k shards give a row, so a read asks all holders at once, each for as many rows as
// it can send in a moment, and uses the first k cells that come for each row. A holder
// that is slow, dead or damaged in some row is replaced there by another. A short range
// is read from the data shards that have it, with no decoding, unless one of them fails.
//
// Every cell is verified against its shard's ID. An item's bytes are verified again,
// against the item's own ID, so a false layout gives an error and never a wrong byte.
package shards

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Patience is how long a read goes on asking holders that are silent or busy, while it has too
// few others. It outlasts an inspection, for which all holders of a stripe may pause.
const Patience = 20 * time.Second

// KeptConnections is the size of a fetch.Pool that has room for the holders of a few stripes.
const KeptConnections = 256

// ErrTooFew means that fewer than k shards gave some row. It matches download.ErrUnreadable too.
var ErrTooFew error = tooFew{}

type tooFew struct{}

func (tooFew) Error() string        { return "too few shards can be read" }
func (tooFew) Is(target error) bool { return target == download.ErrUnreadable }

// Holder is one place to read a shard from. One of tier download.LastResort
// is asked only if the others are too few or late.
type Holder struct {
	download.Holder
	Provider mesh.ProviderID
	Shard    int
}

// Stripe is a stripe with the holders of its shards, best first. A shard may have any number.
type Stripe struct {
	stripe.Stripe
	Holders []Holder
}

// Share is what one holder did in a read.
type Share struct {
	Holder
	ID    mesh.ItemID // of the shard
	Bytes uint64      // that it sent, verified, whether they were needed or not
	// Err is its last failure, if it had any, and FailedAt the byte of the shard that it failed.
	// Only further damage takes the place of damage, which callers report.
	Err      error
	FailedAt uint64
}

// A Reader reads stripes, and remembers for a while which holders are fast and which
// are down. It is safe for concurrent use.
type Reader struct {
	from   download.Reader
	memory *memory
	width  *width
	room   *room
}

// NewReader returns a Reader that makes its requests with from, which should keep connections
// open. It copes with a narrow line by itself, so from should not be on a line.Line.
func NewReader(from download.Reader) *Reader {
	return &Reader{from, newMemory(), newWidth(maxWidth), newRoom()}
}

// NewBackgroundReader is NewReader for an auditor or a daemon. It makes few requests at once, so that it does not crowd out challenges.
func NewBackgroundReader(from download.Reader) *Reader {
	return &Reader{from, newMemory(), newWidth(backgroundWidth), newRoom()}
}

// Through returns a Reader that makes its requests with from, and shares all else with r.
func (r *Reader) Through(from download.Reader) *Reader {
	return &Reader{from, r.memory, r.width, r.room}
}

// Data writes length bytes of a stripe's payload to w, from offset. They are those of the
// stripe's shards, and whether they are any item's is for the caller to check.
func (r *Reader) Data(ctx context.Context, s Stripe, offset, length uint64, w io.Writer) ([]Share, error) {
	payload, err := r.openPayload(ctx, s, offset, length, order{patience: Patience, partOf: length})
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(w, payload)
	return payload.close(), err
}

// Rows calls each for every row of a stripe, in order. There is a slot for each shard, and at least
// k of them have that shard's cell of the row. The others are nil, and each may fill them.
// The cells are valid until it returns.
func (r *Reader) Rows(ctx context.Context, s Stripe, each func(row uint64, cells [][]byte) error) ([]Share, error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	rowSize := s.Code.RowSize()
	rows := (s.Length + rowSize - 1) / rowSize
	g := r.gather(ctx, s, order{end: rows * rowSize, patience: Patience})
	cells := make([][]byte, s.Code.N)
	for range rows {
		b, err := g.next()
		if err == nil {
			copy(cells, b.cells)
			err = each(b.row, cells)
		}
		if err != nil {
			return g.close(), err
		}
	}
	return g.close(), nil
}

func (s *Stripe) check() error {
	if err := s.Code.Check(); err != nil {
		return err
	}
	if len(s.Shards) != s.Code.N {
		return fmt.Errorf("a stripe of code %s lists %d shards", s.Code, len(s.Shards))
	}
	for _, h := range s.Holders {
		if h.Shard < 0 || h.Shard >= s.Code.N {
			return fmt.Errorf("a stripe of code %s has no shard %d", s.Code, h.Shard)
		}
	}
	return nil
}
