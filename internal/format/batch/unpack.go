package batch

import (
	"math/bits"
	"slices"
)

// unpack returns the positions, in the memory of buf. It is several times as fast as
// All, because it takes as many gaps as it can from each word that it loads. It
// reports false for a set that ReadSet would refuse under that limit.
func (s Set) unpack(buf []int32, limit int) (out []int32, valid bool) {
	size := 8 * uint(len(s.data))
	if s.count == 0 || uint(s.count) > size {
		return buf[:0], s.count == 0 && size == 0
	}
	out = slices.Grow(buf[:0], s.count)[:s.count]
	if s.shift == 0 { // The data is a bitmap of the positions.
		i := 0
		for at := 0; at < len(s.data); at += 8 {
			word := s.peek(8 * uint(at))
			if i+bits.OnesCount64(word) > len(out) {
				return out, false
			}
			for ; word != 0; word &= word - 1 {
				out[i], i = int32(8*at+bits.TrailingZeros64(word)), i+1
			}
		}
		return out, i == len(out) && int(out[i-1]) < limit && s.endsAt(uint(out[i-1])+1)
	}
	shift, low := s.shift&63, uint64(1)<<s.shift-1
	var at uint
	last := uint64(1<<64 - 1) // the position before 0
	for i := 0; i < len(out); {
		word, used := s.peek(at), uint(0)
		if uint32(word) == 0 {
			if at, last = at+32, last+32<<shift; at > size {
				return out, false
			}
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
	return out, last < uint64(limit) && s.endsAt(at)
}

// An unpacker reuses its memory from one set of stretches to the next.
type unpacker struct {
	skips, lengths []int32
	words          []Word
}

// unpack appends the words that have any of s's runs to u.words, and returns them.
func (u *unpacker) unpack(s Stretches) []Word {
	u.load(s, MaxRuns) // Only readStretches has any that may not be valid.
	return u.spell()
}

// load reads the two sets of s, and reports whether both are valid under a limit.
func (u *unpacker) load(s Stretches, limit int) bool {
	var validSkips, validLengths bool
	u.skips, validSkips = s.skips.unpack(u.skips, limit)
	u.lengths, validLengths = s.lengths.unpack(u.lengths, limit)
	return validSkips && validLengths
}

// spell is unpack for the stretches that were loaded last.
func (u *unpacker) spell() []Word {
	if len(u.skips) == 0 {
		return nil
	}
	lengths, from := u.lengths[:len(u.skips)], len(u.words)
	listed := int(lengths[len(lengths)-1]) + 1
	most := min(2*len(lengths)+listed/64, (int(u.skips[len(lengths)-1])+listed)/64+1)
	out := slices.Grow(u.words, most)[:from+most]

	// Whether a stretch begins a new word is a coin toss, so no branch asks.
	at, w, before := from-1, Word{Index: -1}, 0
	for i, skipped := range u.skips {
		first, last := int(skipped)+before, int(skipped+lengths[i])
		before = int(lengths[i]) + 1
		fresh := (w.Index - first>>6) >> 63 // all ones if it does
		at, w = at-fresh, Word{first >> 6, w.Bits &^ uint64(fresh)}
		mask := ^uint64(0) << (first & 63)
		for ; w.Index < last>>6; at, w, mask = at+1, (Word{Index: w.Index + 1}), ^uint64(0) {
			out[at] = Word{w.Index, w.Bits | mask}
		}
		w.Bits |= mask & (^uint64(0) >> (^last & 63))
		out[at] = w
	}
	u.words = out[:at+1]
	return u.words[from:]
}
