// Package jobtest makes modules for tests.
package jobtest

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
	const header, types, functions, memory = "\x00asm\x01\x00\x00\x00", "\x01\x04\x01\x60\x00\x00", "\x03\x02\x01\x00", "\x05\x03\x01\x00\x01"
	const exports, code = "\x07\x0a\x01\x06_start\x00\x00", "\x0a"
	return slices.Concat([]byte(header+types+functions+memory+exports+code), sized(append([]byte{1}, sized(append(body, end))...)))
}

// Build compiles a Go program to a module.
func Build(t testing.TB, program string) []byte {
	path := filepath.Join(t.TempDir(), "job.wasm")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, program)
	build.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	module, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

// Padded returns a module that does the same, with a custom section of so many zeros.
func Padded(module []byte, zeros int) []byte {
	return slices.Concat(module, binary.AppendUvarint([]byte{0}, uint64(zeros)), make([]byte, zeros))
}

// Zeros returns a module that writes so many pages of 64 KiB, all zeros. That must be from 1 to 8191.
func Zeros(pages int) []byte {
	section := func(id byte, body string) []byte { return append([]byte{id}, sized([]byte(body))...) }
	const (
		setLength = "\x41\x04\x41\x80\x80\x04\x36\x02\x00"         // of the iovec at 0
		setStart  = "\x41\x00\x41\x80\x80\x04\x36\x02\x00"         // to the second page
		write     = "\x41\x01\x41\x00\x41\x01\x41\x08\x10\x00\x1a" // fd_write(1, 0, 1, 8)
		count     = "\x20\x00\x41\x01\x6a\x22\x00"
	)
	whileUnder := string([]byte{0x41, byte(pages) | 0x80, byte(pages >> 7), 0x49, 0x0d, 0})
	body := "\x01\x01\x7f" + setLength + setStart + "\x03\x40" + write + count + whileUnder + "\x0b\x0b"
	return slices.Concat([]byte("\x00asm\x01\x00\x00\x00"),
		section(1, "\x02\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00"),
		section(2, "\x01\x16wasi_snapshot_preview1\x08fd_write\x00\x00"),
		section(3, "\x01\x01"), section(5, "\x01\x00\x02"), section(7, "\x01\x06_start\x00\x01"),
		section(10, "\x01"+string(sized([]byte(body)))))
}

func sized(b []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(b))), b...) }
