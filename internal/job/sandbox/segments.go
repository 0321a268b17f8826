package sandbox

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// Go's linker splits a module's data at each run of zeros, into tens of thousands of segments.
// wazero then spends longer on placing them than a small job runs. So the rewriter joins them again.
const (
	maxGap     = 1 << 10 // zeros that may join two segments
	maxPadding = 8 << 20 // in all
	maxJoined  = 1 << 17 // segments; Go writes at most 100,000
)

// A segment is data that is copied to a constant address when a module starts.
type segment struct {
	head    []byte // its encoding up to the data
	address uint64
	data    []byte
}

func (s *segment) end() uint64 { return s.address + uint64(len(s.data)) }

// joinSegments returns a data section that fills memory as the given one does, in fewer segments.
// The module must not name segments by number. The section stays as it is, unless
// each segment has a constant address and none overlaps another.
func joinSegments(count uint64, entries []byte) (uint64, []byte) {
	var err error
	var segments []segment
	for p := (&parser{entries, &err}); uint64(len(segments)) < count; {
		next, plain := readSegment(p)
		if !plain || err != nil || count > maxJoined {
			return count, entries
		}
		segments = append(segments, next)
	}
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(a.address, b.address) })

	var joined []byte
	var open segment
	left, padding := count, uint64(0)
	for i, next := range segments {
		if next.address < open.end() {
			return count, entries
		}
		if gap := next.address - open.end(); i > 0 && gap <= maxGap && padding+gap <= maxPadding {
			open.data = append(append(open.data, make([]byte, gap)...), next.data...)
			left, padding = left-1, padding+gap
			continue
		}
		joined = open.appendTo(joined)
		open = next
	}
	return left, open.appendTo(joined)
}

func (s *segment) appendTo(section []byte) []byte {
	if s.head == nil {
		return section
	}
	return appendSized(append(section, s.head...), s.data)
}

// readSegment reports false for any but an active segment whose address is one i32.const, and not negative.
func readSegment(p *parser) (s segment, plain bool) {
	const signBit, longestConst = 0x40, 5
	start := p.rest
	if p.byte() != 0 || p.byte() != opI32Const {
		return s, false
	}
	address, n := binary.Uvarint(p.rest)
	if n <= 0 || n > longestConst || p.rest[n-1]&signBit != 0 || address > math.MaxInt32 {
		return s, false
	}
	p.rest = p.rest[n:]
	if p.byte() != opEnd {
		return s, false
	}
	head := start[:len(start)-len(p.rest)]
	return segment{head, address, slices.Clip(p.sized().rest)}, true
}
