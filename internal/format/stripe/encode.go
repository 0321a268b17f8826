package stripe

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An Encoder turns the stored forms of a stripe's items into its shards, one row at a time.
// The same contents always give the same shards.
type Encoder struct {
	stripe  Stripe
	coder   *Coder
	shards  []*shardWriter
	entries []Entry  // those that are not yet whole
	row     []byte   // N cells, of which the first K are payload
	cells   [][]byte // the parts of row
	written uint64   // of the payload
	err     error
}

// NewEncoder starts a stripe. to has a writer for each shard; one that is nil is only hashed, and so are all if to is nil.
func NewEncoder(c *Contents, to []io.Writer) (*Encoder, error) {
	coder, err := NewCoder(c.code)
	if err != nil {
		return nil, err
	}
	if to == nil {
		to = make([]io.Writer, c.code.N)
	}
	if len(to) != c.code.N || c.Count() == 0 {
		return nil, fmt.Errorf("a stripe of %s cannot have %d shards and %d items", c.code, len(to), c.Count())
	}
	table := c.table()
	e := &Encoder{stripe: c.shape(table), coder: coder, entries: c.Entries(), row: make([]byte, c.code.N*CellSize)}
	for i, w := range to {
		e.shards = append(e.shards, newShardWriter(e.stripe, i, w))
		e.cells = append(e.cells, e.row[i*CellSize:][:CellSize:CellSize])
	}
	e.put(table)
	return e, e.err
}

// Write takes the entries' bytes, back to back. It does not check them against the items' IDs: WriteStored does.
func (e *Encoder) Write(p []byte) (int, error) {
	rest := p
	for len(rest) > 0 && e.err == nil {
		if len(e.entries) == 0 {
			e.err = errors.New("more bytes were written than the stripe's items have")
			break
		}
		next := e.entries[0]
		e.padTo(next.Offset)
		n := min(uint64(len(rest)), next.Offset+next.Length-e.written)
		e.put(rest[:n])
		rest = rest[n:]
		if e.written == next.Offset+next.Length {
			e.entries = e.entries[1:]
		}
	}
	return len(p) - len(rest), e.err
}

// Close ends the shards, and returns the stripe. It closes none of the writers.
func (e *Encoder) Close() (Stripe, error) {
	if e.err == nil && len(e.entries) > 0 {
		e.err = fmt.Errorf("item %s was not written whole: %w", e.entries[0].Item, io.ErrUnexpectedEOF)
	}
	e.padTo(ceilDiv(e.written, e.stripe.Code.RowSize()) * e.stripe.Code.RowSize())
	if e.err != nil {
		return Stripe{}, e.err
	}
	s := e.stripe
	for _, w := range e.shards {
		id, err := w.end()
		s.Shards, e.err = append(s.Shards, id), cmp.Or(e.err, err)
	}
	err := e.err
	e.err = cmp.Or(err, errors.New("the stripe is closed"))
	return s, err
}

func (e *Encoder) padTo(offset uint64) {
	for e.written < offset && e.err == nil {
		e.put(zeros[:min(offset-e.written, uint64(len(zeros)))])
	}
}

// put appends to the payload, and sends each row that this fills.
func (e *Encoder) put(p []byte) {
	rowSize := e.stripe.Code.RowSize()
	for len(p) > 0 && e.err == nil {
		n := copy(e.row[e.written%rowSize:rowSize], p)
		p, e.written = p[n:], e.written+uint64(n)
		if e.written%rowSize != 0 {
			continue
		}
		e.err = e.coder.rs.Encode(e.cells)
		for i := 0; i < len(e.shards) && e.err == nil; i++ {
			e.err = e.shards[i].write(e.cells[i])
		}
	}
}

// A Scratch keeps a tree file while its item is read. An *os.File is one.
type Scratch interface {
	io.WriterAt
	io.ReaderAt
}

// WriteStored reads an item's bytes from data, and writes its stored form to w. If they do not hash to id it
// returns content.ErrMismatch, and what it has written must be discarded.
// With a nil scratch the tree file, a 500th of the item, is kept in memory.
func WriteStored(w io.Writer, id mesh.ItemID, size uint64, data io.Reader, scratch Scratch) error {
	if scratch == nil {
		scratch = make(memoryScratch, content.TreeSize(size))
	}
	got, err := content.Hash(io.TeeReader(data, w), size, scratch)
	if err != nil {
		return err
	}
	if got != id {
		return fmt.Errorf("item %s: %w", id, content.ErrMismatch)
	}
	if content.TreeSize(size) > 0 {
		_, err = io.Copy(w, io.NewSectionReader(scratch, 0, int64(content.TreeSize(size))))
	}
	return err
}

type memoryScratch []byte

func (m memoryScratch) WriteAt(p []byte, at int64) (int, error) { return copy(m[at:], p), nil }

func (m memoryScratch) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(m).ReadAt(p, at)
}
