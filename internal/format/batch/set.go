package batch

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// maxShift bounds the Rice parameter; gaps are below MaxRuns.
const maxShift = 22

// Set is a compressed set of positions. The gaps between them are Rice-coded,
// which comes within a few percent of the entropy for scattered failures.
//
// Bits fill each byte from its low end. A gap g is g>>shift zero bits, a one
// bit, and then the low shift bits of g, least significant first.
type Set struct {
	count int
	shift uint
	data  []byte
}

// NewSet packs positions, which must rise strictly and stay below MaxRuns.
func NewSet(positions []int) Set {
	s := Set{count: len(positions)}
	if s.count == 0 {
		return s
	}
	meanGap := (positions[s.count-1] + 1 - s.count) / s.count
	s.shift = uint(max(bits.Len(uint(meanGap))-1, 0))
	at, next := uint(0), 0
	for _, p := range positions {
		gap := uint(p - next)
		next = p + 1
		at += gap >> s.shift
		end := at + 1 + s.shift
		s.data = append(s.data, make([]byte, int(end+7)/8-len(s.data))...)
		word := ((gap&(1<<s.shift-1))<<1 | 1) << (at % 8)
		for i := at / 8; word != 0; i, word = i+1, word>>8 {
			s.data[i] |= byte(word)
		}
		at = end
	}
	return s
}

// Len returns the number of positions.
func (s Set) Len() int { return s.count }

// All yields the positions in rising order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) { s.walk(yield) }
}

// walk yields positions until they or the data run out, and returns how many
// bits it used, which is more than the data holds if that was cut short.
func (s Set) walk(yield func(int) bool) uint {
	at, next, size := uint(0), uint(0), uint(len(s.data))*8
	for range s.count {
		from := at
		word := s.peek(at)
		for uint32(word) == 0 {
			if at += 32; at > size {
				return at
			}
			word = s.peek(at)
		}
		zeros := uint(bits.TrailingZeros64(word))
		at += zeros
		next += (at-from)<<s.shift | uint(word>>(zeros+1))&(1<<s.shift-1)
		at += 1 + s.shift
		if !yield(int(next)) {
			break
		}
		next++
	}
	return at
}

// peek returns at least 57 bits from position at, with zeros past the end.
func (s Set) peek(at uint) uint64 {
	i := int(at / 8)
	if i+8 <= len(s.data) {
		return binary.LittleEndian.Uint64(s.data[i:]) >> (at % 8)
	}
	var tail [8]byte
	copy(tail[:], s.data[min(i, len(s.data)):])
	return binary.LittleEndian.Uint64(tail[:]) >> (at % 8)
}

// endsAt reports whether so many bits fill the data, but for zeros in its last byte.
func (s Set) endsAt(used uint) bool { return int(used+7)/8 == len(s.data) && s.peek(used) == 0 }

// Write appends the set to w.
func (s Set) Write(w *wire.Writer) {
	w.Count(s.count)
	w.Uint(uint64(s.shift))
	w.Bytes(s.data)
}

// ReadSet is the inverse of Set.Write. All positions must be below limit.
func ReadSet(r *wire.Reader, limit int) Set {
	s := takeSet(r, limit)
	used := s.walk(func(p int) bool {
		if p >= limit {
			r.Failf("position %d is out of range", p)
		}
		return p < limit
	})
	if !s.endsAt(used) {
		r.Failf("a set of %d positions does not fill its %d bytes", s.count, len(s.data))
	}
	if r.Err() != nil {
		return Set{}
	}
	return s
}

// takeSet is ReadSet without a look at the positions.
func takeSet(r *wire.Reader, limit int) Set {
	return Set{count: int(r.UintUpTo(uint64(limit))), shift: uint(r.UintUpTo(maxShift)), data: r.Bytes(MaxBytes)}
}
