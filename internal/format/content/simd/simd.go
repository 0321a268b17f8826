// Package simd makes chunk proofs faster, by a fifth of the daemon's time, in a program that imports it.
//
// It calls a private function of the BLAKE3 library, which hashes a group's chunks in one pass. So the
// public client must not import it: its users' go.mod could select a version with another signature.
package simd

import (
	_ "unsafe" // for go:linkname

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// Check this signature when go.mod changes the library's version.
//
//go:linkname compressChunks lukechampine.com/blake3/guts.compressChunks
//go:noescape
func compressChunks(hashes *content.GroupChunks, group *[content.GroupSize]byte, n int, key *[8]uint32, counter uint64, flags uint32)

func init() {
	content.HashChunks = func(hashes *content.GroupChunks, group *[content.GroupSize]byte, firstChunk uint64) {
		compressChunks(hashes, group, len(hashes), &guts.IV, firstChunk, 0)
	}
}
