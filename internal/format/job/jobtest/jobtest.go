// Package jobtest makes modules for tests.
package jobtest

import (
	"encoding/binary"
	"slices"
	"strings"
)

// Tangle returns a valid module of about 10n bytes that takes memory in n² to
// compile: each of n locals is looked up back through n branches.
func Tangle(n int) []byte {
	const i32, localGet, drop, end = 0x7f, 0x20, 0x1a, 0x0b
	const branch = "\x20\x00\x04\x40\x01\x0b" // local.get 0, if, nop, end
	body := append(binary.AppendUvarint([]byte{1}, uint64(n)), i32)
	body = append(body, strings.Repeat(branch, n)...)
	for local := range uint64(n) {
		body = append(binary.AppendUvarint(append(body, localGet), local), drop)
	}
	sized := func(b []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(b))), b...) }
	const header, types, functions, memory = "\x00asm\x01\x00\x00\x00", "\x01\x04\x01\x60\x00\x00", "\x03\x02\x01\x00", "\x05\x03\x01\x00\x01"
	const exports, code = "\x07\x0a\x01\x06_start\x00\x00", "\x0a"
	return slices.Concat([]byte(header+types+functions+memory+exports+code), sized(append([]byte{1}, sized(append(body, end))...)))
}
