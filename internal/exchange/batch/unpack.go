package batch

import (
	"math/bits"
	"slices"
)

// appendTo appends the positions to dst. It is several times as fast as All,
// because it takes as many gaps as it can from each word that it loads.
func (s Set) appendTo(dst []int32) []int32 {
	dst = slices.Grow(dst, s.count)
	out := dst[len(dst) : len(dst)+s.count]
	if s.shift == 0 { // The data is a bitmap of the positions.
		i := 0
		for at := 0; at < len(s.data); at += 8 {
			for word := s.peek(8 * uint(at)); word != 0; word &= word - 1 {
				out[i], i = int32(8*at+bits.TrailingZeros64(word)), i+1
			}
		}
		return dst[:len(dst)+s.count]
	}
	shift, low := s.shift&63, uint64(1)<<s.shift-1
	var at uint
	last := uint64(1<<64 - 1) // the position before 0
	for i := 0; i < len(out); {
		word, used := s.peek(at), uint(0)
		if uint32(word) == 0 {
			at, last = at+32, last+32<<shift
			continue
		}
		for i < len(out) {
			zeros := uint(bits.TrailingZeros64(word))
			width := zeros + 1 + shift
			if used+width > 57 {
				break
			}
			last += uint64(zeros)<<shift + word>>((zeros+1)&63)&low + 1
			out[i] = int32(last)
			i, used, word = i+1, used+width, word>>(width&63)
		}
		at += used
	}
	return dst[:len(dst)+s.count]
}
