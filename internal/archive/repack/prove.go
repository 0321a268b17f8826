package repack

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// readsAtOnce is how many stripes are read at once. Each holds about 70 MiB.
const readsAtOnce = 4

// A claim is that an item lies where a layout says. Any key that may store can list a layout, and a stripe
// whose parity is wrong, so nothing is given up for one before it has been read.
type claim struct {
	item   mesh.ItemID
	size   uint64
	layout stripe.Layout
}

var errFalseLayout = errors.New("its layout names a place that has other bytes")

// A prover reads the stripes of one version of the catalog, past any cache.
type prover struct {
	*transfer.Reader
	fresh *shards.Reader
}

// prove returns the layouts that it has found true, by item. It tells failed of the others.
func (p prover) prove(ctx context.Context, claims []claim, failed func(mesh.ItemID, error)) map[mesh.ItemID]stripe.Layout {
	var mu sync.Mutex
	proved := map[mesh.ItemID]stripe.Layout{}
	decide := func(c claim, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			proved[c.item] = c.layout
		} else if ctx.Err() == nil {
			failed(c.item, fmt.Errorf("it keeps what it had, since its new stripe cannot be relied on: %w", err))
		}
	}
	var readers errgroup.Group
	readers.SetLimit(readsAtOnce)
	byStripe := map[stripe.ID][]claim{}
	for _, c := range claims {
		if len(c.layout) == 1 {
			byStripe[c.layout[0].Stripe] = append(byStripe[c.layout[0].Stripe], c)
		} else {
			readers.Go(func() error { decide(c, p.proveHuge(ctx, c)); return nil })
		}
	}
	for id, claims := range byStripe {
		readers.Go(func() error {
			entries, err := p.read(ctx, id, io.Discard)
			for _, c := range claims {
				decide(c, cmp.Or(err, c.checkEntry(entries, 0, c.layout[0])))
			}
			return nil
		})
	}
	_ = readers.Wait() // each has told its errors
	return proved
}

// checkEntry returns an error unless a table has the part of the item that begins at from where an extent says.
func (c claim) checkEntry(table []stripe.Entry, from uint64, e stripe.Extent) error {
	i, found := slices.BinarySearchFunc(table, e.Offset, func(e stripe.Entry, offset uint64) int { return cmp.Compare(e.Offset, offset) })
	if !found || table[i] != (stripe.Entry{Item: c.item, Size: c.size, From: from, Length: e.Length, Offset: e.Offset}) {
		return errFalseLayout
	}
	return nil
}

func (p prover) proveHuge(ctx context.Context, c claim) error {
	return packer.Piped(func(stored io.Writer) error {
		var from uint64
		for _, e := range c.layout {
			entries, err := p.read(ctx, e.Stripe, stored)
			if err == nil && len(entries) != 1 {
				err = errFalseLayout
			}
			if err := cmp.Or(err, c.checkEntry(entries, from, e)); err != nil {
				return err
			}
			from += e.Length
		}
		return nil
	}, func(stored io.Reader) error {
		if err := packer.CheckStored(stored, c.item, c.size); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, stored) // for the error that the last stripe may give at its end
		return err
	})
}

// read is packer.ReadWhole that also encodes the payload again. If that gives every shard's ID, any K shards give the same payload.
func (p prover) read(ctx context.Context, id stripe.ID, parts io.Writer) ([]stripe.Entry, error) {
	s, err := packer.Listed(p.Reader, id)
	if err != nil {
		return nil, err
	}
	all := map[int]io.Writer{}
	for i := range s.Shards {
		all[i] = nil
	}
	rebuilder, err := stripe.NewRebuilder(s.Stripe, all)
	if err != nil {
		return nil, err
	}
	rows := &rowWriter{code: s.Code, row: make([]byte, 0, s.Code.RowSize()), rebuilder: rebuilder}
	entries, shares, err := packer.ReadWhole(ctx, p.fresh, s, rows, parts)
	p.NoteShares(shares)
	if err != nil {
		return nil, err
	}
	return entries, cmp.Or(rows.flush(), rebuilder.Close())
}

// table reads only a stripe's table of contents.
func (p prover) table(ctx context.Context, id stripe.ID) ([]stripe.Entry, error) {
	s, err := packer.Listed(p.Reader, id)
	if err != nil {
		return nil, err
	}
	var at uint64
	return stripe.ReadTable(s.Stripe, readFunc(func(to []byte) (int, error) {
		filled := bytes.NewBuffer(to[:0:len(to)])
		_, err := p.fresh.Data(ctx, s, at, uint64(len(to)), filled)
		at += uint64(filled.Len())
		return copy(to, filled.Bytes()), err
	}))
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }

// A rowWriter deals a payload into rows.
type rowWriter struct {
	code      stripe.Code
	row       []byte
	rebuilder *stripe.Rebuilder
}

func (w *rowWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), cap(w.row)-len(w.row))
		w.row, rest = append(w.row, rest[:n]...), rest[n:]
		if len(w.row) < cap(w.row) {
			break
		}
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// flush ends the row with zeros, unless it is empty.
func (w *rowWriter) flush() error {
	if len(w.row) == 0 {
		return nil
	}
	whole, cells := w.row[:cap(w.row)], make([][]byte, w.code.N)
	clear(whole[len(w.row):])
	for i := range w.code.K {
		cells[i] = whole[i*stripe.CellSize:][:stripe.CellSize]
	}
	w.row = w.row[:0]
	return w.rebuilder.Row(cells)
}
