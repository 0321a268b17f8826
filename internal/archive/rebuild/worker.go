package rebuild

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// An order asks a worker for some shards of a stripe. It has nothing that is not public.
type order struct {
	// Stripe has the holders to read from, in the order in which to ask them.
	Stripe shards.Stripe `json:"stripe"`
	Wanted []int         `json:"wanted"`
}

// A failure is that of one holder to send its shard.
type failure struct {
	Shard    int             `json:"shard"`
	Provider mesh.ProviderID `json:"provider"`
	// Damaged means that it sent wrong bytes at offset At, or said that it lacks them.
	Damaged bool   `json:"damaged,omitempty"`
	At      uint64 `json:"at,omitempty"`
}

// A worker reads a stripe and computes shards. It needs no key and no trust: a daemon stores
// a shard only if it has its listed ID, and the archive lists it only once the daemon serves it.
type worker interface {
	// build returns the failures even with an error.
	build(ctx context.Context, o order) (built, []failure, error)
}

// built has the shards of one order, until it is closed.
type built interface {
	send(ctx context.Context, via *place.Sender, shard int, to mesh.ProviderID) error
	io.Closer
}

// A local worker keeps the shards in a temporary file in a folder.
type local struct {
	reader *shards.Reader
	dir    string
}

// A spool has the wanted shards, back to back.
type spool struct {
	*os.File
	order
}

func (l local) build(ctx context.Context, o order) (built, []failure, error) {
	s, failures, err := l.fill(ctx, o, func() {})
	if err != nil {
		return nil, failures, err
	}
	return s, failures, nil
}

// fill calls progress after each row.
func (l local) fill(ctx context.Context, o order, progress func()) (_ *spool, failures []failure, err error) {
	file, err := durable.Nameless(l.dir)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	out := map[int]io.Writer{}
	for i, shard := range o.Wanted {
		out[shard] = io.NewOffsetWriter(file, int64(i)*int64(o.Stripe.ShardSize()))
	}
	rebuilder, err := stripe.NewRebuilder(o.Stripe.Stripe, out)
	if err != nil {
		return nil, nil, err
	}
	shares, err := l.reader.Rows(ctx, o.Stripe, func(_ uint64, cells [][]byte) error {
		progress()
		return rebuilder.Row(cells)
	})
	for _, s := range shares {
		if s.Err != nil && !errors.Is(s.Err, context.Canceled) {
			failures = append(failures, failure{s.Shard, s.Provider, fetch.OutcomeOf(s.Err) == mesh.BadData, s.FailedAt})
		}
	}
	if err == nil {
		err = rebuilder.Close()
	}
	return &spool{file, o}, failures, err
}

// open returns the bytes of a wanted shard. Its errors are marked as no fault of whoever is sent them.
func (s *spool) open(shard int) io.Reader {
	size := int64(s.Stripe.ShardSize())
	return ownErrors{io.NewSectionReader(s.File, int64(slices.Index(s.Wanted, shard))*size, size)}
}

type ownErrors struct{ io.Reader }

func (r ownErrors) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", place.ErrCarrier, err)
	}
	return n, err
}

func (s *spool) send(ctx context.Context, via *place.Sender, shard int, to mesh.ProviderID) error {
	return via.Send(ctx, to, s.Stripe.Shards[shard], s.Stripe.ShardSize(), func() io.Reader { return s.open(shard) })
}
