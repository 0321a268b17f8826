//go:build linux

// Package daemoncost times each part of what a daemon must do to prove one
// chunk of a large item from the page cache, and the rival ways to do it.
package daemoncost

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3/guts"
)

const (
	chunk = guts.ChunkSize
	group = 16 * chunk
)

var sink [8]uint32

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func subtree(data []byte, start, length int) [8]uint32 {
	return guts.ChainingValue(guts.CompressSlice(data[start:start+length], &guts.IV, uint64(start/chunk), 0))
}

// The lower path of chunk 0: its siblings of 1, 2, 4 and 8 KiB.
func BenchmarkGroup(b *testing.B) {
	siblings := func(data []byte) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				for size := chunk; size < group; size *= 2 {
					sink = subtree(data, size, size)
				}
			}
		}
	}
	b.Run("siblings, copied by the library", siblings(make([]byte, group)))
	b.Run("siblings, in a buffer with room after it", siblings(make([]byte, 2*group)))
	data := make([]byte, group)
	b.Run("all 16 chunks side by side", func(b *testing.B) {
		for b.Loop() {
			sink = subtree(data, 0, group)
		}
	})
	b.Run("one chunk", func(b *testing.B) {
		for b.Loop() {
			sink = subtree(data, 0, chunk)
		}
	})
}

// The root of 16 stored hashes. A path through two pages of 64 needs 114 parents.
func BenchmarkParents(b *testing.B) {
	var stored [16][8]uint32
	b.Run("15 one by one", func(b *testing.B) {
		for b.Loop() {
			row := stored
			for n := len(row) / 2; n > 0; n /= 2 {
				for i := range n {
					row[i] = guts.ChainingValue(guts.ParentNode(row[2*i], row[2*i+1], &guts.IV, 0))
				}
			}
			sink = row[0]
		}
	})
	b.Run("15 side by side", func(b *testing.B) {
		for b.Loop() {
			row := stored
			sink = guts.ChainingValue(guts.MergeEigentree(row[:], &guts.IV, 0))
		}
	})
	b.Run("a chain of 17", func(b *testing.B) {
		var block [16]uint32
		for b.Loop() {
			for range 17 {
				guts.Compress(&block, &guts.IV, &block, 0, guts.BlockSize, guts.FlagParent)
			}
		}
	})
}

func BenchmarkFile(b *testing.B) {
	path := filepath.Join(b.TempDir(), "v1/items/ab", strings.Repeat("ab", 32))
	check(b, os.MkdirAll(filepath.Dir(path), 0o700))
	check(b, os.WriteFile(path, make([]byte, 64<<20), 0o600))
	b.Run("os.Open and Close", func(b *testing.B) {
		for b.Loop() {
			f, err := os.Open(path)
			check(b, err)
			check(b, f.Close())
		}
	})
	b.Run("open, fadvise and close", func(b *testing.B) {
		for b.Loop() {
			fd, err := unix.Open(path, unix.O_RDONLY, 0)
			check(b, err)
			check(b, unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM))
			check(b, unix.Close(fd))
		}
	})
	f, err := os.Open(path)
	check(b, err)
	defer f.Close()
	for name, size := range map[string]int{"pread a group": group, "pread a page of the tree": 2048} {
		b.Run(name, func(b *testing.B) {
			buf := make([]byte, size)
			for at := int64(0); b.Loop(); at = (at + 1237*group) % (64 << 20) {
				_, err := unix.Pread(int(f.Fd()), buf, at)
				check(b, err)
			}
		})
	}
}
