package stripe

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/klauspost/reedsolomon"
)

// ErrTooFew means that fewer than K shards gave some row.
var ErrTooFew = errors.New("too few shards")

// A Coder computes shards' bytes from those of others. It is safe for concurrent use.
//
// Its methods take N blocks: the same range of the cells of each shard, of any length.
type Coder struct {
	code Code
	rs   reedsolomon.Encoder
}

// NewCoder returns the coder of a code: systematic Reed-Solomon over GF(256), with a Cauchy matrix.
func NewCoder(code Code) (*Coder, error) {
	if err := code.Check(); err != nil {
		return nil, err
	}
	// The cache would keep a matrix for each set of shards that ever answered first.
	rs, err := reedsolomon.New(code.K, code.N-code.K,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("the code %s: %w", code, err)
	}
	return &Coder{code, rs}, nil
}

// Decode fills the empty ones among the K data blocks, in their spare capacity if that is enough.
func (c *Coder) Decode(blocks [][]byte) error {
	if err := c.checkEnough(blocks); err != nil {
		return err
	}
	return c.rs.ReconstructData(blocks)
}

// ErrDisagree means that a stripe's shards were not made from one payload.
var ErrDisagree = errors.New("its shards do not agree")

// Verify returns ErrDisagree unless any K of the blocks give the same data. It fills the empty ones.
func (c *Coder) Verify(blocks [][]byte) error {
	if err := c.checkEnough(blocks); err != nil {
		return err
	}
	if err := c.rs.Reconstruct(blocks); err != nil {
		return err
	}
	if agree, err := c.rs.Verify(blocks); !agree {
		return cmp.Or(err, ErrDisagree)
	}
	return nil
}

// restore is Decode that also fills the parity blocks which are wanted.
func (c *Coder) restore(blocks [][]byte, wanted []bool) error {
	if err := c.Decode(blocks); err != nil {
		return err
	}
	return c.rs.ReconstructSome(blocks, wanted)
}

func (c *Coder) checkEnough(blocks [][]byte) error {
	present := 0
	for _, b := range blocks {
		if len(b) > 0 {
			present++
		}
	}
	if present < c.code.K {
		return fmt.Errorf("%w: %d answered, and %d are needed", ErrTooFew, present, c.code.K)
	}
	return nil
}
