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
	out := &countingWriter{w: w}
	failures := make([]error, len(ways))
	for patient := len(ways) == 1; ; {
		before := out.n
		for i, way := range ways {
			if patient && i == len(it.Coded) && out.n == before {
				continue // the copies have failed at this byte already
			}
			switch failures[i] = way(ctx, out, offset+out.n, length-out.n, patient); {
			case out.err != nil:
				return shares, fmt.Errorf("writing the item: %w", out.err)
			case out.n == length:
				return shares, nil
			case ctx.Err() != nil:
				return shares, ctx.Err()
			}
		}
		if len(ways) == 1 || patient && out.n == before {
			return shares, unreadable{errors.Join(failures...)}
		}
		patient = out.n == before
	}
}

// unreadable matches ErrUnreadable, beside its causes.
type unreadable struct{ error }

func (e unreadable) Unwrap() []error { return []error{ErrUnreadable, e.error} }

type countingWriter struct {
	w   io.Writer
	n   uint64
	err error
}

func (c *countingWriter) Write(data []byte) (n int, _ error) {
	n, c.err = c.w.Write(data)
	c.n += uint64(n)
	return n, c.err
}
