package format

import "encoding/binary"

// ChangeHeaderSize is the length of the header of one of the archive's changes.
const ChangeHeaderSize = 304

// ItemsAt returns where the item records of a change begin.
func ItemsAt(header []byte) int {
	return ChangeHeaderSize + int(binary.BigEndian.Uint64(header[24:])+binary.BigEndian.Uint64(header[32:]))
}

// Holders returns the holders of each item whose whole record is in data, which
// begins with one. It leaves out items that are still being copied, and verifies nothing.
func Holders(data []byte) map[string][]int {
	items := map[string][]int{}
	for r := (&reader{data: data}); ; {
		id, value := r.hash(), &reader{data: r.bytes()}
		if r.err != nil {
			return items
		}
		value.uint()
		var holders []int
		for range value.upTo(64) {
			holders = append(holders, value.int())
			value.upTo(0)
		}
		if value.end() == nil {
			items[id.String()] = holders
		}
	}
}
