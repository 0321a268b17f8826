package shards

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// segmentBytes is how much of an item is verified with one piece of its tree file, which is held in memory.
	segmentBytes = 1 << 30
	// smallItem is the size up to which an item's end and its tree file, which follows it, are fetched together.
	smallItem = 1 << 20
	// smallTree is the size up to which a tree file is fetched whole, and not level by level.
	smallTree = 32 << 10
)

var errNoLayout = errors.New("it is in no stripe")

// Item is an item that lies in stripes.
type Item struct {
	ID      mesh.ItemID
	Size    uint64
	Layouts []stripe.Layout // any one gives all of it
	// Stripe is called when a read reaches a stripe, and may be called again for the same one.
	Stripe func(context.Context, stripe.ID) (Stripe, error)
}

// Item writes length bytes of an item to w, from offset, each only after it has been verified against
// the item's ID. It returns the shares of those it asked. After an error, w holds a correct prefix.
func (r *Reader) Item(ctx context.Context, it Item, offset, length uint64, w io.Writer) ([]Share, error) {
	source := r.Source(it)
	_, err := download.Range(ctx, nil, download.Item{ID: it.ID, Size: it.Size, Coded: source.Ways()}, offset, length, w)
	return source.Shares, err
}

// A Source lets one download read an item from its stripes.
type Source struct {
	reader *Reader
	item   Item
	// Shares has those of the holders that have been asked so far.
	Shares []Share
	index  map[placement]int // in Shares
}

type placement struct {
	shard    mesh.ItemID
	provider mesh.ProviderID
}

// Source returns a Source for one download.
func (r *Reader) Source(it Item) *Source { return &Source{reader: r, item: it} }

// Ways returns what download.Item.Coded needs.
func (s *Source) Ways() (ways []download.Way) {
	for _, layout := range s.item.Layouts {
		ways = append(ways, func(ctx context.Context, w io.Writer, offset, length uint64, patient bool) error {
			read := itemRead{Source: s, ctx: ctx, layout: layout, order: order{partOf: length}}
			if patient {
				read.order.patience = Patience
			}
			return read.copy(w, offset, offset+length)
		})
	}
	return ways
}

func (s *Source) add(shares []Share) {
	if s.index == nil {
		s.index = map[placement]int{}
	}
	for _, share := range shares {
		key := placement{share.ID, share.Provider}
		i, known := s.index[key]
		if !known {
			s.index[key], s.Shares = len(s.Shares), append(s.Shares, share)
			continue
		}
		sum := &s.Shares[i]
		if sum.Bytes += share.Bytes; share.Err != nil && fetch.OutcomeOf(sum.Err) != mesh.BadData {
			sum.Err, sum.FailedAt = share.Err, share.FailedAt
		}
	}
}

// An itemRead reads an item through one layout.
type itemRead struct {
	*Source
	ctx    context.Context
	layout stripe.Layout
	order  order  // without its range
	tree   []byte // the whole tree file, if it has been fetched so
}

func (r *itemRead) copy(w io.Writer, offset, end uint64) error {
	size := r.item.Size
	first, last := offset/content.GroupSize*content.GroupSize, min((end+content.GroupSize-1)/content.GroupSize*content.GroupSize, size)
	var data io.Reader
	if treeSize := content.TreeSize(size); size-first <= smallItem && size-last < stripe.CellSize && treeSize <= smallTree {
		stored, err := r.fetch(r.layout.Data(first, size-first+treeSize), size-first+treeSize)
		if err != nil {
			return err
		}
		data, r.tree = bytes.NewReader(stored), stored[size-first:]
	} else {
		extents, err := r.open(r.layout.Data(first, last-first))
		if err != nil {
			return err
		}
		defer extents.close()
		data = extents
	}
	for offset < end {
		part := content.Range{Offset: offset, Length: min(end-offset, segmentBytes-offset%segmentBytes), Grouped: true}
		stored, err := content.Remote(size, part, r.openTree, func(_, _ uint64) (io.Reader, error) { return data, nil })
		if err == nil {
			err = stored.Copy(w, r.item.ID, part)
		}
		if errors.Is(err, content.ErrMismatch) { // every cell was verified, so no holder is to blame
			return fmt.Errorf("the stripe does not have the item where the catalog says: %s", err.Error())
		} else if err != nil {
			return err
		}
		offset += part.Length
	}
	return nil
}

// openTree is a content.Opener.
func (r *itemRead) openTree(offset, length uint64) (_ io.Reader, err error) {
	size := r.item.Size
	if treeSize := content.TreeSize(size); r.tree == nil && treeSize <= smallTree {
		if r.tree, err = r.fetch(r.layout.Tree(size, 0, treeSize), treeSize); err != nil {
			return nil, err
		}
	}
	if r.tree != nil {
		return bytes.NewReader(r.tree[offset : offset+length]), nil
	}
	part, err := r.fetch(r.layout.Tree(size, offset, length), length)
	return bytes.NewReader(part), err
}

func (r *itemRead) fetch(extents []stripe.Extent, length uint64) ([]byte, error) {
	from, err := r.open(extents)
	if err != nil {
		return nil, err
	}
	defer from.close()
	data := make([]byte, length)
	_, err = io.ReadFull(from, data)
	return data, err
}

// open starts to fetch some extents.
func (r *itemRead) open(extents []stripe.Extent) (*extentReader, error) {
	if len(extents) == 0 {
		return nil, errNoLayout
	}
	e := &extentReader{itemRead: r, later: extents}
	return e, e.openNext()
}

// An extentReader gives the bytes of some extents, one after the other.
type extentReader struct {
	*itemRead
	present *payloadReader // nil once it is closed
	later   []stripe.Extent
}

func (e *extentReader) openNext() error {
	e.close()
	extent := e.later[0]
	s, err := e.item.Stripe(e.ctx, extent.Stripe)
	if err != nil {
		return err
	}
	e.later = e.later[1:]
	e.present, err = e.reader.openPayload(e.ctx, s, extent.Offset, extent.Length, e.order)
	return err
}

func (e *extentReader) Read(to []byte) (int, error) {
	for e.present != nil {
		n, err := e.present.Read(to)
		if !errors.Is(err, io.EOF) || len(e.later) == 0 {
			return n, err
		}
		if err := e.openNext(); err != nil {
			return 0, err
		}
	}
	return 0, io.ErrClosedPipe
}

func (e *extentReader) close() {
	if e.present != nil {
		e.add(e.present.close())
		e.present = nil
	}
}
