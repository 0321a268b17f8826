package packer

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"
	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A huge item has several stripes to itself, and may not fit the archive's disk. No part of it can be checked against its
// ID alone. So it is read twice: once to check the ID and take a digest of each part, and once to encode the parts.

// writeHuge returns the notes of the item's stripes, in order.
func (w *writer) writeHuge(ctx context.Context, b Batch) ([]*note, error) {
	it := b.Items[0]
	parts := stripe.Split(b.Code, b.capacity, it.ID, it.Size)
	if err := w.setApart(parts...); err != nil {
		return nil, err
	}
	tree, err := w.newSpool()
	if err != nil {
		return nil, err
	}
	defer tree.file.Close()
	var digests []mesh.ItemID
	err = w.fromAny(ctx, it, func(s source) (err error) {
		digests, err = digestParts(ctx, s, it, parts, tree, w.moved())
		return err
	})
	if err != nil {
		return nil, err
	}
	notes := make([]*note, len(parts))
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(stripesAtOnce)
	for i, contents := range parts {
		writers.Go(func() (err error) {
			e := contents.Entries()[0]
			notes[i], err = w.writeStripe(ctx, b, e.Length, digests[i], func(to shardFiles) (n *note, _ error) {
				err := w.fromAny(ctx, it, func(s source) (err error) {
					n, err = to.encode(contents, func(stored io.Writer) error { return copyPart(ctx, s, e, tree, digests[i], stored) })
					return err
				})
				return n, err
			})
			return err
		})
	}
	return notes, writers.Wait()
}

// digestParts checks an item, writes its tree file, and returns the hash of each part of its stored form.
func digestParts(ctx context.Context, s source, it Item, parts []*stripe.Contents, tree spool, moved io.Writer) ([]mesh.ItemID, error) {
	d := &digester{hash: blake3.New(len(mesh.ItemID{}), nil)}
	for _, p := range parts {
		d.lengths = append(d.lengths, p.Entries()[0].Length)
	}
	err := s.copyChecked(ctx, it, io.MultiWriter(d, moved), tree)
	if err == nil {
		_, err = io.Copy(d, tree.section(0, content.TreeSize(it.Size)))
	}
	return d.digests, err
}

// A digester hashes consecutive runs of the bytes that it is given.
type digester struct {
	lengths []uint64 // what is left of each run
	hash    *blake3.Hasher
	digests []mesh.ItemID
}

func (d *digester) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && len(d.lengths) > 0; {
		n := min(uint64(len(rest)), d.lengths[0])
		_, _ = d.hash.Write(rest[:n]) // a hash never fails
		rest, d.lengths[0] = rest[n:], d.lengths[0]-n
		if d.lengths[0] == 0 {
			d.lengths, d.digests = d.lengths[1:], append(d.digests, mesh.ItemID(d.hash.Sum(nil)))
			d.hash.Reset()
		}
	}
	return len(p), nil
}

// copyPart writes one part of a stored form, and fails unless it has its digest.
func copyPart(ctx context.Context, s source, e stripe.Entry, tree spool, digest mesh.ItemID, to io.Writer) error {
	ofData := min(e.Length, e.Size-min(e.From, e.Size))
	part := io.Reader(tree.section(max(e.From, e.Size)-e.Size, e.Length-ofData))
	if ofData > 0 {
		data := s.open(ctx, e.From, ofData)
		defer data.Close()
		part = io.MultiReader(data, part)
	}
	got, err := content.Hash(io.TeeReader(part, to), e.Length, nil)
	if err == nil && got != digest {
		return transfer.ErrChanged
	}
	return err
}
