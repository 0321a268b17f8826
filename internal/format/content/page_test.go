package content

import (
	"bytes"
	"errors"
	"testing"
)

func TestAPageGivesTheSameProofsWithNoTreeFileAndRefusesDamage(t *testing.T) {
	for _, size := range []uint64{blockSize + 1, 2 * blockSize, 2*blockSize + GroupSize + 1, 2*blockSize + 33*GroupSize, 5*blockSize - 7} {
		data := randomBytes(size)
		id, tree := TreeOf(data)
		top, err := ReadTop(bytes.NewReader(tree), id, size)
		if err != nil {
			t.Fatal(err)
		}
		last := (size - 1) / ChunkSize
		for back := uint64(0); back <= last; back += 7 {
			chunk := last - back
			page, err := top.ReadPage(bytes.NewReader(tree), chunk)
			if err != nil {
				t.Fatal(err)
			}
			proof, err := Item{Size: size, Data: bytes.NewReader(data), Top: top, Page: page}.AppendChunkProof(nil, chunk)
			if _, wrong := VerifyChunkProof(proof, id, size, chunk); err != nil || wrong != nil {
				t.Fatalf("chunk %d of %d bytes: %v", chunk, size, errors.Join(err, wrong))
			}
		}
		tree[len(tree)-1] ^= 1
		for _, chunk := range []uint64{last, last + 1} {
			if _, err := top.ReadPage(bytes.NewReader(tree), chunk); !errors.Is(err, ErrMismatch) {
				t.Errorf("a damaged page, or none, of %d bytes: %v", size, err)
			}
		}
	}
}
