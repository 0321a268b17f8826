package stripe

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// rowsAtOnce are one that is being filled, one whose parity is being computed, and one that is being written.
	rowsAtOnce = 3
	// writersAtOnce hash and write the cells of a row.
	writersAtOnce = 4
)

// An Encoder turns the stored forms of a stripe's items into its shards, on several cores.
// The same contents always give the same shards.
type Encoder struct {
	stripe  Stripe
	coder   *Coder
	shards  []*shardWriter
	entries []Entry         // those that are not yet whole
	rows    [rowsAtOnce]row // in turn
	written uint64          // of the payload
	err     error
}

// A row has N cells, of which the first K are payload.
type row struct {
	cells [][]byte
	// sent, unless nil, waits until the row and all before it have been written.
	sent func() error
}

// NewEncoder starts a stripe. to has a writer for each shard; one that is nil is only hashed, and so are all if to is nil.
// Different ones may be written at once, until Close returns. Call that after an error too.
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
	e := &Encoder{stripe: c.shape(table), coder: coder, entries: c.Entries()}
	for i, w := range to {
		e.shards = append(e.shards, newShardWriter(e.stripe, i, w))
	}
	e.put(table)
	return e, e.err
}

// newCells returns room for a row. The coder reads twenty cells side by side, and at a distance of exactly 64 KiB they would all compete for one set of the processor's cache.
func newCells(n int) (cells [][]byte) {
	const stride = CellSize + 5*64
	for cell := range slices.Chunk(make([]byte, n*stride), stride) {
		cells = append(cells, cell[:CellSize:CellSize])
	}
	return cells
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
	for _, r := range e.rows {
		if r.sent != nil {
			e.err = cmp.Or(e.err, r.sent())
		}
	}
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
		number := e.written / rowSize
		r := &e.rows[number%rowsAtOnce]
		if r.cells == nil {
			r.cells = newCells(e.stripe.Code.N)
		} else if e.written%rowSize == 0 {
			if e.err = r.sent(); e.err != nil {
				return
			}
		}
		n := copy(r.cells[e.written%rowSize/CellSize][e.written%CellSize:], p)
		if p, e.written = p[n:], e.written+uint64(n); e.written%rowSize == 0 {
			r.sent = e.send(r.cells, e.rows[(number+rowsAtOnce-1)%rowsAtOnce].sent)
		}
	}
}

// send computes a row's parity, and writes its cells once the row before has been sent. It returns at once.
func (e *Encoder) send(cells [][]byte, before func() error) (sent func() error) {
	var task errgroup.Group
	task.Go(func() error {
		err := e.coder.rs.Encode(cells)
		if before != nil {
			err = cmp.Or(before(), err)
		}
		var writers errgroup.Group
		for first := 0; first < writersAtOnce && err == nil; first++ {
			writers.Go(func() (err error) {
				for i := first; i < len(cells) && err == nil; i += writersAtOnce {
					err = e.shards[i].write(cells[i])
				}
				return err
			})
		}
		return cmp.Or(writers.Wait(), err)
	})
	return task.Wait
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
