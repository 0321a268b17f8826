package packer

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Listed returns a stripe of a reader's version, with its holders.
func Listed(r *transfer.Reader, id stripe.ID) (shards.Stripe, error) {
	record, listed, err := stripe.Get(r.Version, id)
	if err != nil || !listed {
		return shards.Stripe{}, cmp.Or(err, fmt.Errorf("stripe %s is not listed", id))
	}
	return shards.StripeIn(r.Version, record, r.Tier)
}

// ReadWhole reads a stripe from its holders, writes its payload to all, and returns its entries. It checks each whole item in it,
// and the item's tree file, against the item's ID. A part of a huge item cannot be checked alone, and is written to parts.
func ReadWhole(ctx context.Context, r *shards.Reader, s shards.Stripe, all, parts io.Writer) (entries []stripe.Entry, shares []shards.Share, err error) {
	err = Piped(func(to io.Writer) (err error) {
		shares, err = r.Data(ctx, s, 0, s.Length, to)
		return err
	}, func(data io.Reader) (err error) {
		payload := &io.LimitedReader{R: bufio.NewReaderSize(io.TeeReader(data, all), stripe.CellSize), N: int64(s.Length)}
		if entries, err = stripe.ReadTable(s.Stripe, payload); err != nil {
			return err
		}
		for _, e := range entries {
			if _, err := io.CopyN(io.Discard, payload, int64(e.Offset)-(int64(s.Length)-payload.N)); err != nil {
				return err
			}
			if e.Length == stripe.StoredSize(e.Size) {
				err = CheckStored(payload, e.Item, e.Size)
			} else {
				_, err = io.CopyN(parts, payload, int64(e.Length))
			}
			if err != nil {
				return fmt.Errorf("item %s: %w", e.Item, err)
			}
		}
		_, err = io.Copy(io.Discard, payload)
		return err
	})
	return entries, shares, err
}

// CheckStored reads an item's stored form, and returns content.ErrMismatch unless its bytes and its tree file are right.
func CheckStored(stored io.Reader, id mesh.ItemID, size uint64) error {
	switch got, err := content.Hash(stored, size, nil); {
	case err != nil:
		return err
	case got != id:
		return content.ErrMismatch
	case content.TreeSize(size) > 0:
		return content.VerifyTree(io.LimitReader(stored, int64(content.TreeSize(size))), id, size)
	}
	return nil
}

// Piped runs read on what write writes. It returns the error of read, once both have ended.
func Piped(write func(io.Writer) error, read func(io.Reader) error) error {
	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(write(w))
	}()
	err := read(r)
	r.CloseWithError(err)
	<-written
	return err
}

// readBack checks a stripe that has just been uploaded. It leaves out as many data shards as it can, so the
// parity is what it tests. digest is that of a huge item's part, or zero.
func (w *writer) readBack(ctx context.Context, n *note, digest mesh.ItemID) ([]shards.Share, error) {
	code, part := n.Stripe.Code, blake3.New(len(digest), nil)
	_, shares, err := ReadWhole(ctx, w.fresh, n.readable(w.sender.Reader().Version, min(code.K, code.N-code.K)), w.moved(), part)
	if err == nil && digest != (mesh.ItemID{}) && mesh.ItemID(part.Sum(nil)) != digest {
		err = fmt.Errorf("item %s: %w", n.Entries[0].Item, content.ErrMismatch)
	}
	return shares, err
}

// itemIn returns an item as it lies in unlisted stripes.
func itemIn(v *catalog.Version, it Item, way []part) shards.Item {
	var layout stripe.Layout
	for _, p := range way {
		layout = append(layout, p.Extent(p.Stripe.ID()))
	}
	return shards.Item{ID: it.ID, Size: it.Size, Layouts: []stripe.Layout{layout}, Stripe: func(_ context.Context, id stripe.ID) (shards.Stripe, error) {
		return way[slices.IndexFunc(layout, func(e stripe.Extent) bool { return e.Stripe == id })].readable(v, 0), nil
	}}
}
