package holdings

import (
	"encoding/binary"
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
)

// Where a stored Tree has its count and its bytes.
const (
	countAt = pack.RefSize
	bytesAt = pack.RefSize + 8
)

// A Search descends to one entry a node at a time, so that its caller can have
// many wait for memory together.
type Search struct {
	Next pack.Ref // the node that Step reads, or 0 once Entry is found
	// Left is the position within Next. At the end it is the offset within Entry,
	// or 0 in a search by count.
	Left    uint64
	byBytes bool
	Entry
}

// Search begins the search for entry number at, counting from 0; or for the one
// that covers that offset into all the entries' bytes laid end to end.
func (t Tree) Search(at uint64, byBytes bool) (Search, error) {
	if byBytes && at >= t.Bytes || !byBytes && at >= t.Count {
		return Search{}, ErrPastEnd
	}
	if t.Ref == 0 {
		return Search{}, pack.Damaged(0, "holdings have totals and no node")
	}
	return Search{Next: t.Ref, Left: at, byBytes: byBytes}, nil
}

// Step reads the next node.
func (s *Search) Step(src pack.Source) error {
	n, err := load(src, s.Next)
	if err != nil {
		return err
	}
	if n.inner && s.descend(n.rest) || !n.inner && s.scan(n.rest) {
		return nil
	}
	return pack.Damaged(n.ref, "totals do not add up")
}

func (s *Search) descend(children []byte) bool {
	field, left := countAt, s.Left
	if s.byBytes {
		field = bytesAt
	}
	for ; len(children) >= treeSize; children = children[treeSize:] {
		size := binary.BigEndian.Uint64(children[field:])
		if left < size {
			child := pack.ReadRef(children)
			sound := child != 0 && child < s.Next // children are written first, so this rules out cycles
			s.Next, s.Left = child, left
			return sound
		}
		left -= size
	}
	return false
}

// scan is node.next without a call for each entry.
func (s *Search) scan(entries []byte) bool {
	var item, due uint64
	for at, left := 0, s.Left; at < len(entries); {
		var zigzag, more, size uint64
		zigzag, at = number(entries, at)
		step := int64(zigzag>>1) ^ -int64(zigzag&1)
		if item += uint64(step >> 1); step&1 != 0 {
			more, at = number(entries, at)
			due += more
		}
		if size, at = number(entries, at); size == 0 {
			return false
		}
		weight := uint64(1)
		if s.byBytes {
			weight = size
		}
		if left < weight {
			s.Next, s.Left, s.Entry = 0, left, Entry{due, trie.Loc(item), size}
			return true
		}
		left -= weight
	}
	return false
}

// number decodes the varint at b[at:], and returns where the next begins. One
// that is cut short is 0. How long each is cannot be predicted, so where eight
// bytes are left it is decoded without a branch.
func number(b []byte, at int) (uint64, int) {
	if at+8 <= len(b) {
		word := binary.LittleEndian.Uint64(b[at:])
		if ends := ^word & 0x8080808080808080; ends != 0 {
			word &= (ends ^ (ends - 1)) & 0x7f7f7f7f7f7f7f7f
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x0fffffff | word>>32<<28, at + bits.TrailingZeros64(ends)/8 + 1
		}
	}
	v, size := binary.Uvarint(b[min(at, len(b)):])
	if size <= 0 {
		return 0, len(b)
	}
	return v, at + size
}
