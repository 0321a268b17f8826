package intake

import (
	"bytes"
	"encoding/binary"
)

// A sieve finds several words in one pass. A search for each alone stops at every
// occurrence of its first byte, and a dozen of those cost seven times as much as hashing.
//
// Each word has at least three bytes, so wherever it lies, one of its first two pairs of bytes begins at an even offset.
type sieve struct {
	words [][]byte
	// pairs is 1 for each such pair.
	pairs [1 << 16]uint8
	// beginning has the indexes of the words that begin with each byte.
	beginning [256][]int
}

func newSieve(words ...[]byte) *sieve {
	s := &sieve{words: words}
	for i, word := range words {
		s.beginning[word[0]] = append(s.beginning[word[0]], i)
		s.pairs[binary.LittleEndian.Uint16(word)], s.pairs[binary.LittleEndian.Uint16(word[1:])] = 1, 1
	}
	return s
}

// A match says that the word with an index begins at an offset.
type match struct{ word, at int }

// find appends every match in data, by rising offset.
func (s *sieve) find(found []match, data []byte) []match {
	const step = 16
	for at := 0; at < len(data); at += step {
		for rest := data[at:]; len(rest) >= step; rest, at = rest[step:], at+step {
			x, y := binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:])
			if s.pairs[uint16(x)]|s.pairs[uint16(x>>16)]|s.pairs[uint16(x>>32)]|s.pairs[uint16(x>>48)]|
				s.pairs[uint16(y)]|s.pairs[uint16(y>>16)]|s.pairs[uint16(y>>32)]|s.pairs[uint16(y>>48)] != 0 {
				break
			}
		}
		for pair := at; pair < min(at+step, len(data)-1); pair += 2 {
			if s.pairs[binary.LittleEndian.Uint16(data[pair:])] != 0 {
				found = s.matchesAt(s.matchesAt(found, data, pair-1), data, pair)
			}
		}
	}
	return found
}

func (s *sieve) matchesAt(found []match, data []byte, at int) []match {
	if at < 0 {
		return found
	}
	for _, i := range s.beginning[data[at]] {
		if bytes.HasPrefix(data[at:], s.words[i]) {
			found = append(found, match{i, at})
		}
	}
	return found
}
