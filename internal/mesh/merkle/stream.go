package merkle

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A Cursor reads the rows of a File in order, and holds little more than one in memory.
type Cursor struct {
	// The current row is valid until Next. It lies at Start in the stored map.
	Row
	Encoded []byte
	Start   int64

	file   *File
	buf    []byte
	unread []byte // of buf
	err    error
}

const cursorBuffer = 64 << 10

// Rows returns a cursor before the first row.
func (f *File) Rows() *Cursor { return &Cursor{file: f} }

// Next moves on, and reports whether there is a row. After the last one, Start is where the rows end.
func (c *Cursor) Next() bool {
	c.Start += int64(len(c.Encoded))
	c.Row, c.Encoded = Row{}, nil
	for c.err == nil && c.Start < c.file.rowBytes {
		if row, rest, err := cutRow(c.unread); err == nil {
			c.Row, c.Encoded, c.unread = row, c.unread[:len(c.unread)-len(rest)], rest
			return true
		}
		c.err = c.fill()
	}
	return false
}

// fill reads more of a row that is cut short.
func (c *Cursor) fill() error {
	have := len(c.unread)
	more := int(min(c.file.rowBytes-c.Start-int64(have), int64(max(cursorBuffer, have))))
	if more == 0 || have > MaxKey+MaxValue+cursorBuffer {
		return errBadRow
	}
	c.buf = slices.Grow(append(c.buf[:0], c.unread...), more)[:have+more]
	c.unread = c.buf
	return readAt(c.file.r, c.buf[have:], c.Start+int64(have))
}

// Err returns why Next ended early, or nil.
func (c *Cursor) Err() error { return c.err }

// Check does what Decode does, with memory only for the map's index.
func (f *File) Check(want Commitment) error {
	var index indexer
	var previous []byte
	rows := f.Rows()
	for ; rows.Next(); previous = append(previous[:0], rows.Key...) {
		if index.rows > 0 && bytes.Compare(previous, rows.Key) >= 0 {
			return fmt.Errorf("row %d is out of order", index.rows)
		}
		index.add(rows.Encoded)
	}
	if err := rows.Err(); err != nil {
		return fmt.Errorf("row %d: %w", index.rows, err)
	}
	built, root := index.appendTo(nil)
	if want != (Commitment{index.rows, root}) || index.rows != f.count {
		return ErrWrongRoot
	}
	stored, err := ReadPart(io.NewSectionReader(f.r, f.rowBytes, int64(len(built))), int64(len(built)))
	if err == nil && !bytes.Equal(built, stored) {
		return errWrongIndex
	}
	return err
}

var errWrongIndex = errors.New("the stored index does not match the rows")
