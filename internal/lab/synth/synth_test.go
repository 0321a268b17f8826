package synth

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestItemsAndProofsEqualThoseOfTheRealBytes(t *testing.T) {
	c, rng, large := New(5, 0.005), rand.New(rand.NewPCG(1, 2)), 0
	for n := range 300 {
		id, item := content.InMemory(c.Bytes(n))
		if id != c.ID(n) || item.Size != c.Size(n) || c.Large(n) != (item.Size >= 140e6) {
			t.Fatalf("item %d has another ID or size than its bytes", n)
		}
		if c.Large(n) {
			large++
		}
		for i := range 9 {
			r := content.Range{Offset: max(rng.Uint64N(item.Size), uint64(i/8)*(item.Size-1)), Grouped: i%2 == 1}
			r.Length = min(1+rng.Uint64N(1<<(10+i)), item.Size-r.Offset)
			var got, want bytes.Buffer
			if err := item.WriteSlice(&want, r); err != nil {
				t.Fatal(err)
			}
			if err := c.Stored(n).WriteSlice(&got, r); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
				t.Fatalf("item %d of %d bytes, %+v: the slice differs (%v)", n, item.Size, r, err)
			}
		}
	}
	if large == 0 {
		t.Error("no item was large")
	}
}

func BenchmarkID(b *testing.B) {
	c := New(1, 0)
	for n := 0; b.Loop(); n++ {
		c.ID(n)
	}
}

func BenchmarkChunkProofOfALargeItem(b *testing.B) {
	c, proof := New(1, 1), make([]byte, content.MaxChunkProof)
	for n := 0; b.Loop(); n++ {
		_, _ = c.Stored(n).AppendChunkProof(proof[:0], uint64(n*7919%130_000))
	}
}
