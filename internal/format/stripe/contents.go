package stripe

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	tableMagic = "\x01amstrip" // starts with the version
	tableHead  = uint64(len(tableMagic)) + 8
	entrySize  = 64
	// MaxEntries bounds the items in a stripe, and so its table at 16 MiB.
	MaxEntries = 1 << 18
	// wholeInCell is the longest stored form that never crosses a cell, and so takes one read.
	wholeInCell = content.GroupSize
)

// ErrTable means that a payload does not begin with the table of contents that its stripe names.
var ErrTable = errors.New("the stripe's table of contents is wrong")

// An Entry says that Length bytes of an item's stored form, beginning with byte From, lie at Offset in the payload.
type Entry struct {
	Item                       mesh.ItemID
	Size, From, Length, Offset uint64
}

// Extent returns the entry's part of its item's layout.
func (e Entry) Extent(stripe ID) Extent { return Extent{stripe, e.Offset, e.Length} }

// Contents collects the items of a stripe that is yet to be encoded.
type Contents struct {
	code     Code
	capacity uint64
	entries  []Entry // with offsets from the end of the table's last cell
	used     uint64
}

// NewContents returns empty contents for a code that passes Check. Their payload stays within
// capacity, which is raised to two cells, and is code.Capacity() if it is 0 or above that.
func NewContents(code Code, capacity uint64) *Contents {
	return &Contents{code: code, capacity: min(max(cmp.Or(capacity, code.Capacity()), 2*CellSize), code.Capacity())}
}

// Add appends a whole item, and reports whether there was room. The item must not be empty, or be there already.
func (c *Contents) Add(id mesh.ItemID, size uint64) bool {
	return size > 0 && c.add(Entry{Item: id, Size: size, Length: StoredSize(size)})
}

func (c *Contents) add(e Entry) bool {
	e.Offset = c.used
	if room := CellSize - c.used%CellSize; e.Length <= wholeInCell && e.Length > room {
		e.Offset += room
	}
	if len(c.entries) == MaxEntries || tableCells(len(c.entries)+1)+e.Offset+e.Length > c.capacity {
		return false
	}
	c.entries, c.used = append(c.entries, e), e.Offset+e.Length
	return true
}

// Shift moves every entry one cell further on, so that the same items give another stripe. It reports whether the code has room for that.
func (c *Contents) Shift() bool {
	if c.Length()+CellSize > c.code.Capacity() {
		return false
	}
	for i := range c.entries {
		c.entries[i].Offset += CellSize
	}
	c.used += CellSize
	return true
}

// Split returns the contents of the fewest stripes that hold one item and nothing else. They are about equally long.
func Split(code Code, capacity uint64, id mesh.ItemID, size uint64) []*Contents {
	stored, room := StoredSize(size), NewContents(code, capacity).capacity-tableCells(1)
	var all []*Contents
	for from, left := uint64(0), ceilDiv(stored, room); left > 0; left-- {
		c, length := NewContents(code, capacity), ceilDiv(stored-from, left)
		c.add(Entry{Item: id, Size: size, From: from, Length: length})
		all, from = append(all, c), from+length
	}
	return all
}

// tableCells returns the length of a table, rounded up to whole cells.
func tableCells(entries int) uint64 {
	return ceilDiv(tableHead+entrySize*uint64(entries), CellSize) * CellSize
}

// Code returns the stripe's code.
func (c *Contents) Code() Code { return c.code }

// Count returns the number of entries.
func (c *Contents) Count() int { return len(c.entries) }

// Length returns that of the payload.
func (c *Contents) Length() uint64 { return tableCells(len(c.entries)) + c.used }

// ShardSize returns the length that each shard will have.
func (c *Contents) ShardSize() uint64 { return c.shape(c.table()).ShardSize() }

// Entries returns the entries by rising offset. A later Add may move them all.
func (c *Contents) Entries() []Entry {
	entries := slices.Clone(c.entries)
	for i := range entries {
		entries[i].Offset += tableCells(len(entries))
	}
	return entries
}

// shape returns the stripe without its shards.
func (c *Contents) shape(table []byte) Stripe {
	return Stripe{Code: c.code, Length: c.Length(), Contents: hashTable(table)}
}

func hashTable(table []byte) mesh.Hash { return mesh.Sum("stripe/contents", table) }

func (c *Contents) table() []byte {
	table := binary.BigEndian.AppendUint64([]byte(tableMagic), uint64(len(c.entries)))
	for _, e := range c.Entries() {
		table = append(table, e.Item[:]...)
		for _, n := range []uint64{e.Size, e.From, e.Length, e.Offset} {
			table = binary.BigEndian.AppendUint64(table, n)
		}
	}
	return table
}

// ReadTable reads the table of contents from the start of a stripe's payload, and no further.
// It returns the entries by rising offset, or ErrTable if they are not the stripe's.
func ReadTable(s Stripe, payload io.Reader) ([]Entry, error) {
	table := make([]byte, tableHead)
	if _, err := io.ReadFull(payload, table); err != nil {
		return nil, fmt.Errorf("reading the table of contents: %w", err)
	}
	count := binary.BigEndian.Uint64(table[len(tableMagic):])
	if string(table[:len(tableMagic)]) != tableMagic || count > MaxEntries || tableCells(int(count)) > s.Length {
		return nil, ErrTable
	}
	table = append(table, make([]byte, count*entrySize)...)
	if _, err := io.ReadFull(payload, table[tableHead:]); err != nil {
		return nil, fmt.Errorf("reading the table of contents: %w", err)
	}
	if hashTable(table) != s.Contents {
		return nil, ErrTable
	}
	entries, end := make([]Entry, 0, count), uint64(len(table))
	for b := range slices.Chunk(table[tableHead:], entrySize) {
		number := func(i int) uint64 { return binary.BigEndian.Uint64(b[len(mesh.ItemID{})+8*i:]) }
		e := Entry{mesh.ItemID(b), number(0), number(1), number(2), number(3)}
		if e.Offset < end || !s.Has(e.Extent(ID{})) || e.Size > content.MaxSize || e.From > StoredSize(e.Size) || e.Length > StoredSize(e.Size)-e.From {
			return nil, fmt.Errorf("%w: item %s lies where it cannot", ErrTable, e.Item)
		}
		entries, end = append(entries, e), e.Offset+e.Length
	}
	return entries, nil
}
