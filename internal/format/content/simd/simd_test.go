package simd

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestOnePassGivesTheHashOfEachChunk(t *testing.T) {
	var group [content.GroupSize]byte
	_, _ = rand.NewChaCha8([32]byte{}).Read(group[:])
	for _, first := range []uint64{0, 16, 1<<32 - 16, 1 << 35} {
		var hashes content.GroupChunks
		content.HashChunks(&hashes, &group, first)
		for i, got := range hashes {
			chunk := group[i*content.ChunkSize:][:content.ChunkSize]
			if got != guts.ChainingValue(guts.CompressSlice(chunk, &guts.IV, first+uint64(i), 0)) {
				t.Fatalf("chunk %d after %d has the wrong hash", i, first)
			}
		}
	}
	item := content.Item{Size: content.GroupSize, Data: bytes.NewReader(group[:])}
	for chunk := range uint64(content.GroupSize / content.ChunkSize) {
		proof, err := item.AppendChunkProof(nil, chunk)
		if err == nil {
			_, err = content.VerifyChunkProof(proof, content.ID(group[:]), item.Size, chunk)
		}
		if err != nil {
			t.Errorf("chunk %d: %v", chunk, err)
		}
	}
}
