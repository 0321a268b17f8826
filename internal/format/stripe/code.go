// Package stripe is the format of erasure-coded storage.
//
// An item's stored form is its bytes and then its tree file. A stripe's payload is a table of
// contents and then the stored forms of its items. The payload is dealt over K data shards in cells,
// and N-K parity shards are computed from those, so that any K of the N give all of it.
// Each shard is an ordinary item with one holder.
//
// The package opens no file and no socket. docs/concepts/stripes.md gives the formats.
package stripe

import (
	"cmp"
	"fmt"
	"iter"
)

const (
	// CellSize is how much of the payload goes to one data shard before the next gets some. K cells make a row.
	CellSize = 64 << 10
	// HeaderSize is what precedes the cells in a shard. It keeps them aligned with the groups that prove them.
	HeaderSize = 16 << 10
	// MaxRows bounds a shard at about 256 MiB.
	MaxRows = 4096
	// MaxShards is the most that Reed-Solomon coding over bytes allows.
	MaxShards = 256
)

// A Code says that a stripe has N shards, of which any K suffice. The zero Code stands for whole copies.
type Code struct{ K, N int }

// ForHomes returns the default code for a mesh whose providers have so many homes, or false if it
// should keep whole copies. Each code leaves half of the homes free to take rebuilt shards.
func ForHomes(homes int) (Code, bool) {
	switch {
	case homes >= 160:
		return Code{32, 80}, true
	case homes >= 50:
		return Code{8, 24}, true
	}
	return Code{}, false
}

// ParseCode reads a code such as "32-of-80".
func ParseCode(text string) (Code, error) {
	var c Code
	if _, err := fmt.Sscanf(text, "%d-of-%d", &c.K, &c.N); err != nil || c.String() != text {
		return Code{}, fmt.Errorf("%q is not a code such as 32-of-80", text)
	}
	return c, c.Check()
}

// String returns what ParseCode reads.
func (c Code) String() string { return fmt.Sprintf("%d-of-%d", c.K, c.N) }

// MarshalText returns String.
func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (c *Code) UnmarshalText(text []byte) (err error) {
	if *c = (Code{}); string(text) != c.String() {
		*c, err = ParseCode(string(text))
	}
	return err
}

// Check returns the reason, if any, why no stripe can have the code.
func (c Code) Check() error {
	if c.K < 1 || c.N <= c.K || c.N > MaxShards {
		return fmt.Errorf("the code %s is not possible: K-of-N needs K of at least 1, and N above K and at most %d", c, MaxShards)
	}
	return nil
}

// RebuildAt is the number of shards at or below which a stripe is rebuilt: when a third of its spare
// shards are gone, rounded down, and at least one. A rebuild reads K shards however many it makes, so waiting saves traffic.
func (c Code) RebuildAt() int { return c.N - max((c.N-c.K)/3, 1) }

// Settled is the number of proved shards at which a stripe may replace another way of storing its items.
// It lies halfway between RebuildAt and N.
func (c Code) Settled() int { return (c.RebuildAt() + c.N + 1) / 2 }

// CompareSafety is positive if c is the safer code, and 0 if they are alike. It goes by the spare shards, N-K. But a large code
// with few of them for its size fails when a third of the providers are dark, so it counts no more than 3(N-2K) of them.
func (c Code) CompareSafety(other Code) int {
	useful := func(c Code) int { return min(c.N-c.K, 3*(c.N-2*c.K)) }
	return cmp.Or(useful(c)-useful(other), (c.N-c.K)-(other.N-other.K))
}

// RowSize is the payload in one row.
func (c Code) RowSize() uint64 { return uint64(c.K) * CellSize }

// Capacity is the longest payload.
func (c Code) Capacity() uint64 { return MaxRows * c.RowSize() }

// A Piece is a range of a data shard.
type Piece struct {
	Shard      int
	At, Length uint64
}

// Pieces yields, in order, where a range of the payload lies in the data shards. No piece is longer than a cell.
func (c Code) Pieces(offset, length uint64) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		for next, end := offset, offset+length; next < end; {
			cell, within := next/CellSize, next%CellSize
			p := Piece{int(cell % uint64(c.K)), HeaderSize + cell/uint64(c.K)*CellSize + within, min(CellSize-within, end-next)}
			if !yield(p) {
				return
			}
			next += p.Length
		}
	}
}

// DataShards returns the shards that have the Pieces of a range, each once.
func (c Code) DataShards(offset, length uint64) (shards []int) {
	for p := range c.Pieces(offset, length) {
		if shards = append(shards, p.Shard); len(shards) == c.K {
			break
		}
	}
	return shards
}

// Rows returns the range of every shard that has the rows in which a range of the payload lies.
func (c Code) Rows(offset, length uint64) (at, n uint64) {
	first := offset / c.RowSize()
	if length > 0 {
		n = (ceilDiv(offset+length, c.RowSize()) - first) * CellSize
	}
	return HeaderSize + first*CellSize, n
}

// AppendPayload appends a range of the payload to dst. blocks has a range of each data shard that begins at byte at, and covers the Pieces.
func (c Code) AppendPayload(dst []byte, blocks [][]byte, at, offset, length uint64) []byte {
	for p := range c.Pieces(offset, length) {
		dst = append(dst, blocks[p.Shard][p.At-at:][:p.Length]...)
	}
	return dst
}

func ceilDiv(a, b uint64) uint64 { return (a + b - 1) / b }
