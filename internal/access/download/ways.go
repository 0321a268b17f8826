package download

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// A Way writes a range of an item that is not empty, verified, from something other than whole copies.
// Unless it is to be patient, it fails as soon as too many of its holders have failed once.
type Way func(ctx context.Context, w io.Writer, offset, length uint64, patient bool) error

// byAnyWay is Range for an item that has coded ways. They go first, since they have more holders.
// What one way cannot give, the next takes up from the same byte. Only when all have failed is any waited for.
func byAnyWay(ctx context.Context, r Reader, it Item, offset, length uint64, w io.Writer) (shares []Share, _ error) {
	ways := it.Coded
	if len(it.Holders) > 0 {
		ways = append(ways[:len(ways):len(ways)], func(ctx context.Context, w io.Writer, offset, length uint64, _ bool) error {
			more, err := fromCopies(ctx, r, it, offset, length, w)
			shares = merge(shares, more)
			return err
		})
	}
	out := &CountingWriter{W: w}
	failures := make([]error, len(ways))
	for patient := len(ways) == 1; ; {
		before := out.N
		for i, way := range ways {
			if patient && i == len(it.Coded) && out.N == before {
				continue // the copies have failed at this byte already
			}
			switch failures[i] = way(ctx, out, offset+out.N, length-out.N, patient); {
			case out.Err != nil:
				return shares, fmt.Errorf("writing the item: %w", out.Err)
			case out.N == length:
				return shares, nil
			case ctx.Err() != nil:
				return shares, ctx.Err()
			}
		}
		if len(ways) == 1 || patient && out.N == before {
			return shares, unreadable{errors.Join(failures...)}
		}
		patient = out.N == before
	}
}

// unreadable matches ErrUnreadable, beside its causes.
type unreadable struct{ error }

func (e unreadable) Unwrap() []error { return []error{ErrUnreadable, e.error} }

// A CountingWriter tells how far a read has come, and whether it was the writer that failed.
type CountingWriter struct {
	W   io.Writer
	N   uint64
	Err error
}

func (c *CountingWriter) Write(data []byte) (n int, _ error) {
	n, c.Err = c.W.Write(data)
	c.N += uint64(n)
	return n, c.Err
}
